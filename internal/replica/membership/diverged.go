package membership

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

// diverged tells the replica with a Raft id that its log isn't the shard's.
type diverged struct {
	id uint64
	// founding says that the sender is about to resume the shard. No entry can then tell a holder that it has lost its seat.
	founding bool
	// waived says that an operator has accepted the loss of the entries that differ.
	waived bool
}

func (m diverged) Append(dst []byte) []byte {
	if dst = message.Append(dst, message.DivergedKind, m.id, entry.Flag(m.founding)); m.waived {
		return codec.AppendBool(dst, true)
	}
	return dst
}

func (m diverged) receive(to *Member, from cluster.NodeID) bool {
	s, sender := &to.self, to.peers.find(from)
	if m.id == s.id && sender != nil && sender.id != 0 && (s.seat == noSeat || m.founding && !to.elections.led(s.Host.Now())) {
		s.owner.Diverged(m.waived)
	}
	return false
}

// sharesHistory checks that what a joiner has applied is a prefix of this log. It isn't after the shard has resumed
// without some of it, and then the joiner must start afresh.
func (l *seating) sharesHistory(p *peer) bool {
	term, known := l.Raft.TermOf(p.applied)
	switch {
	case differ(l.History(), p.history):
		if p.mapVersion > l.Node.Map().Version {
			return false // it may say that the shard is elsewhere
		}
		if l.disk.Compare(p.history); l.serving && l.disk.IsShort() {
			return false // the log is the evidence of that loss, until it is recorded
		}
	case p.applied > l.Applied:
		if p.appliedTerm >= l.Raft.Term() {
			return false // this leader has yet to apply as far
		}
	case !known || term == p.appliedTerm:
		return true
	}
	l.Send(p.node, diverged{id: p.id, waived: waives(l.History(), p.history)})
	return false
}

// turnAwayDiverged makes replicas start afresh if they have applied entries that aren't in this, the most complete, log.
// It reports whether there were any.
func (roll rollCall) turnAwayDiverged() (found bool) {
	own := roll.present[0]
	for _, p := range roll.present[1:] {
		term, known := roll.Raft.TermOf(p.applied)
		if differ(roll.History(), p.history) || p.end.before(own.end) && (known && term != p.appliedTerm || p.applied > own.end.index) {
			roll.disk.Compare(p.history)
			roll.Send(p.node, diverged{id: p.id, founding: true, waived: waives(roll.History(), p.history)})
			found = true
		}
	}
	return found
}
