package membership

import "example.com/velocity/internal/replica/message"

// diverged tells the joiner with this Raft id that its log isn't the shard's.
type diverged uint64

func (m diverged) Append(dst []byte) []byte {
	return message.Append(dst, message.DivergedKind, uint64(m))
}

// sharesHistory checks that what a joiner has applied is a prefix of this log. It isn't after an operator resumed the
// shard without it, and then the joiner must start afresh.
func (l *seating) sharesHistory(p *peer) bool {
	term, known := l.Group.TermOf(p.applied)
	if p.applied > l.Applied {
		if p.appliedTerm >= l.Group.Term() {
			return false // this leader has yet to apply as far
		}
	} else if !known || term == p.appliedTerm {
		return true
	}
	l.Send(p.node, diverged(p.id))
	return false
}

// turnAwayDiverged makes replicas start afresh if they have applied entries that aren't in this, the most complete, log.
// It reports whether there were any. They were absent when an operator resumed the shard.
func (roll rollCall) turnAwayDiverged() (found bool) {
	own := roll.present[0]
	for _, p := range roll.present[1:] {
		term, known := roll.Group.TermOf(p.applied)
		if p.end.before(own.end) && (known && term != p.appliedTerm || p.applied > own.end.index) {
			roll.Send(p.node, diverged(p.id))
			found = true
		}
	}
	return found
}
