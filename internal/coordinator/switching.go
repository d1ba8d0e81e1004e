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
// A feature that goes to a group on other shards is feature.Switching meanwhile, and its two groups are the sides.

// bothSides are the groups that a write reads from two shards.
type bothSides struct {
	groups   event.GroupMask
	halfRead event.GroupMask // one has given its exact values, which are as good as stale ones until the other has
	// former has the exact values from the former groups of Switching features, by the shown feature's Index.
	former map[int]answer.Value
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
		if isLimited(f) {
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

// isLimited reports a feature whose value tells how many attempts came before.
func isLimited(f *feature.Feature) bool {
	return f.Kind == feature.Count || f.Kind == feature.Sum || f.Kind == feature.Distinct
}

// recordSwitching follows the exact values of either side's group. Whichever comes second leaves the greater counts.
func (c *Call) recordSwitching(group *feature.Group, figures *wire.Figures, numbers *[feature.GroupSize]int64) {
	if c.standsIn || figures.Gone { // a former group goes only once the new one has all its attempts
		return
	}
	for bit, f := range group.Features {
		shown := f.SwitchedTo(c.Map.Features)
		if shown == nil || !isLimited(f) {
			continue
		}
		if f.Hidden {
			if c.both.former == nil {
				c.both.former = map[int]answer.Value{}
			}
			c.both.former[shown.Index] = valueOf(figures, bit, numbers[bit], answer.Value{Status: answer.OK})
		}
		former, read := c.both.former[shown.Index]
		if own := c.Values.At(shown.Index); read && own.Status == answer.OK && (former.Status != answer.OK || former.Value > own.Value) {
			c.Values.Set(shown.Index, former)
		}
	}
}

// flagIfFormerGroupUnread makes stale the values of Switching features whose former group hasn't answered.
func (c *Call) flagIfFormerGroupUnread(p *part, reason answer.Reason, now time.Duration) {
	for m := p.lacking; m != 0; m &= m - 1 {
		for _, f := range c.Map.Features.Group(m.First()).Features {
			if shown := f.SwitchedTo(c.Map.Features); shown != nil {
				c.makeStale(shown.Index, reason, now)
			}
		}
	}
}

// makeStale leaves a value that is flagged already.
func (c *Call) makeStale(index int, reason answer.Reason, now time.Duration) {
	if v := c.Values.At(index); v.Status == answer.OK {
		v.Status, v.Age, v.Reason = answer.Stale, max(now-c.began, time.Millisecond), reason
		c.Values.Set(index, v)
	}
}

// flagIfOnlyOnTakers makes the takers' values stale if their giver hasn't stored the event. An accepted risk may have calls read
// from the giver again, and those wouldn't see this attempt.
func (c *Call) flagIfOnlyOnTakers(giver *part, reason answer.Reason, now time.Duration) {
	if giver.stored || !c.Map.Features.Routing.ReadsTakers() {
		return
	}
	c.eachFeature(giver.Unread, func(index int) { c.makeStale(index, reason, now) })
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
