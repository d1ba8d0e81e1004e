package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// A Call is one event to record and score, or one read. It belongs to the coordinator from Submit until Done, and can then be reused.
type Call struct {
	Map   *cluster.Map // whose definitions encoded Event
	Event []byte
	// Write records the event. Without it, Families are read with Event's fields as their keys.
	Write    bool
	Families event.FamilyMask
	// Strict takes the answer from the log's order.
	Strict  bool
	Timeout time.Duration
	// Done is called with no lock held, and must not block.
	Done func()
	// Upgrade, if set, must make Event and Families fit Map, which has later definitions now. It is called with the lock held.
	Upgrade func()

	Outcome   answer.Outcome
	Duplicate bool
	AsOf      int64
	// Values is indexed by Feature.Index. Features of families that weren't asked have no Status.
	Values []answer.Value

	progress
}

type progress struct {
	number   uint32
	position int // in Coordinator.active
	next     *Call

	began, deadline   time.Duration
	askedAt, retryAt  time.Duration // when all silent replicas were last asked, and when to ask again
	startedAt, asOfAt time.Duration
	pause             time.Duration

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
	c.AsOf, c.Duplicate = h.Wall(), false
	c.progress = progress{
		began: now, deadline: now + c.Timeout, asOfAt: now, askedAt: now, retryAt: now + askSilentAfter, pause: firstPause,
		position: -1, parts: c.parts, replies: c.replies[:0], snapshots: c.snapshots[:0],
	}
	c.divide()
	return now
}

// Refuse ends a call that has begun and will never start, because too many are waiting.
func (c *Call) Refuse() {
	c.Outcome = ""
	if c.Write {
		c.Outcome = answer.Refused
	}
	for i := range c.parts {
		c.flagPart(&c.parts[i], answer.Value{Status: answer.Unavailable, Reason: answer.Overloaded})
	}
	c.Done()
}

// divide empties the call's values, and gives it a part for each of its shards. A malformed event has none.
func (c *Call) divide() {
	c.Values = slices.Grow(c.Values[:0], len(c.Map.Features.Features))[:len(c.Map.Features.Features)]
	clear(c.Values)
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
		c.parts = append(c.parts, part{Part: p, settling: c.Strict})
	}
}

// A part is the call's business with one shard.
type part struct {
	cluster.Part
	settling bool // the answer must come from the log
	misfit   bool // a majority has answered, but not so that their answers can be merged
	stored   bool // a majority has the event on disk
	resolved bool // its values are in
	refusal  wire.Refusal
	asked    [cluster.MaxSeats + 1]askedNode
}

type askedNode struct {
	node    cluster.NodeID
	waiting bool // for an answer
	wrote   bool // it was asked to store the event
	firm    bool // it has given all that was asked
}

// node returns the record of a node. If moves have used up the records, it takes over the last.
func (p *part) node(id cluster.NodeID) *askedNode {
	for i := range p.asked {
		if a := &p.asked[i]; a.node == id || a.node == 0 {
			a.node = id
			return a
		}
	}
	p.asked[len(p.asked)-1] = askedNode{node: id}
	return &p.asked[len(p.asked)-1]
}

// askAfresh forgets who has answered.
func (p *part) askAfresh() {
	for i := range p.asked {
		p.asked[i].waiting, p.asked[i].firm = false, false
	}
}

// A reply is one replica's answer to one part.
type reply struct {
	wire.Standing
	flags      wire.AnswerFlags
	start, end int // of its snapshots, in the call's buffer
	shared     []byte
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
func (c *Call) keep(standing *wire.Standing, a *wire.Answer) *reply {
	kept := reply{*standing, a.Flags, len(c.snapshots), len(c.snapshots) + len(a.Snapshots), a.Shared}
	c.snapshots = append(c.snapshots, a.Snapshots...)
	const kind = wire.Stored | wire.Snapshots | wire.Settled
	for i := range c.replies {
		if r := &c.replies[i]; r.Shard == kept.Shard && r.Incarnation == kept.Incarnation && r.flags&kind == kept.flags&kind {
			*r = kept
			return r
		}
	}
	c.replies = append(c.replies, kept)
	return &c.replies[len(c.replies)-1]
}
