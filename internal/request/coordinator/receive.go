package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/request/wire"
)

// Receive takes a node's frame, and has finished with it on return. After an error the link must be closed.
func (c *Coordinator) Receive(from cluster.NodeID, frame []byte) error {
	switch r := codec.NewReader(frame); r.Byte() {
	case wire.ReplyFrame:
		return c.receiveReplies(from, r.Rest())
	case wire.MapFrame:
		m, err := cluster.DecodeMap(r.Rest())
		if err != nil {
			return err
		}
		if c.SetMap(m); c.config.MapChanged != nil {
			c.config.MapChanged(m)
		}
		return nil
	}
	return codec.ErrMalformed
}

func (c *Coordinator) receiveReplies(from cluster.NodeID, sections []byte) error {
	now := c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	c.node(from).waitingSince = 0
	return wire.EachAnswer(sections, &c.standing, func(a wire.Answer) {
		if call := *c.slot(a.Number); call != nil && call.number == a.Number {
			if p := call.part(c.standing.Shard); p != nil {
				c.receiveAnswer(call, p, from, &a, now)
			}
		}
	})
}

func (c *Coordinator) receiveAnswer(call *Call, p *part, from cluster.NodeID, a *wire.Answer, now time.Duration) {
	if a.Flags&wire.Declined != 0 {
		call.mayBeStored--
	}
	if p.resolved {
		return
	}
	call.Duplicate = call.Duplicate || a.Flags&wire.Repeat != 0
	needed := wire.Snapshots
	if call.Write {
		needed |= wire.Stored
	}
	if a.Flags&(wire.Stored|wire.Snapshots) != 0 && c.standing.Seats > 0 {
		newest := call.keep(&c.standing, a)
		if a.Flags&needed == needed && (a.Flags&wire.Settled != 0 || !call.Strict) && c.resolve(call, p, newest, needed) {
			p.stored, p.resolved, c.shards[p.Shard].troubleSince = true, true, 0
			if call.unresolved--; call.unresolved == 0 {
				c.finish(call, now)
			}
			return
		}
		p.stored = p.stored || a.Flags&wire.Stored != 0 && c.storedOnMajority(call, newest)
	}
	asked := p.node(from)
	if a.Flags&needed == needed && a.Flags&wire.Settled != 0 {
		asked.waiting, asked.firm = false, true
		c.askAgainIfMisfit(call, p, now)
		return
	}
	if asked.waiting = false; a.Refusal != wire.NotRefused && p.refusal != wire.Overloaded {
		p.refusal = a.Refusal
	}
	c.retryLater(call, p, now)
}

// askAgainIfMisfit starts over when a majority has answered, but their answers don't fit together.
func (c *Coordinator) askAgainIfMisfit(call *Call, p *part, now time.Duration) {
	firm := 0
	for _, asked := range p.asked {
		if asked.firm {
			firm++
		}
	}
	if firm >= cluster.Majority(int(c.standing.Seats)) {
		p.askAfresh()
		c.retryLater(call, p, now)
	} else if p.refusal != wire.NotRefused {
		c.retryLater(call, p, now)
	}
}
