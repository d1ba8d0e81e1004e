package erasure

import (
	"cmp"

	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/space"
)

// An amender has the counters corrected for new tombstones. One of a node's replicas does so at a time.
type amender struct {
	busy    bool
	claim   files.Claim
	release func() // gives back its last lease on the node's long job
	// inherits is set from an empty log until the replica has amended for the inherited tombstones. It then waits for no turn.
	inherits  bool
	inherited int // so many did it have when it began to serve
}

// giveUpTurn lets another of the node's replicas begin. It may be repeated.
func (a *amender) giveUpTurn() {
	if a.release != nil {
		a.release()
	}
}

// amendIfDue takes the tombstones that are waiting.
func (r *Eraser) amendIfDue() {
	a, open := r.amender, r.Files
	if a.inherits && r.member.Serving() {
		a.inherited = cmp.Or(a.inherited, r.state.sequence.Len())
		a.inherits = r.flagged != nil && r.Amended < a.inherited
	}
	if r.flagged == nil || a.busy || r.Applied < r.state.Index {
		return
	}
	if !open.Space.Fits(r.Counters.RoomToAmend(), space.Floor) {
		return
	}
	if !a.inherits {
		release, ok := open.LongJob.Take(r.Host, &a.claim)
		if !ok {
			return
		}
		a.release = release
	}
	a.busy = true
	r.Counters.Amend(func(err error) {
		a.busy = false
		a.giveUpTurn()
		if err != nil {
			return
		}
		r.Amended = r.Counters.Amended().Through()
		r.flagErasures()
		r.amended()
	})
}

// Inheriting reports that a new replica flags values for erasures from before its time, so that no other node should be taken down yet.
func (r *Eraser) Inheriting() bool { return r.amender.inherits && r.flagged != nil }
