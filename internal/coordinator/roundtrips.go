package coordinator

import (
	"slices"
	"sync/atomic"
	"time"
)

// RoundTrips watches how long the calls that got all their answers took, and how many got none in time. Any goroutine may read it.
type RoundTrips struct{ quickest, wasted atomic.Int64 }

// TakeWasted returns how many more calls timed out than got their answers, since it was last called.
func (r *RoundTrips) TakeWasted() int64 { return r.wasted.Swap(0) }

// TakeQuickest returns the shortest since it was last called, or zero.
func (r *RoundTrips) TakeQuickest() time.Duration { return time.Duration(r.quickest.Swap(0)) }

func (r *RoundTrips) note(call *Call, now time.Duration) {
	if call.unresolved > 0 {
		if slices.ContainsFunc(call.parts, func(p part) bool { return !p.resolved && p.askedAt != 0 }) {
			r.wasted.Add(1)
		}
		return
	}
	r.wasted.Add(-1)
	if took, quickest := int64(now-call.startedAt), r.quickest.Load(); quickest == 0 || took < quickest {
		r.quickest.Store(took)
	}
}
