package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

const (
	// silentAfter is how long a node may leave everything unanswered before it counts as unreachable.
	silentAfter = 750 * time.Millisecond
	// A node that owes answers for mostUnneeded parts of finished calls is left to learn of new events from the log.
	mostUnneeded = 1 << 14
	forgiveAfter = 2 * time.Second
)

// A node is the coordinator's side of one link.
type node struct {
	id           cluster.NodeID
	down         bool
	waitingSince time.Duration // since when it has owed an answer and sent nothing; zero if it hasn't
	unneeded     int           // answers that it still owes for finished calls
	heardAt      time.Duration
	trail        trail
	stopwatch    stopwatch

	request     wire.RequestBuilder
	definitions uint32        // of the calls in request
	confirmBy   time.Duration // when its confirmations leave without waiting for a call
	listed      bool          // in Coordinator.unsent
	parts       []wire.Part
}

func (n *node) reachable(now time.Duration) bool {
	return !n.down && (n.waitingSince == 0 || now-n.waitingSince < silentAfter)
}

// lagging reports a node that more requests would only set further back. Its answers may be lost, so it is forgiven in time.
func (n *node) lagging(now time.Duration) bool {
	if n.unneeded >= mostUnneeded && now-n.heardAt > forgiveAfter {
		n.unneeded, n.heardAt = 0, now
	}
	return n.unneeded >= mostUnneeded
}

func (c *Coordinator) node(id cluster.NodeID) *node {
	for int(id) >= len(c.nodes) {
		c.nodes = append(c.nodes, nil)
	}
	if c.nodes[id] == nil {
		c.nodes[id] = &node{id: id}
	}
	return c.nodes[id]
}

// canReachMajority also reports whether it can do so without the nodes that lag.
func (c *Coordinator) canReachMajority(placement *cluster.Shard, now time.Duration) (can, withoutLaggards bool) {
	reachable, prompt := 0, 0
	for seat, id := range placement.Seats {
		if n := c.node(id); n.reachable(now) || c.node(placement.Wanted(seat)).reachable(now) {
			reachable++
			if n.unneeded < mostUnneeded {
				prompt++
			}
		}
	}
	majority := cluster.Majority(len(placement.Seats))
	return reachable >= majority, prompt >= majority
}

// LinkDown says that frames to a node are lost, and that none can be sent for now.
func (c *Coordinator) LinkDown(id cluster.NodeID) { c.linkChanged(id, true) }

// LinkUp says that a node can be reached.
func (c *Coordinator) LinkUp(id cluster.NodeID) { c.linkChanged(id, false) }

func (c *Coordinator) linkChanged(id cluster.NodeID, down bool) {
	c.mu.Lock()
	defer c.unlock()
	n := c.node(id)
	if n.down == down {
		return
	}
	n.down, n.waitingSince, n.unneeded, n.trail, n.stopwatch = down, 0, 0, trail{}, stopwatch{}
	for _, call := range c.active {
		for i := range call.parts {
			for j := range call.parts[i].asked {
				if asked := &call.parts[i].asked[j]; asked.node == id {
					asked.waiting = false
				}
			}
		}
	}
	c.retrySoon()
}
