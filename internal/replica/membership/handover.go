package membership

import (
	"time"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
)

// handOver proposes the entry that gives a seat to its next holder, and reports whether it did.
// The seat is then out of service until it has drained, so that must be quick. The other replicas must have answered just now.
// If the old holder is running, its successor must have too, and be level with the log. And a leader passes the lead on before
// its own seat moves, so that nothing waits for an election.
func (l *seating) handOver(seat int, nextHolder *peer) bool {
	now := l.Host.Now()
	switch {
	case !l.othersCanMark(seat, nextHolder, 0):
	case seat == l.seat:
		l.elections.yieldLead()
	case l.peers.polledAt == 0 || now-l.peers.polledAt > aliveFor:
		l.peers.polledAt, l.polledIndex = now, l.Applied
		l.announce()
	case l.peers.live(l.state.Seats[seat].Holder) && (nextHolder.applied < l.polledIndex || nextHolder.echoedAt < l.peers.polledAt):
	case l.othersCanMark(seat, nextHolder, l.peers.polledAt):
		l.peers.polledAt = 0
		l.Raft.Propose(entry.Encode(entry.Seat, uint64(seat), nextHolder.id, nextHolder.saved))
		return true
	}
	return false
}

// othersCanMark reports whether the other seats' holders make a majority, and have answered a beat sent since a time.
// Founders that have yet to drain need what is on this seat's disk, so they count only if the seat stays on its node.
// A holder that is running is stopped only for others that serve and vote.
func (l *seating) othersCanMark(seat int, nextHolder *peer, since time.Duration) bool {
	live, stays := 0, core.NodeOf(l.state.Seats[seat].Holder) == nextHolder.node
	running := l.peers.live(l.state.Seats[seat].Holder)
	for i, s := range l.state.Seats {
		p := l.peers.livePeer(s.Holder)
		answered := s.Holder == l.id || p != nil && p.seated && p.echoedAt >= since
		fit := s.DrainedAt != 0 || s.Founder && stays
		if running {
			fit = s.settled() && (p == nil && l.serving || p != nil && p.serving)
		}
		if i != seat && answered && fit {
			live++
		}
	}
	return live >= l.Majority()
}
