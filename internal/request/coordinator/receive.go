package coordinator

import (
	"sync"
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

var decoders = sync.Pool{New: func() any { return new(wire.Reply) }}

func (c *Coordinator) receiveReplies(from cluster.NodeID, sections []byte) error {
	decoded := decoders.Get().(*wire.Reply)
	defer decoders.Put(decoded)
	if err := decoded.Decode(sections); err != nil {
		return err
	}
	if c.inbox.leave(from, sections) {
		return nil
	}
	c.mu.Lock()
	defer c.unlock()
	err := c.receiveReply(from, decoded)
	for frames := c.inbox.take(); len(frames) > 0; frames = c.inbox.take() {
		for _, frame := range frames {
			_ = decoded.Decode(frame.sections)      // its reader has done so once
			_ = c.receiveReply(frame.from, decoded) // the rest of a frame with a broken piece is as good as lost
		}
	}
	return err
}

func (c *Coordinator) receiveReply(from cluster.NodeID, decoded *wire.Reply) error {
	now := c.config.Host.Now()
	n := c.node(from)
	n.waitingSince, n.heardAt = 0, now
	n.stopwatch.heard(decoded.Answers, now)
	c.merger.Follower.Forget(now)
	c.warmAnswered(decoded.Answers)
	for i := range decoded.Sections {
		s := &decoded.Sections[i]
		if err := c.merger.Follower.Take(from, s.Shard, s.Pieces, now); err != nil {
			return err
		}
		c.receiveSection(n, s, now)
	}
	return nil
}

func (c *Coordinator) receiveSection(from *node, s *wire.Section, now time.Duration) {
	c.standing = s.Standing
	if int(s.Shard) < len(c.shards) {
		c.shards[s.Shard].observe(&s.Standing)
		if s.Leads {
			c.shards[s.Shard].leader = from.id
		}
	}
	from.trail.heard(s.Answers)
	for i := range s.Answers {
		a := &s.Answers[i]
		from.stopwatch.noteRefusal(a.Refusal, now)
		if call := *c.slot(a.Number); call != nil && call.number == a.Number {
			if p := call.part(s.Shard); p != nil {
				c.receiveAnswer(call, p, from.id, a, now)
			}
		} else if from.unneeded > 0 {
			from.unneeded--
		}
	}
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
	call.markRefused(a)
	if p.storing {
		c.receiveFirstRound(call, p, asked, a, now)
		return
	}
	if call.twoRounds() && (a.Flags&wire.Stored != 0 || !asked.holds) {
		c.receiveOutOfTurn(call, p, asked, a, now)
		return
	}
	needed := call.needed()
	complete, settled := a.Flags&(needed|wire.Declined) == needed, a.Flags&wire.Settled != 0
	if a.Flags&(wire.Stored|wire.Snapshots) != 0 && c.standing.Seats > 0 {
		newest := c.take(a)
		enough := int(p.replies)+1 >= cluster.Majority(int(newest.Seats))
		if enough && complete && call.mayResolve(p, a) && c.resolve(call, p, newest, needed, &exact) {
			asked.waiting = false
			c.endPart(call, p, now)
			return
		}
		if enough && !p.stored && a.Flags&wire.Stored != 0 {
			p.stored = storedOnMajority(call, newest)
		}
		call.keep(p, newest)
	}
	switch {
	case onlyStored(a):
		c.recallSpare(call, asked, now)
	case complete && p.settling && !settled && !call.Strict:
		// This answers the first round, and the replica still owes one for the second.
	case complete && settled == p.settling, a.Refusal == wire.TooHot && !p.settling:
		asked.waiting, asked.firm = false, true
		c.checkFit(call, p, now)
	default:
		asked.waiting = false
		p.noteRefusal(a.Refusal)
		c.checkFit(call, p, now)
		c.retryLater(call, p, now)
	}
}

// take returns an answer of the section in hand as a reply. It points into the frame, and is valid until the next.
func (c *Coordinator) take(a *wire.Answer) *reply {
	r := &c.newest
	r.Standing, r.flags, r.snapshots = c.standing, a.Flags, a.Snapshots
	return r
}

// endPart follows a merge of complete answers, which for a write also say that it is stored.
func (c *Coordinator) endPart(call *Call, p *part, now time.Duration) {
	c.markResolved(call, p, now)
	if call.unresolved == 0 {
		c.finish(call, now)
	}
}

func (c *Coordinator) markResolved(call *Call, p *part, now time.Duration) {
	p.stored, p.resolved = true, true
	view := &c.shards[p.Shard]
	view.troubleSince = 0
	t := c.limitTuning()
	view.limit.answered(t, now-call.startedAt, c.RoundTrips.shortest+t.queueAllowance+c.flushCost, now)
	call.unresolved--
	c.noteTrailers(call, p, now)
}

// checkFit falls back to settling when a majority has answered an unresolved part.
// If another replica may yet give an answer that fits, or a piece that makes these fit, it waits a moment for that.
func (c *Coordinator) checkFit(call *Call, p *part, now time.Duration) {
	p.misfit = p.firmAnswers() >= cluster.Majority(len(c.layout.Shard(p.Shard).Seats))
	switch {
	case p.misfit && !p.settling && (p.awaitsPieces || c.awaitsAnswer(p, now)):
		c.retryBy(call, now+timerGrain, now)
	case p.misfit && !p.settling:
		p.fallBack()
		c.ask(call, now)
	case p.misfit || p.refusal != wire.NotRefused:
		c.retryLater(call, p, now)
	}
}
