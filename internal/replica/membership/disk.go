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

// remindersFor returns what this replica's log and the node's earlier beats show. A reminder has room for one log's move.
func (ps *peers) remindersFor(node cluster.NodeID) []trust.Reminder {
	if !ps.IsOpen() {
		return nil
	}
	all, blank := []trust.Reminder{ps.seatReminder(node)}, trust.Reminder{Shard: ps.Shard}
	for i, move := range ps.savedMovesOf(node) {
		if i > 0 {
			all = append(all, blank)
		}
		all[i].Move = move
	}
	if all[0] == blank {
		return nil
	}
	return all
}

func (ps *peers) seatReminder(node cluster.NodeID) trust.Reminder {
	r := trust.Reminder{Shard: ps.Shard}
	for _, t := range ps.replaced {
		if core.NodeOf(t.Log) == node {
			r.Replaced = t
		}
	}
	for i, seat := range ps.state.Seats {
		if core.NodeOf(seat.Holder) != node {
			continue
		}
		r = trust.Reminder{Shard: r.Shard, Replaced: r.Replaced, Holder: seat.Holder, Known: ps.state.Known()}
		// A founder's entry can be committed before its own disk has the term. Its marker comes only after that.
		marked := slices.ContainsFunc(ps.state.Seats, func(other Seat) bool { return other.Marked>>i&1 != 0 })
		r.Term, r.Index = seat.Reached.Term*entry.Flag(marked), seat.Reached.Index
		// What it said in an earlier incarnation may be of a history that an operator has given up.
		if h := ps.heardOf(seat.Holder); h.id != 0 && h.incarnation >= seat.Incarnation {
			r.Index = max(r.Index, h.saved)
			r.Stranger = h.id * entry.Flag(!ps.hasProof()) // a grant gives the proof up
		}
	}
	return r
}
