package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

// Unanswered reports that a call has ended before a majority of each of its shards had answered. If they all did answer, that
// also shows that the call's definitions were current, and that its caller's clock was within the replicas' tolerance.
func (c *Call) Unanswered() bool { return c.unresolved > 0 }

// ClockDisputed reports that a call has ended unanswered, since a node found its caller's clock outside the tolerance.
func (c *Call) ClockDisputed() bool {
	disputes := func(p part) bool { return !p.resolved && p.refusal == wire.ClockSkew }
	return c.Unanswered() && (c.refusedFor == answer.ClockSkew || slices.ContainsFunc(c.parts, disputes) || c.HasReason(answer.ClockSkew))
}

// RefusedForGood reports that a write was refused, and that sending it again can't help until an operator acts. That is so on a standby,
// without a token, and whenever all its shards have answered, as they do to the replay of an erased event.
func (c *Call) RefusedForGood() bool {
	return c.Outcome == answer.Refused && (!c.Unanswered() || c.onStandby() || c.refusedFor == answer.Unauthenticated)
}

// HasWrongStamp reports that a write was refused, and that its StampClock is proved wrong.
func (c *Call) HasWrongStamp() bool { return c.Outcome == answer.Refused && c.wrongStamp }

// stampClockAt returns the call's StampClock at a later time.
func (c *Call) stampClockAt(now time.Duration) int64 {
	return c.StampClock + (now - c.began).Milliseconds()
}

// HasReason reports whether any of the call's values is flagged for it.
func (c *Call) HasReason(reason answer.Reason) bool {
	return c.Values.HasReason(len(c.Map.Features.Features), reason)
}

// resolveAsFlagged makes every value unavailable for good, so that no shard is asked or blamed.
func (c *Call) resolveAsFlagged(reason answer.Reason) {
	c.FlagAll(reason, 0)
	for i := range c.parts {
		c.parts[i].resolved = true
	}
	c.unresolved = 0
}

// The rest of this file is for package relay, whose calls begin in this process and are coordinated by a node.

// Marks returns the call's random tag, which tells its own sendings of an event from other calls' copies.
func (c *Call) Marks() event.Call { return c.marks }

// Began returns when the call began, by its Host's monotonic clock.
func (c *Call) Began() time.Duration { return c.began }

// Ticket returns what a gate needs to know of the call.
func (c *Call) Ticket() admission.Ticket {
	return admission.Ticket{Caller: c.Caller, Writes: c.Write, Type: c.eventType, Rationed: c.Rationed, Overrun: c.Overrun, Timeout: c.Timeout, Deadline: c.deadline}
}

// Needs reports whether the call has a part for a shard.
func (c *Call) Needs(shard cluster.ShardID) bool {
	return slices.ContainsFunc(c.parts, func(p part) bool { return p.Shard == shard })
}

// AppendFlows appends a gate's flows for the call's shards.
func (c *Call) AppendFlows(flows []*admission.Flow[*Call], gate *admission.Gate[*Call]) []*admission.Flow[*Call] {
	for i := range c.parts {
		flows = append(flows, gate.Flow(c.flowRoute(&c.parts[i])))
	}
	return flows
}

// NoteAnswered says that every shard's majority has answered.
func (c *Call) NoteAnswered() { c.unresolved = 0 }

// NoteWrongStamp says that the event's stamp is proved wrong.
func (c *Call) NoteWrongStamp() { c.wrongStamp = true }

// FlagAll makes every value unavailable.
func (c *Call) FlagAll(reason answer.Reason, age time.Duration) {
	c.refusedFor = reason
	for i := range c.parts {
		c.flag(c.parts[i].Groups, answer.Value{Status: answer.Unavailable, Reason: reason, Age: age})
	}
}
