package ingest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/replica"
)

// A starvedNode has late ticks, and slow answers.
type starvedNode struct {
	importRate
	totals traffic.Totals
}

func (n *starvedNode) run(span time.Duration, importing, strained bool) {
	for range span / reviewEvery {
		for range reviewEvery / replica.TickEvery {
			n.noteTick(10 * time.Millisecond)
		}
		if importing {
			n.spend(1)
		}
		if strained {
			n.totals.Strained++
		}
		n.totals.NoteAnswered(1000, 100*time.Millisecond)
		n.review(&n.totals, false, importing)
	}
}

// Callers that hold their calls back refuse them themselves, so the node declines nothing.
func TestOnStarvedCoresAnImportCreepsUpUntilCallersAreHeldBack(t *testing.T) {
	var n starvedNode
	n.run(10*time.Second, false, false)
	if n.run(30*time.Second, true, false); n.bytesPerSecond > leastImportRate {
		t.Errorf("before its first rows were recomputed, the rate was %.0f", n.bytesPerSecond)
	}
	if n.run(time.Minute, true, false); n.bytesPerSecond < gentleImportRate {
		t.Errorf("though it does no harm, the rate is only %.0f", n.bytesPerSecond)
	}
	for _, span := range []time.Duration{6 * time.Second, time.Hour} {
		if n.run(span, true, true); n.bytesPerSecond != starvedImportRate {
			t.Errorf("once callers have been held back for %v, the rate is %.0f", span, n.bytesPerSecond)
		}
	}
	n.totals.Strained++
	if n.review(&n.totals, false, true); n.bytesPerSecond == 0 {
		t.Error("a node that is too strained to answer any call counts as idle")
	}
}

func TestOneStallIsNoStarvation(t *testing.T) {
	var r importRate
	if r.noteTick(time.Minute); r.tickDelay > lateTick {
		t.Errorf("ticks count as %v late", r.tickDelay)
	}
}

func TestAChunkWaitsForAsLongAsThoseAheadOfItAreTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var taken atomic.Uint64
		const offers, every = 100, 50 * time.Second
		go func() {
			for range offers {
				time.Sleep(every)
				taken.Add(1)
			}
		}()
		lastTaken := time.Now().Add(offers * every)
		err := awaitWhileRising(t.Context(), nil, &taken, time.Minute)
		if idle := time.Since(lastTaken); err == nil || idle < time.Minute || idle > 2*time.Minute {
			t.Errorf("%v after the last offer was taken, it ended with %v", idle, err)
		}
	})
}
