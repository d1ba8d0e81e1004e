package coordinator

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

const (
	// silentAfter is how long a node may leave everything unanswered before it counts as unreachable.
	silentAfter = 750 * time.Millisecond
	// askSilentEvery is how often such a node is still sent a frame, while the others make a majority.
	askSilentEvery = 50 * time.Millisecond
)

// A node is the coordinator's side of one link.
type node struct {
	id           cluster.NodeID
	down         bool
	waitingSince time.Duration // since when it has owed an answer and sent nothing; zero if it hasn't
	askedAt      time.Duration // when it was last sent a frame to answer

	unsent []byte        // frames
	sendBy time.Duration // when they must leave
}

func (n *node) reachable(now time.Duration) bool {
	return !n.down && (n.waitingSince == 0 || now-n.waitingSince < silentAfter)
}

// spares reports that a silent node needn't be sent a frame, because the others make a majority and it was tried lately. More
// frames would only add to what it has to work through when it returns.
func (ns *nodes) spares(n *node, placement *cluster.Shard, now time.Duration) bool {
	return !n.reachable(now) && now-n.askedAt < askSilentEvery && ns.canReachMajority(placement, now)
}

type nodes struct {
	byID      []*node
	unsent    []*node
	informant *node // whom AskForMap asks
	message   []byte
}

func (ns *nodes) get(id cluster.NodeID) *node {
	for int(id) >= len(ns.byID) {
		ns.byID = append(ns.byID, nil)
	}
	if ns.byID[id] == nil {
		ns.byID[id] = &node{id: id}
	}
	return ns.byID[id]
}

// add puts a frame in a node's next message. With a passage, the node is to be its door.
func (ns *nodes) add(n *node, passage *wire.Passage, f *wire.Frame, sendBy time.Duration) {
	if len(n.unsent) == 0 {
		ns.unsent, n.sendBy = append(ns.unsent, n), sendBy
	}
	if passage != nil {
		n.unsent = passage.Append(n.unsent)
	}
	n.unsent, n.sendBy = f.Append(n.unsent), min(n.sendBy, sendBy)
}

func (ns *nodes) unreached(placement *cluster.Shard, now time.Duration) (seats wire.Seats) {
	for seat, id := range placement.Seats {
		if !ns.get(id).reachable(now) && !ns.get(placement.Wanted(seat)).reachable(now) {
			seats |= 1 << seat
		}
	}
	return seats
}

func (ns *nodes) canReachMajority(placement *cluster.Shard, now time.Duration) bool {
	return len(placement.Seats)-bits.OnesCount8(uint8(ns.unreached(placement, now))) >= cluster.Majority(len(placement.Seats))
}

// lose notes that a target's replies won't come. With a door, that goes for all of them.
func (f *frame) lose(t *target) {
	t.lost = true
	for i := 0; f.door == t.node && i < len(f.targets); i++ {
		f.targets[i].lost = true
	}
}

// LinkDown says that messages to a node are lost, and that none can be sent for now.
func (c *Coordinator) LinkDown(id cluster.NodeID) { c.linkChanged(id, true) }

// LinkUp says that a node can be reached.
func (c *Coordinator) LinkUp(id cluster.NodeID) { c.linkChanged(id, false) }

// LinkGone is LinkDown for a link that the next frame will make anew.
func (c *Coordinator) LinkGone(id cluster.NodeID) {
	c.LinkDown(id)
	c.LinkUp(id) // a node counts as reachable until it has been tried
}

func (c *Coordinator) linkChanged(id cluster.NodeID, down bool) {
	c.mu.Lock()
	defer c.unlock()
	n := c.view.nodes.get(id)
	if n.down == down {
		return
	}
	n.down, n.waitingSince = down, 0
	now := c.config.Host.Now()
	if down {
		c.loseDoors(id, now)
	}
	for _, f := range slices.SortedFunc(maps.Values(c.outbox.frames.sent), func(a, b *frame) int { return cmp.Compare(a.ID.Number, b.ID.Number) }) {
		if t := f.target(id); t != nil && down {
			f.lose(t)
			c.checkHope(f, wire.NotRefused, now)
		}
	}
	c.retrySoon()
}
