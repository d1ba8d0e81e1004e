package coordinator

import (
	"sync/atomic"
	"time"
)

// medianStep is the share of itself by which one call moves the estimate of the median.
const medianStep = 64

// RoundTrips sums up how long the calls that got all their answers took. Any goroutine may read it.
type RoundTrips struct {
	quickest, median atomic.Int64
	shortest         time.Duration // of all; under the coordinator's lock
}

// TakeQuickest returns the shortest since it was last called, or zero.
func (r *RoundTrips) TakeQuickest() time.Duration { return time.Duration(r.quickest.Swap(0)) }

// Median estimates that of the last few hundred calls.
func (r *RoundTrips) Median() time.Duration { return time.Duration(r.median.Load()) }

func (r *RoundTrips) note(took time.Duration) {
	if quickest := r.quickest.Load(); quickest == 0 || int64(took) < quickest {
		r.quickest.Store(int64(took))
	}
	if r.shortest == 0 || took < r.shortest {
		r.shortest = took
	}
	// Starting low keeps a first call, which had to dial, from counting for more than any other.
	median := max(r.Median(), 100*time.Microsecond)
	if took > median {
		r.median.Store(int64(median + median/medianStep))
	} else {
		r.median.Store(int64(median - median/medianStep))
	}
}
