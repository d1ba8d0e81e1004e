package shard

import "time"

// handOver proposes the seat entry, and reports whether it did. The seat is then out of service until it has drained.
// So the others must have answered just now, a running holder's successor must be level, and nothing may wait for an election.
func (r *Replica) handOver(seat int, claimant *peer) bool {
	m, now := &r.seating, r.Host.Now()
	switch {
	case !r.othersCanMark(seat, claimant, 0):
	case seat == r.seat:
		r.yieldLead()
	case m.polledAt == 0 || now-m.polledAt > aliveFor:
		m.polledAt, m.polledIndex = now, r.applied
		r.announce()
	case r.live(r.state.Seats[seat].Holder) && claimant.applied < m.polledIndex:
	case r.othersCanMark(seat, claimant, m.polledAt):
		m.polledAt = 0
		r.group.Propose(encodeEntry(seatEntry, uint64(seat), claimant.id))
		return true
	}
	return false
}

// yieldLead passes the lead to the serving voter that has most of the log.
func (r *Replica) yieldLead() {
	now, heir := r.Host.Now(), uint64(0)
	for _, s := range r.state.Seats {
		if p := r.livePeer(s.Voter); p != nil && p.serving && r.group.Matched(s.Voter) > r.group.Matched(heir) {
			heir = s.Voter
		}
	}
	if heir != 0 && now >= r.seating.yieldUntil {
		r.seating.yieldUntil = now + leaderTimeout
		r.group.TransferLead(heir)
	}
}

// othersCanMark reports whether the other seats' holders make a majority, and have answered a beat sent since a time.
// Founders that have yet to drain need what is on this seat's disk, so they count only if the seat stays on its node.
// A holder that is running is stopped only for others that serve and vote.
func (r *Replica) othersCanMark(seat int, claimant *peer, since time.Duration) bool {
	live, stays := 0, nodeOf(r.state.Seats[seat].Holder) == claimant.node
	running := r.live(r.state.Seats[seat].Holder)
	for i, s := range r.state.Seats {
		p := r.livePeer(s.Holder)
		answered := s.Holder == r.id || p != nil && p.seated && p.echoedAt >= since
		fit := s.DrainedAt != 0 || s.Founder && stays
		if running {
			fit = s.settled() && (p == nil && r.serving || p != nil && p.serving)
		}
		if i != seat && answered && fit {
			live++
		}
	}
	return live >= r.majority()
}
