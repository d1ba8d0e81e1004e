package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// A Call is one event to record and score, or one read.
// It belongs to the coordinator from Submit until Done, and can then be reused.
type Call struct {
	Map   *cluster.Map // whose definitions encoded Event
	Event []byte       // the coordinator writes the call's event.Sender into it
	// Write records the event. Without it, Families are read with Event's fields as their keys.
	Write    bool
	Families event.FamilyMask
	// Strict reads a write's values only once it is stored. A strict read counts only what the log has ordered.
	Strict  bool
	Timeout time.Duration
	// Done is called with no lock held, and must not block.
	Done func()
	// DoneChanges names memory that is worth prefetching for Done.
	DoneChanges [2]prefetch.Span
	// Upgrade, if set, must make Event and Families fit Map, which has later definitions now. It is called with the lock held.
	Upgrade func()

	Outcome   answer.Outcome
	Duplicate bool
	AsOf      int64
	// Values is indexed by Feature.Index. Features of families that weren't asked have no Status.
	Values answer.Values

	progress
	room room
}

// room is where a usual call keeps its lists, so that all of it can be prefetched at once.
type room struct {
	parts     [usualParts]part
	values    [24]uint64
	snapshots [64]byte
	replies   [usualParts]reply
}

const usualParts = 5

// progress is the coordinator's state of a call. Its times are by the Host's monotonic clock.
type progress struct {
	number   uint32
	position int   // in Coordinator.active, or -1 until it has started
	next     *Call // in Coordinator.finished

	began, deadline  time.Duration
	startedAt        time.Duration // later than began if it waited in the caller
	asOfAt           time.Duration // when AsOf was taken
	askedAt, retryAt time.Duration // when all silent replicas were last asked, and when to ask again
	pause            time.Duration // before the next retry

	sender     event.Sender
	decoded    event.Event
	parts      []part
	unresolved int
	// mayBeStored counts the requests to store a part that haven't been declined.
	mayBeStored int

	replies   []reply
	snapshots []byte
}

// Begin does the part of Submit that needs no coordinator, and returns the time.
func (c *Call) Begin(h host.Host) time.Duration {
	now := h.Now()
	if c.parts == nil {
		c.parts, c.replies, c.snapshots = c.room.parts[:], c.room.replies[:], c.room.snapshots[:]
		c.Values.Use(c.room.values[:])
	}
	c.AsOf, c.Duplicate = h.Wall(), false
	c.progress = progress{
		began: now, deadline: now + c.Timeout, asOfAt: now, askedAt: now, retryAt: now + askSilentAfter, pause: firstPause,
		position: -1, parts: c.parts, replies: c.replies[:0], snapshots: c.snapshots[:0],
	}
	c.sender = max(event.Sender(h.Rand()>>33), 1)
	c.divide()
	return now
}

func (c *Call) started() bool { return c.position >= 0 }

// needed returns what an answer must say to count towards resolving a part.
func (c *Call) needed() wire.AnswerFlags {
	if c.Write && !c.Strict {
		return wire.Snapshots | wire.Stored
	}
	return wire.Snapshots
}

// Refuse ends a call that has begun and will never start.
func (c *Call) Refuse(reason answer.Reason) {
	c.Outcome = ""
	if c.Write {
		c.Outcome = answer.Refused
	}
	for i := range c.parts {
		c.flagPart(&c.parts[i], answer.Value{Status: answer.Unavailable, Reason: reason})
	}
	c.Done()
}

// divide empties the call's values, and gives it a part for each of its shards. A malformed event has none.
func (c *Call) divide() {
	c.Values.Reset(len(c.Map.Features.Features))
	c.sender.Mark(c.Event)
	var room [8]cluster.Part
	var split []cluster.Part
	switch {
	case c.decoded.Decode(c.Event) != nil:
	case c.Write:
		split = c.Map.Split(room[:0], &c.decoded)
	default:
		split = c.Map.SplitFamilies(room[:0], &c.decoded, c.Families)
	}
	c.parts, c.unresolved = c.parts[:0], len(split)
	for _, p := range split {
		c.parts = append(c.parts, part{Part: p, settling: c.Strict && !c.Write, storing: c.twoRounds()})
	}
}

// A reply is one replica's answer to one part.
type reply struct {
	wire.Standing
	flags     wire.AnswerFlags
	snapshots []byte
}

func (c *Call) part(shard cluster.ShardID) *part {
	for i := range c.parts {
		if c.parts[i].Shard == shard {
			return &c.parts[i]
		}
	}
	return nil
}

// keep stores a reply in place of an earlier one of its kind from the same holder.
func (c *Call) keep(p *part, newest *reply) {
	const kind = wire.Stored | wire.Snapshots | wire.Settled
	at := -1
	if p.replies > 0 {
		at = slices.IndexFunc(c.replies, func(r reply) bool {
			return r.Shard == newest.Shard && r.Incarnation == newest.Incarnation && r.flags&kind == newest.flags&kind
		})
	}
	if at < 0 {
		at, c.replies = len(c.replies), slices.Grow(c.replies, 1)[:len(c.replies)+1]
		p.replies++
	}
	start := len(c.snapshots)
	c.snapshots = append(c.snapshots, newest.snapshots...)
	c.replies[at] = *newest
	c.replies[at].snapshots = c.snapshots[start:]
}
