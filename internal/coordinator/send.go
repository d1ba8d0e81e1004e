package coordinator

import (
	"cmp"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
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
	kind, reachable := wire.Read, c.view.reaches(p.Shard, now)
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
	f := c.outbox.filling(call, p, kind, now)
	var flags event.RowFlags
	if p.Home {
		flags = event.Home
	}
	if kind == wire.Write {
		if call.mayBeStored >= len(call.parts) {
			f.Flags |= wire.Again
		}
		call.mayBeStored++
		if call.StampClock != 0 && call.Map.Active >= version.Fourth {
			clock := call.stampClockAt(now)
			f.StampClock = min(cmp.Or(f.StampClock, clock), clock)
		}
	}
	if len(call.parts) > 1 {
		f.Flags &^= wire.Alone
	}
	if len(call.Choices) > 0 && kind != wire.Recall {
		f.Windows = call.appendWindows(f.Windows, len(f.rows), p.Groups)
	}
	f.direct = f.direct || call.avoidsDoors
	call.seats = append(call.seats, seat{f, len(f.rows)})
	if kind == wire.Write && call.unstamped {
		f.Rows = event.AppendLiveRow(f.Rows, flags, p.Groups, call.sentEvent(), call.eventTime, call.AsOf)
	} else {
		f.Rows = event.AppendRow(f.Rows, flags, p.Groups, call.sentEvent())
	}
	f.rows, f.waiting = append(f.rows, row{call, p, kind == wire.Score && call.stores() || call.Strict && !p.stored}), f.waiting+1
	if p.askedAt = now; !reachable {
		p.noteRefusal(wire.NoMajority)
		c.giveUpOnFrame(call, p, now)
	}
}

// Flush sends the calls that were submitted since the last Flush.
func (c *Coordinator) Flush() {
	now := c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	c.outbox.flush(now, now)
}

// HasUnsent reports whether any call waits for Flush.
func (c *Coordinator) HasUnsent() bool { return c.outbox.hasUnsent.Load() }
