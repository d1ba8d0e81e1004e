package coordinator

import (
	"sync/atomic"
	"time"
)

// RoundTrips watches how long the calls that got all their answers took. Any goroutine may read it.
type RoundTrips struct{ quickest atomic.Int64 }

// TakeQuickest returns the shortest since it was last called, or zero.
func (r *RoundTrips) TakeQuickest() time.Duration { return time.Duration(r.quickest.Swap(0)) }

func (r *RoundTrips) note(took time.Duration) {
	if quickest := r.quickest.Load(); quickest == 0 || int64(took) < quickest {
		r.quickest.Store(int64(took))
	}
}
