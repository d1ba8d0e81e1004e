package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The cluster here is a queue. Calls are late once it is nearly full, and those that it has no time for fail. For a while it has little to spare.
func TestManyBacklogsDrainWhileLiveCallsSucceed(t *testing.T) {
	const live, outage = 20_000.0, 30
	step := paceEvery.Seconds()
	for _, clients := range []int{1, 40, 1000} {
		random := rand.New(rand.NewPCG(uint64(clients), 1))
		draw := func(mean float64) int64 { return int64(mean + random.Float64()) }
		paces, backlog := make([]pace, clients), live*outage
		for i := range paces {
			paces[i] = newPace()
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
				seen := period{length: paceEvery, liveFailed: draw(float64(own) * failing), late: draw(float64(resent) * late)}
				seen.liveStored, seen.prompt = own-seen.liveFailed, resent-seen.late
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
	p := newPace()
	for range 50 {
		p.update(period{length: paceEvery, liveStored: 960, liveFailed: 40, late: 10})
	}
	if p.rate < 400 || p.rate > 10_000/8 {
		t.Errorf("400 of 10,000 events fail each second, and %.0f are resent", p.rate)
	}
}
