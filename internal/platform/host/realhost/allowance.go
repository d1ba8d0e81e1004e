package realhost

import (
	"sync/atomic"
	"time"
)

const (
	// Jobs keep the process to this share of its CPU quota. The rest is for requests' bursts.
	quotaShare = 0.9
	// The process may get ahead of that by so much for each core of its quota, which is a third of the rest of a 100 ms period.
	mostAhead = 3 * time.Millisecond
	// What it has used beyond that is forgotten past mostOwed, since the kernel begins each period afresh.
	mostOwed = 4 * mostAhead
	// Asking the kernel for the CPU time costs a few microseconds.
	allowanceReviewEvery = time.Millisecond
)

// An allowance tells jobs when the process is about to use up its CPU quota. Any of them may call it. See journal/cpu-quota.md.
type allowance struct {
	quota                    float64 // in cores; zero for none
	reviewedAt, used, excess atomic.Int64
}

// exceeded takes the time, and a way to learn the process's CPU time.
func (a *allowance) exceeded(now time.Duration, cpuTime func() time.Duration) bool {
	if a.quota == 0 {
		return false
	}
	last := a.reviewedAt.Load()
	if span := int64(now) - last; span >= int64(allowanceReviewEvery) && a.reviewedAt.CompareAndSwap(last, int64(now)) {
		used := int64(cpuTime())
		excess := a.excess.Load() + used - a.used.Swap(used) - int64(float64(span)*a.quota*quotaShare)
		a.excess.Store(min(max(excess, 0), a.forQuota(mostOwed)))
	}
	return a.excess.Load() > a.forQuota(mostAhead)
}

func (a *allowance) forQuota(perCore time.Duration) int64 { return int64(a.quota * float64(perCore)) }
