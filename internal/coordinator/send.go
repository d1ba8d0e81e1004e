package coordinator

import (
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

const (
	// frameBytes keeps a burst from becoming one long wait for all its calls.
	frameBytes = 16 << 10
	// messageBytes is where a node's frames leave without waiting for the rest of a flush.
	messageBytes = 256 << 10
	// confirmWithin is how long confirmations wait for a frame to ride on. It is well short of a replica's patience.
	confirmWithin = 60 * time.Millisecond
)

// ask gives a row in a new frame to each unresolved part that has none which may still answer it.
func (c *Coordinator) ask(call *Call, now time.Duration) {
	for i := range call.parts {
		if p := &call.parts[i]; !p.resolved && p.askedAt == 0 {
			c.askPart(call, p, now)
		}
	}
}

func (c *Coordinator) askPart(call *Call, p *part, now time.Duration) {
	kind, reachable := wire.Read, c.nodes.canReachMajority(c.placement(p.Shard), now)
	switch {
	case p.recalled, call.onStandby(): // in the first case, the write waits for another shard's answer
		kind = wire.Score
	case call.recalling() && reachable:
		kind = wire.Recall
	case call.Write && reachable:
		kind = wire.Write
	case call.Write: // a minority must store nothing, and may have stale values
		kind = wire.Score
	}
	if !p.recalled && p.flow == nil {
		p.flow = c.flowOf(call, p)
		p.flow.Enter(now)
	}
	f := c.filling(call, p, kind, now)
	var flags event.RowFlags
	if p.Home {
		flags = event.Home
	}
	if kind == wire.Write {
		if call.mayBeStored >= len(call.parts) {
			f.Flags |= wire.Again
		}
		call.mayBeStored++
	}
	if len(call.parts) > 1 {
		f.Flags &^= wire.Alone
	}
	call.seats = append(call.seats, seat{f, len(f.rows)})
	f.Rows = event.AppendRow(f.Rows, flags, p.Families, call.sentEvent())
	f.rows, f.waiting = append(f.rows, row{call, p, kind == wire.Score && call.stores() || call.Strict && !p.stored}), f.waiting+1
	if p.askedAt = now; !reachable {
		p.noteRefusal(wire.NoMajority)
		c.giveUpOnFrame(call, p, now)
	}
}

// filling returns the frame that takes a part's next row.
func (c *Coordinator) filling(call *Call, p *part, kind wire.Kind, now time.Duration) *frame {
	filling := &c.shard(p.Shard).fillingOf(call.Caller)[kind]
	f := *filling
	if f == nil || len(f.Rows) >= frameBytes || f.Definitions != call.version || f.AsOf/feature.Second != call.AsOf/feature.Second {
		f = c.frames.begin(wire.Frame{Kind: kind, Shard: p.Shard, Flags: wire.Alone, Definitions: call.version, AsOf: call.AsOf}, call, now)
		if *filling = f; !c.hasUnsent.Swap(true) {
			c.config.Wake()
		}
	}
	return f
}

// Flush sends the calls that were submitted since the last Flush.
func (c *Coordinator) Flush() {
	now := c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	c.flushLocked(now, now)
}

// HasUnsent reports whether any call waits for Flush.
func (c *Coordinator) HasUnsent() bool { return c.hasUnsent.Load() }

// flushLocked sends every frame, and the confirmations that can't wait past a time.
func (c *Coordinator) flushLocked(now, confirmationsDueBy time.Duration) {
	c.hasUnsent.Store(false)
	for _, f := range c.frames.unsent {
		c.shard(f.Shard).fillingOf(f.caller)[f.Kind] = nil
		c.sendFrame(f, now)
	}
	c.frames.unsent = c.frames.unsent[:0]
	kept := c.nodes.unsent[:0]
	for _, n := range c.nodes.unsent {
		if len(n.unsent) > 0 && n.sendBy > confirmationsDueBy {
			kept = append(kept, n)
		} else if len(n.unsent) > 0 {
			c.send(n)
		}
	}
	c.nodes.unsent = kept
}

func (c *Coordinator) sendFrame(f *frame, now time.Duration) {
	placement := c.placement(f.Shard)
	f.sent, f.seats, c.frames.sent[f.ID.Number] = true, len(placement.Seats), f
	if f.waiting == 0 { // its calls have ended, and had to count on its being sent
		c.frames.end(f)
		return
	}
	for _, id := range placement.Nodes() {
		n := c.nodes.get(id)
		if n.down || c.nodes.spares(n, placement, now) {
			continue
		}
		n.askedAt = now
		if f.targets = append(f.targets, target{node: id}); n.waitingSince == 0 {
			n.waitingSince = now
		}
		if c.nodes.add(n, &f.Frame, now); len(n.unsent) >= messageBytes {
			c.send(n)
		}
	}
	c.checkHope(f, wire.NotRefused, now)
}

func (c *Coordinator) send(n *node) {
	c.nodes.message = append(c.requestHead().Append(c.nodes.message[:0]), n.unsent...)
	n.unsent = n.unsent[:0]
	c.config.Send(n.id, c.nodes.message)
}
