package client

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const keepFor = 10 * time.Minute

// The cluster here is a queue. Calls are late once it is nearly full, and those that it has no time for fail. For a while it has little to spare.
func TestManyBacklogsDrainWhileLiveCallsSucceed(t *testing.T) {
	const live, outage = 20_000.0, 30
	step := paceEvery.Seconds()
	for _, clients := range []int{1, 40, 1000} {
		random := rand.New(rand.NewPCG(uint64(clients), 1))
		draw := func(mean float64) int64 { return int64(mean + random.Float64()) }
		paces, backlog := make([]pace, clients), live*outage
		for i := range paces {
			paces[i] = newPace(keepFor)
		}
		var elapsed time.Duration
		var calls, failed float64
		for ; backlog > 0 && elapsed < time.Hour; elapsed += paceEvery {
			load, capacity := live, 2*live
			if elapsed > 10*time.Second && elapsed < 20*time.Second {
				capacity = 1.25 * live
			}
			for i := range paces {
				load += paces[i].rate
			}
			failing, late := max(1-capacity/load, 0), min(max(10*load/capacity-8, 0), 1)
			for i := range paces {
				own, resent := draw(live*step/float64(clients)), draw(paces[i].rate*step)
				seen := period{length: paceEvery, liveFailed: draw(float64(own) * failing), held: int64(backlog) / int64(clients), slow: draw(float64(resent) * late)}
				seen.liveStored, seen.prompt = own-seen.liveFailed, resent-seen.slow
				paces[i].update(seen)
				backlog += float64(seen.liveFailed) - float64(resent)*(1-failing)
				if elapsed >= 2*time.Second {
					calls, failed = calls+float64(own), failed+float64(seen.liveFailed)
				}
			}
		}
		if failed > calls/100 || elapsed > 3*outage*time.Second {
			t.Errorf("with %d clients, %.1f%% of live calls failed, and the backlog took %v", clients, 100*failed/calls, elapsed)
		}
	}
}

func TestResendsKeepUpWithAFewSteadyFailures(t *testing.T) {
	p := newPace(keepFor)
	for range 50 {
		p.update(period{length: paceEvery, liveStored: 960, liveFailed: 40, slow: 10})
	}
	if p.rate < 400 || p.rate > 10_000/8 {
		t.Errorf("400 of 10,000 events fail each second, and %.0f are resent", p.rate)
	}
}

// The cluster here has room for anything. Its round trips vary, at times for a whole period, and some live calls fail at any rate.
func TestABacklogDrainsWhateverElseIsWrong(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		pick := func(of ...float64) float64 { return of[random.IntN(len(of))] }
		draw := func(mean float64) int64 { return int64(mean + random.Float64()) }
		live, failing, outage := pick(0, 20, 300), pick(0, 0, 0.02, 0.2, 0.9), pick(10, 100)
		usual, jitter, timeout := pick(1e6, 5e6), pick(0.1, 0.5, 1), time.Duration(pick(1e6, 4e6, 300e6))
		p, backlog := newPace(keepFor), int64(300*outage)
		within := keepFor/sweeps + 5*time.Second
		if live*failing == 0 {
			within = min(within, time.Duration(3*outage+30*jitter)*time.Second)
		}
		held, elapsed := backlog, time.Duration(0)
		for ; backlog > 0 && elapsed < keepFor; elapsed += paceEvery {
			own, resent := draw(live*paceEvery.Seconds()), draw(p.allows(paceEvery))
			seen, shared := period{length: paceEvery, held: held, liveFailed: draw(float64(own) * failing)}, random.NormFloat64()/2
			for range resent {
				p.noteEnded(&seen, time.Duration(usual*math.Exp(jitter*(shared+random.NormFloat64()))), timeout)
			}
			seen.liveStored = own - seen.liveFailed
			p.update(seen)
			backlog, held = backlog-resent, held+seen.liveFailed-resent
		}
		if elapsed > within {
			t.Errorf("seed %d: the backlog of %v s took %v, with a timeout of %v, a jitter of %v, and %v of %v live calls failing",
				seed, outage, elapsed, timeout, jitter, failing, live)
		}
	}
}

func TestEvenAnUrgentBacklogGivesWayToNodesThatShedIt(t *testing.T) {
	p := newPace(keepFor)
	for range 50 {
		p.update(period{length: paceEvery, held: 200_000, liveFailed: 1, prompt: 1})
	}
	urgent := p.rate
	for range 10 {
		p.update(period{length: paceEvery, held: 200_000, prompt: 1, shed: 1})
	}
	if urgent != 1000 || p.rate != leastRate {
		t.Errorf("the rate went from %.0f to %.0f", urgent, p.rate)
	}
}
