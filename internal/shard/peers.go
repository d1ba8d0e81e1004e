package shard

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
)

const (
	beatEvery = 100 * time.Millisecond
	// aliveFor is how long a round trip to a peer counts. Without one from a majority, a replica stores nothing.
	aliveFor = 750 * time.Millisecond
	// forgetAfter is how long a node outside the shard is still answered.
	forgetAfter = 5 * time.Second

	// clockTolerance is how far apart two nodes' clocks may be and still confirm each other.
	clockTolerance = time.Second
	// disagreeFor is how long a majority may fail to confirm a clock, since a delayed beat looks like skew.
	disagreeFor = 3 * time.Second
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
}

func (p *peer) alive(now time.Duration) bool { return p.echoedAt != 0 && now-p.echoedAt < aliveFor }

// peers is what a replica concludes from the beats.
type peers struct {
	list        []*peer
	stampOrigin uint64 // keeps this replica's stamps apart from an earlier process's
	beatAt      time.Duration
	proving     bool

	majorityUntil time.Duration // when the round trips to a serving majority run out
	clockOffset   int64         // wall minus monotonic milliseconds, when a majority last confirmed the clock
	confirmedAt   time.Duration
	disputed      bool
	// completeAt is a time before which this replica holds every acknowledged event. Zero is unknown.
	completeAt time.Duration
	caughtUp   bool // completeAt has been recent since the replica began to serve
}

func (p *peers) find(node cluster.NodeID) *peer {
	for _, known := range p.list {
		if known.node == node {
			return known
		}
	}
	return nil
}

// get is find for a node that should be sent beats from now on.
func (p *peers) get(node cluster.NodeID) *peer {
	if known := p.find(node); known != nil {
		return known
	}
	p.list = append(p.list, &peer{node: node})
	return p.list[len(p.list)-1]
}

func (p *peers) inMajority(now time.Duration) bool { return now < p.majorityUntil }

func (r *Replica) servesInMajority(now time.Duration) bool {
	return r.serving && r.peers.inMajority(now)
}

// clockTrusted reports that a majority confirmed the wall clock, and that it has neither jumped nor been disputed since.
func (p *peers) clockTrusted(now time.Duration, wall int64) bool {
	return p.confirmedAt != 0 && !p.disputed && !p.clockJumped(wall-now.Milliseconds())
}

func (p *peers) clockJumped(offset int64) bool {
	jump := offset - p.clockOffset
	return max(jump, -jump) >= clockTolerance.Milliseconds()
}

// AgreedTime returns the wall clock if a majority has just confirmed it, and otherwise zero.
func (r *Replica) AgreedTime() (agreed int64) {
	r.running(func() { agreed = r.agreedTime() })()
	return agreed
}

func (r *Replica) agreedTime() int64 {
	now, wall := r.Host.Now(), r.Host.Wall()
	if !r.peers.clockTrusted(now, wall) || now-r.peers.confirmedAt > aliveFor {
		return 0
	}
	return wall
}

// sentAt returns when this replica sent a stamp, or zero if it isn't one of its own.
func (r *Replica) sentAt(stamp uint64) time.Duration {
	if at := stamp - r.peers.stampOrigin; at <= uint64(r.Host.Now()) {
		return time.Duration(at)
	}
	return 0
}

// majorityTime returns the latest time that a majority of the seats reach. This replica reaches now.
func (r *Replica) majorityTime(now time.Duration, timeOf func(*peer) time.Duration) time.Duration {
	var bySeat [cluster.MaxSeats + 1]time.Duration
	for _, p := range r.peers.list {
		if p.seated && int(p.seat) != r.seat {
			bySeat[p.seat] = max(bySeat[p.seat], timeOf(p))
		}
	}
	bySeat[cluster.MaxSeats] = now
	slices.SortFunc(bySeat[:], func(a, b time.Duration) int { return cmp.Compare(b, a) })
	return bySeat[r.majority()-1]
}

// updateLiveness works out whether a majority is serving, and whether it agrees with this node's clock.
func (r *Replica) updateLiveness() {
	p, now := &r.peers, r.Host.Now()
	p.majorityUntil = 0
	if heard := r.majorityTime(now, func(p *peer) time.Duration { return onlyIf(p.serving, p.echoedAt) }); heard != 0 {
		p.majorityUntil = heard + aliveFor
	}
	if r.servesInMajority(now) {
		r.acceptedWith = nil
	}
	offset := r.Host.Wall() - now.Milliseconds()
	if p.clockJumped(offset) {
		p.clockOffset, p.confirmedAt = offset, 0
		for _, each := range p.list {
			each.agreedAt = 0
		}
	}
	if agreed := r.majorityTime(now, func(p *peer) time.Duration { return p.agreedAt }); agreed > p.confirmedAt {
		p.clockOffset, p.confirmedAt, p.disputed = offset, agreed, false
	}
	denied := r.majorityTime(now, func(p *peer) time.Duration { return onlyIf(p.skew.Abs() >= clockTolerance, p.echoedAt) })
	p.disputed = p.disputed || denied-p.confirmedAt > disagreeFor
}

func onlyIf(condition bool, t time.Duration) time.Duration {
	if condition {
		return t
	}
	return 0
}

// savedByMajority reports whether a majority has applied an entry for good, so that every quorum of replies counts it.
func (r *Replica) savedByMajority(index uint64) bool {
	now := r.Host.Now()
	return r.seat != noSeat && r.saved >= index &&
		r.majorityTime(now, func(p *peer) time.Duration { return onlyIf(p.saved >= index, now) }) != 0
}
