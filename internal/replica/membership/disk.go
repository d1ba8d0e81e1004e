package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/trust"
)

// Progress is how far a log is known to have been saved.
type Progress struct {
	Term  uint64 `json:"term,omitempty"`
	Index uint64 `json:"index,omitempty"`
}

// diskUser is the member as its disk sees it. It implements trust.Replica.
type diskUser struct{ *role }

func (u diskUser) SavedLog() (log trust.Log, open bool) {
	if !u.IsOpen() {
		return log, false
	}
	log = trust.Log{ID: u.SavedID, Seq: u.Files.Log.Seq(), Term: u.Files.Log.State().Term, Index: u.Saved}
	log.LastTerm, _ = u.Files.Log.Term(u.Files.Log.Last())
	for i, seat := range u.state.Seats {
		if sameDisk(seat.Holder, u.SavedID) {
			log.Held[i] = seat.Incarnation
		}
	}
	return log, true
}

func (u diskUser) RemindersFor(node cluster.NodeID) []trust.Reminder {
	return u.peers.remindersFor(node)
}

// Distrusted also ends an operator's acceptance of risk.
func (u diskUser) Distrusted(why trust.Verdict) {
	u.acceptedWith = nil
	if u.IsRunning() {
		u.abandon(why.String())
	}
}

// remindersFor returns what this replica's log, and the node's earlier beats and promises, show.
func (ps *peers) remindersFor(node cluster.NodeID) (all []trust.Reminder) {
	if !ps.IsOpen() {
		return nil
	}
	for i, seat := range ps.state.Seats {
		if core.NodeOf(seat.Holder) == node {
			all = append(all, ps.reminder(seat.Holder, ps.reachedBy(i)))
		}
		if keeper := seat.keeper(); core.NodeOf(keeper) == node && !sameDisk(keeper, seat.Holder) {
			all = append(all, ps.reminder(keeper, seat.FormerReached))
		}
	}
	if i := slices.IndexFunc(ps.promises, func(p trust.Promise) bool { return core.NodeOf(p.ID) == node }); i >= 0 {
		if all == nil {
			all = []trust.Reminder{{Shard: ps.Shard}}
		}
		all[0].Promise = ps.promises[i]
	}
	return all
}

func (s *self) reminder(id uint64, reached Progress) trust.Reminder {
	return trust.Reminder{Shard: s.Shard, Holder: id, Term: reached.Term, Index: reached.Index, Known: s.state.Known()}
}

// reachedBy returns how far the log of a seat's holder has been saved.
func (ps *peers) reachedBy(i int) Progress {
	seat := &ps.state.Seats[i]
	// Under release 0.4 a founder's entry can be committed before its own disk has the term. Its marker comes only after that.
	marked := slices.ContainsFunc(ps.state.Seats, func(other Seat) bool { return other.Marked>>i&1 != 0 })
	reached := Progress{seat.Reached.Term * entry.Flag(marked), seat.Reached.Index}
	// What it said in an earlier incarnation may be of a history that an operator has given up.
	if h := ps.heardOf(seat.Holder); h.incarnation >= seat.Incarnation {
		reached.Index = max(reached.Index, h.saved)
	}
	return reached
}
