package erasure

import (
	"sync/atomic"

	"example.com/velocity/internal/storage/space"
)

// An amender has the counters corrected for new tombstones. One of a node's replicas does so at a time.
type amender struct {
	busy    bool
	longJob *atomic.Bool // the node's, while it is this replica's turn
	// inherits is set from an empty log until the replica serves with every tombstone amended. It then waits for no turn.
	inherits bool
}

func (a *amender) end() {
	a.busy = false
	a.giveUpTurn()
}

func (a *amender) giveUpTurn() {
	if a.longJob != nil {
		a.longJob.Store(false)
		a.longJob = nil
	}
}

// amendIfDue takes all the tombstones that are waiting.
func (r *Eraser) amendIfDue() {
	a, open := r.amender, r.Files
	a.inherits = a.inherits && (r.flagged != nil || !r.member.Serving())
	if r.flagged == nil || a.busy || r.Applied < r.state.Index {
		return
	}
	if !open.Space.Fits(r.Counters.RoomToAmend(), space.Floor) {
		return
	}
	if !a.inherits {
		if !open.LongJob.CompareAndSwap(false, true) {
			return
		}
		a.longJob = open.LongJob
	}
	a.busy = true
	through := r.flagged.Through()
	r.Counters.Amend(func() {
		r.Amended = through
		a.end()
		r.flagErasures()
		r.amended()
	})
}

// Inheriting reports that a new replica flags values for erasures from before its time, so that no other node should be taken down yet.
func (r *Eraser) Inheriting() bool { return r.amender.inherits && r.flagged != nil }
