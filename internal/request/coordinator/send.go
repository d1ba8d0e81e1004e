package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

const (
	// maxFrameBytes keeps a burst from becoming one long wait for all its calls.
	maxFrameBytes = 24 << 10
	// silentAfter is how long a node may leave everything unanswered before it counts as unreachable.
	silentAfter = 750 * time.Millisecond
	// A node that owes answers for mostUnneeded parts of finished calls is left to learn of new events from the log.
	mostUnneeded = 1 << 14
	forgiveAfter = 2 * time.Second
	// confirmWithin is how long confirmations wait for a frame to ride on.
	confirmWithin = 15 * time.Millisecond
)

// A node is the coordinator's side of one link.
type node struct {
	id           cluster.NodeID
	down         bool
	waitingSince time.Duration // since when it has owed an answer and sent nothing; zero if it hasn't
	unneeded     int           // answers that it still owes for finished calls
	heardAt      time.Duration

	request     wire.RequestBuilder
	definitions uint32 // of the calls in request
	listed      bool   // in Coordinator.unsent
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

// ask sends each unresolved part to the replicas that neither have answered it nor are about to.
func (c *Coordinator) ask(call *Call, now time.Duration) {
	c.touched = c.touched[:0]
	again := call.mayBeStored > 0
	for i := range call.parts {
		if p := &call.parts[i]; !p.resolved {
			c.askPart(call, p, again, now)
		}
	}
	for _, n := range c.touched {
		if n.request.CallBytes() > 0 && (n.definitions != call.decoded.Version || n.request.CallBytes() > maxFrameBytes) {
			c.send(n)
		}
		first := n.request.CallBytes() == 0
		n.request.Add(call.number, call.AsOf, n.parts, call.Event)
		n.definitions, n.parts = call.decoded.Version, n.parts[:0]
		if n.waitingSince == 0 {
			n.waitingSince = now
		}
		c.list(n)
		if first {
			c.hasUnsent.Store(true)
			c.config.Wake()
		}
	}
}

func (c *Coordinator) askPart(call *Call, p *part, again bool, now time.Duration) {
	placement := c.layout.Shard(p.Shard)
	request := wire.Part{Shard: p.Shard, Families: p.Families, Since: c.shards[p.Shard].since}
	if p.settling {
		request.Flags |= wire.Settle
	}
	if p.Home {
		request.Flags |= wire.Home
	}
	reachable, spare := c.canReachMajority(placement, now)
	if !reachable {
		p.refusal = wire.NoMajority
	}
	if call.Write {
		request.Flags |= wire.Scored
		if reachable {
			request.Flags |= wire.Store
		}
		if again {
			request.Flags |= wire.Again
		}
	}
	for _, id := range placement.Nodes() {
		n, asked := c.node(id), p.node(id)
		if n.down || asked.waiting || asked.firm || spare && call.pause == firstPause && n.lagging(now) {
			continue
		}
		if len(n.parts) == 0 {
			c.touched = append(c.touched, n)
		}
		n.parts, asked.waiting = append(n.parts, request), true
		if request.Flags&wire.Store != 0 {
			asked.wrote = true
			call.mayBeStored++
		}
	}
	if !reachable {
		c.retryLater(call, p, now)
	}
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

func (c *Coordinator) list(n *node) {
	if !n.listed {
		n.listed, c.unsent = true, append(c.unsent, n)
	}
}

// confirm tells the replicas that every shard has the event, so that none needs to forward it.
func (c *Coordinator) confirm(call *Call, now time.Duration) {
	for i := range call.parts {
		for _, asked := range call.parts[i].asked {
			if asked.node == 0 {
				break
			}
			n := c.node(asked.node)
			if asked.waiting {
				n.unneeded++
			}
			if asked.wrote && !n.down {
				n.request.Confirm(call.number)
				c.list(n)
			}
		}
	}
	c.setTimer(now+confirmWithin, now)
}

// Flush sends the calls that were submitted since the last Flush.
func (c *Coordinator) Flush() {
	c.mu.Lock()
	defer c.unlock()
	c.flushLocked(false)
}

// HasUnsent reports whether any call waits for Flush.
func (c *Coordinator) HasUnsent() bool { return c.hasUnsent.Load() }

func (c *Coordinator) flushLocked(confirmationsToo bool) {
	c.hasUnsent.Store(false)
	kept := c.unsent[:0]
	for _, n := range c.unsent {
		if n.request.CallBytes() > 0 || confirmationsToo && n.request.HasConfirmations() {
			c.send(n)
		}
		n.listed = n.request.HasConfirmations()
		if n.listed {
			kept = append(kept, n)
		}
	}
	c.unsent = kept
}

func (c *Coordinator) send(n *node) {
	c.config.Send(n.id, n.request.Finish(c.layout.Version, n.definitions))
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
	n.down, n.waitingSince, n.unneeded = down, 0, 0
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
