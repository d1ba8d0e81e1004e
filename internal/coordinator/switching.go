package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// An attempt that reads a key from its giver could miss one that reads it from its taker, and be missed by it. More would then
// pass a limit than is promised. So between those steps comes routing.Ready, whose writes read both, and keep the greater counts.

// bothSides are the groups that a write reads from two shards.
type bothSides struct {
	groups   event.GroupMask
	halfRead event.GroupMask // one has given its exact values, which are as good as stale ones until the other has
}

func bothSidesOf(parts []part) (both bothSides) {
	var read event.GroupMask
	for i := range parts {
		both.groups, read = both.groups|read&parts[i].lacking, read|parts[i].lacking
	}
	return both
}

// recordSide takes one shard's exact values of such a group.
func (c *Call) recordSide(group *feature.Group, figures *wire.Figures, numbers *[feature.GroupSize]int64) {
	if slot := event.GroupMask(1) << group.Slot; c.both.halfRead&slot == 0 || c.standsIn {
		c.both.halfRead |= slot
		for i := range c.parts {
			c.parts[i].stale |= slot
		}
		c.record(group, figures, numbers, answer.Value{Status: answer.Stale, Age: coveredValuesOnly})
		return
	}
	first := c.valuesOf(group)
	c.record(group, figures, numbers, answer.Value{Status: answer.OK})
	second, firstHasMore := c.valuesOf(group), false
	for i, f := range slices.Backward(group.Features) { // so that an average goes with the first sum that differs
		if f.Kind == feature.Sum && first[i].Value != second[i].Value {
			firstHasMore = first[i].Value > second[i].Value
		}
	}
	for i, f := range group.Features {
		keepsFirst := firstHasMore
		if f.Kind == feature.Count || f.Kind == feature.Sum || f.Kind == feature.Distinct {
			keepsFirst = first[i].Value > second[i].Value
		}
		if first[i].Status == answer.Unavailable {
			c.Values.Set(f.Index, first[i])
		} else if keepsFirst && second[i].Status == answer.OK {
			first[i].Status = answer.OK
			c.Values.Set(f.Index, first[i])
		}
	}
}

// flagIfOnlyOnTakers makes the takers' values stale if their giver hasn't stored the event. An accepted risk may have calls read
// from the giver again, and those wouldn't see this attempt.
func (c *Call) flagIfOnlyOnTakers(giver *part, reason answer.Reason, now time.Duration) {
	if giver.stored || !c.Map.Features.Routing.ReadsTakers() {
		return
	}
	c.eachFeature(giver.Unread, func(index int) {
		if v := c.Values.At(index); v.Status == answer.OK {
			v.Status, v.Age, v.Reason = answer.Stale, max(now-c.began, time.Millisecond), reason
			c.Values.Set(index, v)
		}
	})
}

// valuesOf leaves those of hidden features without a Status.
func (c *Call) valuesOf(group *feature.Group) (values [feature.GroupSize]answer.Value) {
	for i, f := range group.Features {
		if !f.Hidden {
			values[i] = c.Values.At(f.Index)
		}
	}
	return values
}
