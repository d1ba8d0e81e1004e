package erasure

import (
	"sync/atomic"

	"example.com/velocity/internal/storage/space"
)

// An amender has the counters corrected for new tombstones. One of a node's replicas does so at a time.
type amender struct {
	longJob *atomic.Bool // the node's, while it is this replica's turn
}

func (a *amender) end() {
	if a.longJob != nil {
		a.longJob.Store(false)
		a.longJob = nil
	}
}

// amendIfDue takes all the tombstones that are waiting.
func (r *Eraser) amendIfDue() {
	a, open := r.amender, r.Files
	if r.flagged == nil || a.longJob != nil || r.Applied < r.state.Index {
		return
	}
	if !open.Space.Fits(r.Counters.RoomToAmend(), space.Floor) || !open.LongJob.CompareAndSwap(false, true) {
		return
	}
	a.longJob = open.LongJob
	through := r.flagged.Through()
	r.Counters.Amend(func() {
		r.Recounted = through
		a.end()
		r.flagErasures()
		r.recounted()
	})
}
