package pool

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
)

// A roundTrip follows what the quickest recent call of a gateway or a busy client took. So it shows a queue that all shards share, and not a slow shard.
//
// In a large cluster each flush is a packet to every node. Calls therefore gather for a part of that time, and a network that
// queues packets gets fewer and fuller ones. See journal/scaling.md.
type roundTrip struct {
	latest atomic.Int64

	mu              sync.Mutex
	quickest, since time.Duration
}

// watch times a call that is about to be sent.
func (r *roundTrip) watch(call *coordinator.Call, clock func() time.Duration) {
	done, sentAt := call.Done, clock()
	call.Done = func() {
		call.Done = done // its owner may use it again
		if !call.Write || call.Outcome == answer.Stored {
			r.note(sentAt, clock())
		}
		done()
	}
}

func (r *roundTrip) note(sentAt, now time.Duration) {
	const renewEvery = 100 * time.Millisecond
	r.mu.Lock()
	defer r.mu.Unlock()
	took := now - sentAt
	r.quickest = min(cmp.Or(r.quickest, took), took)
	if now-r.since >= renewEvery {
		r.latest.Store(int64(r.quickest))
		r.quickest, r.since = 0, now
	} else if int64(took) < r.latest.Load() { // a stall is over
		r.latest.Store(int64(took))
	}
}

// gap returns the least time to the next flush, which on a prompt network is zero.
func (r *roundTrip) gap() time.Duration {
	const (
		flushesPerRoundTrip = 4
		// Even across zones a call needs no longer than this, so the rest of its time was spent in queues.
		unqueued = 3 * time.Millisecond
		longest  = 20 * time.Millisecond
	)
	took := time.Duration(r.latest.Load())
	gap := max(took/flushesPerRoundTrip, took-unqueued)
	if gap <= writeGap {
		return 0
	}
	return min(gap, longest)
}
