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
		c.SetMap(m)
		if c.config.MapChanged != nil {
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
	n := c.node(from)
	n.waitingSince, n.heardAt = 0, now
	return wire.EachAnswer(sections, &c.standing, func(a wire.Answer) {
		if int(c.standing.Shard) < len(c.shards) {
			c.shards[c.standing.Shard].observe(&c.standing)
		}
		if call := *c.slot(a.Number); call != nil && call.number == a.Number {
			if p := call.part(c.standing.Shard); p != nil {
				c.receiveAnswer(call, p, from, &a, now)
			}
		} else if n.unneeded > 0 {
			n.unneeded--
		}
	})
}

func (c *Coordinator) receiveAnswer(call *Call, p *part, from cluster.NodeID, a *wire.Answer, now time.Duration) {
	if a.Flags&wire.Declined != 0 {
		call.mayBeStored--
	}
	asked := p.node(from)
	if p.resolved {
		asked.waiting = false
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
			p.stored, p.resolved, asked.waiting, c.shards[p.Shard].troubleSince = true, true, false, 0
			call.unresolved--
			if call.unresolved == 0 {
				c.finish(call, now)
			}
			return
		}
		p.stored = p.stored || a.Flags&wire.Stored != 0 && c.storedOnMajority(call, newest)
	}
	complete := a.Flags&needed == needed
	switch {
	case complete && p.settling && a.Flags&wire.Settled == 0 && !call.Strict:
		// This answers the first round, and the replica still owes one for the second.
	case complete && (a.Flags&wire.Settled != 0) == p.settling, a.Refusal == wire.TooHot && !p.settling:
		asked.waiting, asked.firm = false, true
		c.checkFit(call, p, now)
	default:
		asked.waiting = false
		if a.Refusal != wire.NotRefused && p.refusal != wire.Overloaded {
			p.refusal = a.Refusal
		}
		c.checkFit(call, p, now)
		c.retryLater(call, p, now)
	}
}

// checkFit falls back to settling when a majority has answered an unresolved part, though only after a moment if another may.
func (c *Coordinator) checkFit(call *Call, p *part, now time.Duration) {
	firm := 0
	for _, asked := range p.asked {
		if asked.firm {
			firm++
		}
	}
	p.misfit = firm >= cluster.Majority(len(c.layout.Shard(p.Shard).Seats))
	switch {
	case p.misfit && !p.settling && c.awaitsAnswer(p, now):
		call.retryAt = min(call.retryAt, now+timerGrain)
		c.setTimer(call.retryAt, now)
	case p.misfit && !p.settling:
		p.fallBack()
		c.ask(call, now)
	case p.misfit || p.refusal != wire.NotRefused:
		c.retryLater(call, p, now)
	}
}

// fallBack asks again for answers that wait for the log. Any majority of those fit together.
func (p *part) fallBack() {
	p.settling, p.misfit = true, false
	p.askAfresh()
}
