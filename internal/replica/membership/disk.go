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

func (u diskUser) ReminderFor(node cluster.NodeID) trust.Reminder { return u.peers.reminderFor(node) }

// Distrusted also ends an operator's acceptance of risk.
func (u diskUser) Distrusted(why trust.Verdict) {
	u.acceptedWith = nil
	if u.IsRunning() {
		u.abandon(why.String())
	}
}

// reminderFor returns what this replica's log and the node's earlier beats show.
func (ps *peers) reminderFor(node cluster.NodeID) (r trust.Reminder) {
	if !ps.IsOpen() {
		return r
	}
	r.Shard, r.Move = ps.Shard, ps.savedMoveOf(node)
	for _, t := range ps.replaced {
		if core.NodeOf(t.Log) == node {
			r.Replaced = t
		}
	}
	for i, seat := range ps.state.Seats {
		if core.NodeOf(seat.Holder) != node {
			continue
		}
		r = trust.Reminder{Shard: r.Shard, Move: r.Move, Replaced: r.Replaced, Holder: seat.Holder, Known: ps.state.Known()}
		// A founder's entry can be committed before its own disk has the term. Its marker comes only after that.
		marked := slices.ContainsFunc(ps.state.Seats, func(other Seat) bool { return other.Marked>>i&1 != 0 })
		r.Term, r.Index = seat.Reached.Term*entry.Flag(marked), seat.Reached.Index
		// What it said in an earlier incarnation may be of a history that an operator has given up.
		if p := ps.find(node); p != nil && sameDisk(seat.Holder, p.heard.id) && p.heard.incarnation >= seat.Incarnation {
			r.Index = max(r.Index, p.heard.saved)
			r.Stranger = p.heard.id * entry.Flag(!ps.hasProof()) // a grant gives the proof up
		}
	}
	return r
}
