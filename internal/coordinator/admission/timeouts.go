package admission

import (
	"math/bits"
	"time"
)

// timeouts follows the shortest timeouts among some calls.
type timeouts struct {
	shortest time.Duration

	began      time.Duration
	calls      int
	byDoubling [32]struct { // enough for Hurry
		calls int
		sum   time.Duration
	}
}

const (
	// Timeouts count once one call in rareShare has them, so that a few impossible ones throttle nobody.
	rareShare = 64
	// Timeouts within alikeDoublings are averaged, since a hedge has only what is left of its call's.
	alikeDoublings = 3
	ampleCalls     = 16 * rareShare
)

func (t *timeouts) note(budget, now time.Duration) {
	bucket := &t.byDoubling[bits.Len64(uint64(max(budget, 0)))]
	bucket.calls, bucket.sum, t.calls = bucket.calls+1, bucket.sum+budget, t.calls+1
	if t.calls < ampleCalls && now-t.began < period {
		return
	}
	rest := t.byDoubling[:]
	for shorter := rest[0].calls; shorter*rareShare < t.calls; shorter += rest[0].calls {
		rest = rest[1:]
	}
	calls, sum := 0, time.Duration(0)
	for _, b := range rest[:min(alikeDoublings, len(rest))] {
		calls, sum = calls+b.calls, sum+b.sum
	}
	*t = timeouts{shortest: sum / time.Duration(calls), began: now}
}
