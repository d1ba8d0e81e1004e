package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

// While a shard's nodes say that their doors are open, a thin frame goes to one of them, which joins it with other coordinators'.
// The frame still has its targets, and their replies come back through the door, so it is judged as any other. See package node/door.

// directEvery is how often a shard gets a frame directly all the same. That keeps the links up for a hedge, and finds silent nodes.
const directEvery = time.Second

// A door is a node that wants one shard's thin frames.
type door struct {
	node         cluster.NodeID
	rank         uint64        // the least is preferred
	avoidedUntil time.Duration // after it was outrun
	shutUntil    time.Duration // after it turned a frame away
}

// shardDoors is what a coordinator knows of one shard's.
type shardDoors struct {
	open     []door // by rank
	directAt time.Duration
	// suspect has had a frame for too long, and has answered none since suspectedAt. New frames go another way meanwhile.
	suspect     cluster.NodeID
	suspectedAt time.Duration
}

func (s *shardDoors) shut(id cluster.NodeID) {
	s.open = slices.DeleteFunc(s.open, func(d door) bool { return d.node == id })
}

// find returns a node's door. If that has been shut, it returns a dummy, so that callers need no check.
func (s *shardDoors) find(id cluster.NodeID) *door {
	if i := slices.IndexFunc(s.open, func(d door) bool { return d.node == id }); i >= 0 {
		return &s.open[i]
	}
	return new(door)
}

// choose returns the best door among some nodes, or zero. If all have been outrun lately, their shard is busy,
// and frames that went directly would make that worse.
func (s *shardDoors) choose(nodes []cluster.NodeID, now time.Duration) cluster.NodeID {
	best := door{avoidedUntil: math.MaxInt64}
	for _, d := range s.open {
		if d.node != s.suspect && now >= d.shutUntil && max(d.avoidedUntil, now) < max(best.avoidedUntil, now) && slices.Contains(nodes, d.node) {
			best = d
		}
	}
	return best.node
}

func (c *Coordinator) takeDoorState(from cluster.NodeID, state wire.DoorState) {
	c.mu.Lock()
	defer c.unlock()
	c.view.nodes.get(from).waitingSince = 0
	s := &c.view.shard(state.Shard).doors
	if s.shut(from); state.Open {
		s.open = append(s.open, door{node: from, rank: c.rankOf(from, state.Shard)})
		slices.SortFunc(s.open, func(a, b door) int { return cmp.Compare(a.rank, b.rank) })
	}
}

// rankOf spreads coordinators over a shard's doors. One in their own zone comes first, since a frame then crosses no more zones
// than it would directly.
func (c *Coordinator) rankOf(id cluster.NodeID, shard cluster.ShardID) uint64 {
	const elsewhere = 1 << 63
	rank := event.Hash{Hi: c.outbox.frames.coordinator, Lo: uint32(id)<<16 | uint32(shard)}.Combine(event.Hash{}).Hi | elsewhere
	if n := c.view.layout.Node(id); n != nil && n.Zone == c.config.Zone {
		rank -= elsewhere
	}
	return rank
}

// passOn sends a frame through a door, if one will do.
func (o *outbox) passOn(f *frame, placement *cluster.Shard, now time.Duration) (sent bool) {
	s := &o.shard(f.Shard).doors
	if len(s.open) == 0 || f.direct || f.Kind == wire.Recall || len(f.rows) > wire.ThinRows {
		return false
	}
	passage := wire.Passage{Patience: f.timeLeft(now) * 3 / 4} // the rest is for whatever the door has by then
	targets := passage.Targets[:0]
	for _, id := range placement.Nodes() {
		if o.nodes.get(id).reachable(now) {
			targets = append(targets, id)
		}
	}
	if now-s.directAt >= directEvery || len(targets) < cluster.Majority(f.seats) {
		s.directAt = now
		return false
	}
	if f.door = s.choose(targets, now); f.door == 0 {
		return false
	}
	for _, id := range targets {
		f.targets = append(f.targets, target{node: id})
	}
	o.ask(o.nodes.get(f.door), &passage, f, now)
	return true
}

// timeLeft returns the time until the earliest deadline among the frame's calls.
func (f *frame) timeLeft(now time.Duration) time.Duration {
	left := wire.LongestTimeout
	for _, r := range f.rows {
		if r.call != nil {
			left = min(left, r.call.deadline-now)
		}
	}
	return max(left, 0)
}

// receivePassedBack takes what a door has heard of one frame.
func (c *Coordinator) receivePassedBack(from cluster.NodeID, in *codec.Reader) error {
	number, now := in.Uvarint(), c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	c.view.nodes.get(from).waitingSince = 0
	f := c.outbox.frames.sent[number]
	if f == nil || f.door != from {
		return in.Err()
	}
	if in.Len() == 0 {
		c.takeTurnedAway(f, now)
	}
	var reply wire.Reply
	for sent := passedOf(f); in.Len() > 0 && sent.lasts(); {
		if replica := wire.ReadPassedBack(in, &reply); in.Err() == nil {
			if err := c.receiveReply(f, replica, &reply, now); err != nil {
				return err
			}
		}
	}
	return in.Err()
}

// takeTurnedAway is for a frame that its door has sent to no replica. That is mostly because one of the two has a newer map.
func (c *Coordinator) takeTurnedAway(f *frame, now time.Duration) {
	const shutFor = 20 * time.Millisecond
	c.view.shard(f.Shard).doors.find(f.door).shutUntil = now + shutFor
	f.door, f.targets, f.failed = 0, f.targets[:0], true
	for _, r := range f.rows {
		if r.call != nil && f.Kind == wire.Write {
			r.call.mayBeStored--
		}
	}
	c.giveUpOnDoor(f, now)
}
