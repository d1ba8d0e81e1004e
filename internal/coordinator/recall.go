package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// An erasure covers events by their time, and an old one that is sent again may be stamped anew. So a write with an identifier
// that has been erased first asks the shards when they saw its id, and leaves out what was erased since.
// Every shard then gets the same event, whatever it knows itself.

// A recall is a call's state in that first step.
type recall struct {
	erasures      *event.Erasures
	asking        bool
	atStake, lost event.FieldMask
	scrubbed      []byte // the event without the lost fields, if there are any
}

// A Question is a recall for an event that its caller stores by an import.
type Question struct {
	Erasures *event.Erasures
	AtStake  event.FieldMask // not zero

	Answered  bool
	MayReplay bool // an event that only another cluster has
	Lost      event.FieldMask
}

// beginRecalls begins a recall for each of the calls that needs one. None of them may have sent anything yet.
func (t *tombstones) beginRecalls(calls []*Call) {
	if t.index == nil {
		return
	}
	for _, call := range calls {
		if call.recallIfErased(t.index) {
			call.divide()
		}
	}
}

// recallIfErased begins a recall, unless the call has had one under the same erasures. It passes over those whose events have all left the logs.
func (c *Call) recallIfErased(erasures *event.Erasures) (begun bool) {
	if c.Question != nil {
		return false
	}
	var e event.Event
	from, judged := c.AsOf-c.Map.Features.Retention(), c.recall != nil && c.recall.erasures == erasures
	if judged || !c.stores() || e.Decode(c.Event) != nil {
		return false
	}
	atStake := erasures.LostIfSeenAt(&e, from)
	if atStake != 0 {
		c.recall = &recall{erasures: erasures, asking: true, atStake: atStake}
	}
	return atStake != 0
}

func (c *Call) recalling() bool { return c.recall != nil && c.recall.asking }

// withAllShards adds parts that are only asked. The first copy may be on any one shard: the keys may have changed since,
// and a backup's or an import's copy lacks some.
func withAllShards(parts []cluster.Part, m *cluster.Map) []cluster.Part {
	own := parts
	for _, s := range m.Shards {
		if !slices.ContainsFunc(own, func(p cluster.Part) bool { return p.Shard == s.ID }) {
			parts = append(parts, cluster.Part{Shard: s.ID})
		}
	}
	return parts
}

// sentEvent returns what the call's rows hold.
func (c *Call) sentEvent() []byte {
	if c.recall != nil && c.recall.scrubbed != nil {
		return c.recall.scrubbed
	}
	return c.Event
}

// scrub takes the lost fields from the call's decoded event, and flags the keys that it no longer has.
func (c *Call) scrub(e *event.Event) {
	if c.recall == nil || c.recall.lost == 0 {
		return
	}
	for _, group := range c.Map.Features.Groups {
		if group.ByMask&c.recall.lost != 0 {
			c.flag(1<<group.Slot, answer.Value{Status: answer.Unavailable, Reason: answer.Erasing})
		}
	}
	e.Drop(c.recall.lost)
	c.recall.scrubbed = e.Bytes()
}

// takeRecalled takes a covered answer to a frame of the kind wire.Recall.
func (c *Coordinator) takeRecalled(f *frame, values []byte, now time.Duration) error {
	in := codec.NewReader(values)
	f.waiting++
	for _, r := range f.rows {
		var e event.Event
		if firstSeen := in.Varint(); in.Err() == nil && r.call != nil && e.Decode(r.call.Event) == nil {
			if !r.part.recalled { // if the recall lasts, a retry asks the shard for values
				r.part.recalled, r.part.askedAt = true, 0
				r.part.leaveFlow()
			}
			r.call.recall.lost |= r.call.recall.erasures.LostIfSeenAt(&e, firstSeen)
			c.endRecallIfDue(r.call, now)
		}
	}
	if f.waiting--; f.waiting == 0 {
		c.retire(f, now)
	}
	return in.Err()
}

// endRecallIfDue goes on with a call once all shards have answered, or every field that is at stake is lost.
func (c *Coordinator) endRecallIfDue(call *Call, now time.Duration) {
	if !call.recalling() || call.recall.atStake&^call.recall.lost != 0 && slices.ContainsFunc(call.parts, func(p part) bool { return !p.recalled }) {
		return
	}
	call.recall.asking = false
	c.divideAgain(call, now)
	if q := call.Question; q != nil {
		q.Answered, q.MayReplay, q.Lost = true, call.mayReplayLackingEvent(), call.recall.lost
	}
	if call.Question != nil || call.mayReplayLackingEvent() {
		call.resolveAsFlagged(answer.Erasing)
		c.finish(call, now)
		return
	}
	c.reviewRecall(call, now)
	c.ask(call, now)
}

// mayReplayLackingEvent reports that the event would lose more fields if its id were among those that only another cluster has.
// That cluster can't be asked, so the call is refused, as while a shard is down.
func (c *Call) mayReplayLackingEvent() bool {
	var e event.Event
	until := c.Map.Coverage.HasUntil(c.AsOf - c.Map.Features.IDMemory)
	return e.Decode(c.Event) == nil && c.recall.erasures.LostIfSeenAt(&e, until)&c.recall.atStake&^c.recall.lost != 0
}

// reviewRecall comes before a call asks again. Its frames leave under the present map, which may have brought a tombstone meanwhile.
func (c *Coordinator) reviewRecall(call *Call, now time.Duration) {
	if call.recallIfErased(c.tombstones.Load().index) {
		c.divideAgain(call, now)
	}
}
