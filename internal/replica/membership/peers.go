package membership

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

const (
	// aliveFor is how long a round trip to a peer counts. Without one from a majority, a replica stores nothing.
	aliveFor = 750 * time.Millisecond
	// forgetAfter is how long a node outside the shard is still answered.
	forgetAfter = 5 * time.Second
)

// A peer is another node's replica, as its last beat described it.
type peer struct {
	beat
	node     cluster.NodeID
	heardAt  time.Duration // any message
	echoedAt time.Duration // when this replica sent the newest beat that the peer has answered
	agreedAt time.Duration // the same, for answers whose clock agreed
	skew     time.Duration
	proof    proof // what this replica has proven to the peer
	heard    heard
	former   []heard // of the logs that its node ran from before, and may go back to

	reachedAt   time.Duration // when it last reached as many nodes as this replica, or had only just appeared
	recountedAt time.Duration // when it last had corrected its counts for as many erasures as this replica
}

func (p *peer) alive(now time.Duration) bool { return p.echoedAt != 0 && now-p.echoedAt < aliveFor }

// keptSeat reports that the peer has the id under which a log shows it to have drained. After a restart that takes proof of its disk.
func (p *peer) keptSeat(log *State) bool {
	return p.seated && slices.ContainsFunc(log.Seats, func(s Seat) bool { return s.Holder == p.id && s.DrainedAt != 0 })
}

// peers is what a replica knows of the others from their beats.
type peers struct {
	*self
	list          []*peer
	stampOrigin   uint64        // keeps this replica's stamps apart from an earlier process's
	majorityUntil time.Duration // when the round trips to a serving majority run out
	polledAt      time.Duration // when this leader asked its peers to answer at once, before it stops a holder
	promises      []trust.Promise
	heardMore     bool // since the last Note
}

func (ps *peers) find(node cluster.NodeID) *peer {
	for _, known := range ps.list {
		if known.node == node {
			return known
		}
	}
	return nil
}

// get is find for a node that should be sent beats from now on.
func (ps *peers) get(node cluster.NodeID) *peer {
	if known := ps.find(node); known != nil {
		return known
	}
	ps.list = append(ps.list, &peer{node: node})
	return ps.list[len(ps.list)-1]
}

func (ps *peers) anyAlive(matches func(*peer) bool) bool {
	now := ps.Host.Now()
	return slices.ContainsFunc(ps.list, func(p *peer) bool { return matches(p) && p.alive(now) })
}

// live reports whether a Raft id is this replica's, or that of a peer that answers.
func (ps *peers) live(id uint64) bool { return id == ps.id || ps.livePeer(id) != nil }

// livePeer returns the peer with a Raft id, or nil.
func (ps *peers) livePeer(id uint64) *peer {
	if id != 0 && core.NodeOf(id) != ps.Self {
		if p := ps.get(core.NodeOf(id)); p.id == id && p.alive(ps.Host.Now()) {
			return p
		}
	}
	return nil
}

// holdersPresent reports whether every node answers whose disk the log gives a seat.
func (ps *peers) holdersPresent(now time.Duration) bool {
	absent := func(id uint64) bool {
		return id != 0 && core.NodeOf(id) != ps.Self && !ps.get(core.NodeOf(id)).alive(now)
	}
	return !slices.ContainsFunc(ps.state.Seats, func(s Seat) bool { return absent(s.Holder) || absent(s.keeper()) })
}

// involved returns the other nodes that the map or the log gives a part in the shard.
func (ps *peers) involved() []cluster.NodeID {
	nodes := slices.Clone(ps.Placement().Nodes())
	for _, node := range ps.state.awaited() {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(n cluster.NodeID) bool { return n == ps.Self })
}

// reach counts the shard's other nodes that answer this replica.
func (ps *peers) reach(now time.Duration) (nodes uint8) {
	for _, p := range ps.list {
		if p.alive(now) && slices.Contains(ps.Placement().Nodes(), p.node) {
			nodes++
		}
	}
	return nodes
}

func (ps *peers) awaitsAnswer(p *peer, now time.Duration) bool {
	return !p.alive(now) || p.echoedAt < ps.polledAt
}

// sentAt returns when this replica sent a stamp, or zero if it isn't one of its own.
func (ps *peers) sentAt(stamp uint64) time.Duration {
	if at := stamp - ps.stampOrigin; at <= uint64(ps.Host.Now()) {
		return time.Duration(at)
	}
	return 0
}

// majorityTime returns the latest time that a majority of the seats have reached, where timeOf gives each peer's. This replica
// counts as having reached now. It is zero if too few peers have any time.
func (ps *peers) majorityTime(now time.Duration, timeOf func(*peer) time.Duration) time.Duration {
	var bySeat [cluster.MaxSeats + 1]time.Duration
	for _, p := range ps.list {
		if p.seated && int(p.seat) != ps.seat {
			bySeat[p.seat] = max(bySeat[p.seat], timeOf(p))
		}
	}
	bySeat[cluster.MaxSeats] = now
	slices.SortFunc(bySeat[:], func(a, b time.Duration) int { return cmp.Compare(b, a) })
	return bySeat[ps.Majority()-1]
}

func onlyIf(condition bool, t time.Duration) time.Duration {
	if condition {
		return t
	}
	return 0
}

// updateMajority works out whether a majority is serving.
func (ps *peers) updateMajority() {
	now := ps.Host.Now()
	ps.majorityUntil = 0
	if heard := ps.majorityTime(now, func(p *peer) time.Duration { return onlyIf(p.serving, p.echoedAt) }); heard != 0 {
		ps.majorityUntil = heard + aliveFor
	}
	if ps.servesInMajority(now) {
		ps.acceptedWith = nil
	}
}

func (ps *peers) inMajority(now time.Duration) bool { return now < ps.majorityUntil }

func (ps *peers) servesInMajority(now time.Duration) bool {
	return ps.serving && ps.inMajority(now)
}
