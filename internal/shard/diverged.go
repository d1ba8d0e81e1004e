package shard

import "example.com/velocity/internal/cluster"

// sharesHistory checks that what a joiner has applied is a prefix of this log. It isn't after an operator resumed the
// shard without it, and then the joiner must start afresh.
func (r *Replica) sharesHistory(p *peer) bool {
	term, known := r.log.Term(p.applied)
	if p.applied > r.applied {
		if p.appliedTerm >= r.group.Term() {
			return false // this leader has yet to apply as far
		}
	} else if !known || term == p.appliedTerm {
		return true
	}
	r.send(p.node, diverged(p.id))
	return false
}

// diverged tells the joiner with this Raft id that its log isn't the shard's.
type diverged uint64

func (m diverged) Append(dst []byte) []byte { return appendMessage(dst, divergedKind, uint64(m)) }

func (m diverged) receive(r *Replica, _ cluster.NodeID) {
	if uint64(m) == r.id && r.seat == noSeat {
		r.fail(logFault, errDiverged)
	}
}
