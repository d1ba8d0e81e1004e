package membership

import (
	"iter"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A View answers questions about a Member, and changes nothing. Only those that say so need the member to have joined.
type View struct{ m *Member }

// ID returns the replica's Raft id.
func (v View) ID() uint64 { return v.m.self.id }

// Seat returns the replica's seat and its incarnation, or -1 and zero.
func (v View) Seat() (seat int, incarnation uint64) {
	s := &v.m.self
	if s.seat == noSeat {
		return noSeat, 0
	}
	return s.seat, s.state.Seats[s.seat].Incarnation
}

// State returns what the log says about the seats.
func (v View) State() *State { return v.m.self.state }

// Serving reports that the replica holds a seat, and has drained.
func (v View) Serving() bool { return v.m.self.serving }

// Unconfirmed reports that the replica must take no part in Raft until its peers have confirmed its seat.
func (v View) Unconfirmed() bool { return v.m.self.unconfirmed() }

// Behind reports that the replica is Lagging, and has yet to reach the others' log.
func (v View) Behind() bool { return v.m.lag.behind }

// Lagging reports that the replica is far behind its peers, and should leave the values to them.
func (v View) Lagging() bool { return v.m.lag.aside }

// Needed reports that the shard can't take writes without this replica, not counting peers that are Lagging. Like Lagging, it
// changes only with a Tick or a beat.
func (v View) Needed() bool { return v.m.lag.needed }

// InMajority reports that the round trips to a serving majority, this replica counted in, last until a time.
func (v View) InMajority(at time.Duration) bool { return v.m.peers.inMajority(at) }

// Stalled reports that the replica has a seat, and can serve no request.
func (v View) Stalled() bool {
	return v.m.self.seat != noSeat && !v.m.peers.servesInMajority(v.m.self.Host.Now())
}

// ClockTrusted reports that a majority confirmed the wall clock, and that it has neither jumped nor been disputed since.
func (v View) ClockTrusted(now time.Duration, wall int64) bool { return v.m.clock.trusted(now, wall) }

// AgreedTime returns the wall clock if a majority has just confirmed it, and otherwise zero.
func (v View) AgreedTime() int64 { return v.m.clock.agreed() }

// CompleteAt returns a time before which this replica holds every acknowledged event, or zero.
func (v View) CompleteAt() time.Duration { return v.m.proofs.completeAt }

// CaughtUp reports that the replica has got what it missed before it came to serve in a majority.
func (v View) CaughtUp() bool { return v.m.proofs.caughtUp }

// Led reports that a working leader has been seen lately.
func (v View) Led(now time.Duration) bool { return v.m.elections.led(now) }

// Others returns the other nodes that the map or the log gives a part in the shard.
func (v View) Others() []cluster.NodeID { return v.m.peers.involved() }

// Hears reports whether a node has lately answered this replica.
func (v View) Hears(node cluster.NodeID) bool {
	p := v.m.peers.find(node)
	return p != nil && p.alive(v.m.self.Host.Now())
}

// ServingPeers yields the nodes that have lately said that they serve.
func (v View) ServingPeers() iter.Seq[cluster.NodeID] {
	return func(yield func(cluster.NodeID) bool) {
		now := v.m.self.Host.Now()
		for _, p := range v.m.peers.list {
			if p.serving && p.alive(now) && !yield(p.node) {
				return
			}
		}
	}
}

// AppliedBy returns how far a node has said that it has applied.
func (v View) AppliedBy(node cluster.NodeID) uint64 {
	if p := v.m.peers.find(node); p != nil {
		return p.applied
	}
	return 0
}

// SavedByMajority reports whether a majority has applied an entry for good, so that all covered values count it.
// As for a write, only the serving holders count: a seat's former holder may answer until the new one has drained, and
// the index of another incarnation may be in another history.
func (v View) SavedByMajority(index uint64) bool {
	s, now := &v.m.self, v.m.self.Host.Now()
	return s.serving && s.InEffect() >= index && v.m.peers.majorityTime(now, func(p *peer) time.Duration {
		return onlyIf(p.serving && s.state.IsCurrent(uint64(p.seat), p.known[p.seat]) && p.saved >= index, now)
	}) != 0
}

// PeerShortOfMemory reports that a serving peer has no room for an import.
func (v View) PeerShortOfMemory() bool {
	return v.m.peers.anyAlive(func(p *peer) bool { return p.shortOfMemory && p.serving })
}

// MajorityShortOfMemory reports that this replica makes no majority without such peers.
func (v View) MajorityShortOfMemory() bool {
	now, others := v.m.self.Host.Now(), 0
	for _, p := range v.m.peers.list {
		if p.serving && p.alive(now) && !p.shortOfMemory {
			others++
		}
	}
	return others+1 < v.m.self.Majority() && v.PeerShortOfMemory()
}

// Released reports that the map has no place for this replica, and that a serving one has said that the shard is whole without it.
func (v View) Released() bool {
	s := &v.m.self
	return !slices.Contains(s.Placement().Nodes(), s.Self) && v.m.peers.anyAlive(func(p *peer) bool { return p.releases })
}

// Excused reports that the replica is only on its way to or from a seat that another node serves.
func (v View) Excused() bool {
	s := &v.m.self
	placement := s.Placement()
	move := placement.Move
	handedOver := move != nil && placement.Seats[move.Seat] == s.Self && s.state.ServedBy(move.Seat, move.To)
	return handedOver || !slices.Contains(placement.Seats, s.Self)
}

// AwaitsVote reports that a serving replica is about to be made a voter. Until then the shard can't spare another.
func (v View) AwaitsVote() bool {
	s := &v.m.self
	own := &s.state.Seats[s.seat]
	return own.Voter != s.id && (own.Voter == 0 || own.rejoined() || s.state.noVacancy())
}

// ShedByMajority returns the least Condition.Shed with which a majority of the serving replicas has room, or else all of them.
func (v View) ShedByMajority(own uint8) uint8 {
	now, all := v.m.self.Host.Now(), append(make([]uint8, 0, cluster.MaxSeats), own)
	for _, p := range v.m.peers.list {
		if p.serving && p.alive(now) {
			all = append(all, p.shed)
		}
	}
	slices.Sort(all)
	return all[min(len(all), v.m.self.Majority())-1]
}

// LacksErasures reports that the node's map or a peer's has tombstones that the node has yet to get. A replica stores only after a recent
// round trip to a majority, so it hears of an erasure before the command that made it has returned.
func (v View) LacksErasures(now time.Duration) bool {
	own := v.m.self.Node.Map()
	for _, p := range v.m.peers.list {
		if p.mapVersion > own.Version && p.tombstones > uint64(own.Erased.Count) && p.alive(now) {
			return true
		}
	}
	return !own.HasTombstones()
}

// AnyLogReaches reports that this replica or a serving peer has an entry at an index, committed or not.
func (v View) AnyLogReaches(index uint64) bool {
	s := &v.m.self
	now := s.Host.Now()
	return s.Raft.Position().Last >= index ||
		slices.ContainsFunc(v.m.peers.list, func(p *peer) bool { return p.serving && p.alive(now) && p.end.index >= index })
}
