package node

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

func TestAnImportTakesOnlyWhatRequestsLeave(t *testing.T) {
	const calls = 1000
	var r importRate
	var traffic Traffic
	for _, step := range []struct {
		what            string
		wait            time.Duration // zero for no requests
		importing, busy bool
		want            float64 // times the first rate
	}{
		{"a slow start", time.Second, false, false, 1},
		{"requests alone", time.Millisecond, false, false, 1},
		{"room to spare", time.Millisecond, true, false, speedUp},
		{"about as quick", 1010 * time.Microsecond, true, false, speedUp * speedUp},
		{"slower", 1500 * time.Microsecond, true, false, speedUp * speedUp * slowDown},
		{"busy cores", time.Millisecond, true, true, 1},
		{"no requests", 0, true, true, 0},
		{"requests again", time.Millisecond, true, true, 1},
	} {
		if step.importing {
			r.spend(1)
		}
		if step.wait != 0 {
			traffic.noteAnswered(calls, step.wait)
		}
		r.review(&traffic, step.busy, step.importing, 0)
		if int(r.bytesPerSecond) != int(step.want*firstImportRate) {
			t.Errorf("%s: %.2f times the first rate, want %.2f", step.what, r.bytesPerSecond/firstImportRate, step.want)
		}
	}
}

func TestAnImportSpeedsUpByHowManyCallsAreLate(t *testing.T) {
	for late, factor := range map[int]float64{50: speedUp, 500: creepUp, 2000: slowDown} {
		var traffic Traffic
		r := importRate{bytesPerSecond: 4 * firstImportRate, usualTail: time.Millisecond}
		r.spend(1)
		traffic.noteAnswered(80_000, time.Millisecond/2)
		traffic.noteAnswered(late, 2*time.Millisecond)
		r.review(&traffic, false, true, 0)
		if r.bytesPerSecond != 4*firstImportRate*factor {
			t.Errorf("after %d late calls, the rate is %.0f", late, r.bytesPerSecond)
		}
	}
}

func TestAnImportGivesWayToRequestsThatItHarms(t *testing.T) {
	var r importRate
	var traffic Traffic
	quick := func() { traffic.noteAnswered(100, time.Millisecond) }
	slow := func() { traffic.noteAnswered(100, 100*time.Millisecond) }
	quick()
	r.review(&traffic, false, false, 0)
	for _, step := range []struct {
		what     string
		requests func()
		queued   int
		want     float64
	}{
		{"slow requests", slow, 0, leastImportRate},
		{"quick ones", quick, 0, firstImportRate},
		{"overload", func() { quick(); traffic.noteRefusal(wire.Overloaded) }, 0, leastImportRate},
		{"a long queue", slow, firstImportRate / 2 * int(longestQueue.Seconds()), firstImportRate / 2},
		{"a node that is catching up", func() { traffic.noteRefusal(wire.NotServing) }, 0, firstImportRate},
	} {
		for range 20 {
			r.spend(1)
			step.requests()
			r.review(&traffic, true, true, step.queued)
		}
		if r.bytesPerSecond != step.want {
			t.Errorf("after %s, the rate is %.0f, and not %.0f", step.what, r.bytesPerSecond, step.want)
		}
	}
}

func TestAnImportsQueueCountsTheRowsThatWillGoAheadOfIt(t *testing.T) {
	layout := must.Get(cluster.NewMap("test", "", []cluster.Node{{ID: 1}}, 1, 20, featurefile.Reference()))
	events := [][]byte{authOnEveryKey(layout, 1)}
	split := newImportSplit(layout, 0, delivery.ImportStep, events)
	must.Succeed(t, split.addAll(events, nil))
	rest, bytes := split.offers(delivery.ImportRest), 0
	for _, offer := range slices.Concat(split.offers(delivery.ImportHome), rest) {
		bytes += len(offer.Rows)
	}
	im := newImporter(&Node{config: Config{Host: simhost.New(1).NewHost()}})
	if im.deliver(split, nil); len(rest) == 0 || im.pace.queued != bytes {
		t.Errorf("with %d offers to follow, it counts %d bytes of %d", len(rest), im.pace.queued, bytes)
	}
}

// A move of keys can last for days, in which requests get slower and quicker for reasons of their own.
func TestBulkWorkIsNotHeldBackForGoodBySlownessThatItDoesNotCause(t *testing.T) {
	var r importRate
	var traffic Traffic
	run := func(wait, span time.Duration) {
		for range span / reviewEvery {
			r.spend(1)
			traffic.noteAnswered(100, wait)
			r.review(&traffic, false, true, 0)
		}
	}
	traffic.noteAnswered(100, time.Millisecond)
	r.review(&traffic, false, false, 0)
	if run(30*time.Millisecond, 30*time.Second); r.bytesPerSecond < firstImportRate {
		t.Errorf("beside requests that stay slow, the rate is %.0f", r.bytesPerSecond)
	}
	run(time.Millisecond, reviewEvery)
	if run(30*time.Millisecond, 15*time.Second); r.bytesPerSecond != leastImportRate {
		t.Errorf("once they have been quick, slow ones leave the rate at %.0f", r.bytesPerSecond)
	}
}
