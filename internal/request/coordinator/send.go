package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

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
		if size := n.request.CallBytes(); size > c.tuning.frameBytes || size > 0 && n.definitions != call.decoded.Version {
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
			n.stopwatch.start(call.number, now)
			c.hasUnsent.Store(true)
			c.config.Wake()
		}
	}
}

func (c *Coordinator) askPart(call *Call, p *part, again bool, now time.Duration) {
	placement := c.layout.Shard(p.Shard)
	request := wire.Part{Shard: p.Shard, Families: p.Families, Since: c.shards[p.Shard].since}
	if p.settling && !p.storing {
		request.Flags |= wire.Settle
	}
	if p.Home {
		request.Flags |= wire.Home
	}
	reachable, withoutLaggards := c.canReachMajority(placement, now)
	if !reachable {
		p.refusal = wire.NoMajority
		p.settling = p.settling || p.storing // or late answers to this mere read could pass for the second round's
	}
	if call.Write {
		request.Flags |= writeFlags(reachable && (p.storing || !call.Strict), again)
	}
	skipLaggards := withoutLaggards && call.pause == firstPause // a retry asks everyone
	trailer := c.trailerOf(call, p, now)
	if trailer != 0 {
		call.retryAt = min(call.retryAt, now+min(c.patience(askTrailerAfter), call.Timeout/4))
	}
	var spare cluster.NodeID
	if trailer == 0 && reachable && !again {
		spare = c.spareOf(call, placement, now)
	}
	for _, id := range placement.Nodes() {
		n, asked := c.node(id), p.node(id)
		if n.down || asked.waiting || asked.firm || id == trailer || skipLaggards && n.lagging(now) {
			continue
		}
		if len(n.parts) == 0 {
			c.touched = append(c.touched, n)
		}
		own := request
		if asked.lacks && reachable {
			own.Flags |= wire.Store
		}
		if asked.spare = id == spare; asked.spare {
			own.Flags |= wire.Spare
		}
		n.parts = append(n.parts, own)
		asked.waiting = true
		if own.Flags&wire.Store != 0 {
			asked.wrote = true
			call.mayBeStored++
		}
	}
	if !reachable {
		c.retryLater(call, p, now)
	}
}

func writeFlags(store, again bool) wire.PartFlags {
	flags := wire.Scored
	if store {
		flags |= wire.Store
	}
	if again {
		flags |= wire.Again
	}
	return flags
}

func (c *Coordinator) list(n *node) {
	if !n.listed {
		n.listed = true
		c.unsent = append(c.unsent, n)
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
				if !n.request.HasConfirmations() {
					n.confirmBy = now + c.tuning.confirmWithin
				}
				n.request.Confirm(call.number)
				c.list(n)
			}
		}
	}
	c.setTimer(now+c.tuning.confirmWithin, now)
}

// Flush sends the calls that were submitted since the last Flush.
func (c *Coordinator) Flush() {
	c.mu.Lock()
	defer c.unlock()
	c.flushLocked(0)
}

// HasUnsent reports whether any call waits for Flush.
func (c *Coordinator) HasUnsent() bool { return c.hasUnsent.Load() }

// flushLocked sends every call, and the confirmations that can't wait past the given time.
func (c *Coordinator) flushLocked(confirmationsDueBy time.Duration) {
	c.hasUnsent.Store(false)
	kept := c.unsent[:0]
	for _, n := range c.unsent {
		if n.request.CallBytes() > 0 || n.confirmBy <= confirmationsDueBy && n.request.HasConfirmations() {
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
	n.request.Following = c.merger.Follower.AppendFollowing(n.request.Following[:0], n.id, c.layout)
	c.config.Send(n.id, n.request.Finish(c.layout.Version, n.definitions))
}
