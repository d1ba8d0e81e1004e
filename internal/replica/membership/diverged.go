package membership

import (
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

// diverged tells the replica with a Raft id that its log isn't the shard's.
type diverged struct {
	id uint64
	// founding says that the sender is about to resume the shard. No entry can then tell a holder that it has lost its seat.
	founding bool
}

func (m diverged) Append(dst []byte) []byte {
	return message.Append(dst, message.DivergedKind, m.id, entry.Flag(m.founding))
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
	l.Send(p.node, diverged{id: p.id})
	return false
}

// turnAwayDiverged makes replicas start afresh if they have applied entries that aren't in this, the most complete, log.
// It reports whether there were any. They were absent when an operator resumed the shard.
func (roll rollCall) turnAwayDiverged() (found bool) {
	own := roll.present[0]
	for _, p := range roll.present[1:] {
		term, known := roll.Group.TermOf(p.applied)
		if p.end.before(own.end) && (known && term != p.appliedTerm || p.applied > own.end.index) {
			roll.Send(p.node, diverged{id: p.id, founding: true})
			found = true
		}
	}
	return found
}
