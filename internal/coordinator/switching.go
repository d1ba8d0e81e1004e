package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// While a key moves between shards, the shard that it leaves is its giver, and the one that it goes to is its taker. If one
// attempt read the key from the giver and another from the taker, each could miss the other, and more would pass a limit than
// is promised. So a move has a step between the two, routing.Ready, in which writes read both sides and keep the greater
// counts.
// The same holds for a feature that goes to a group on other shards. It is feature.Switching meanwhile, and its two groups are
// the sides.

// bothSides are the groups that a write reads from two shards.
type bothSides struct {
	groups   event.GroupMask
	halfRead event.GroupMask // one has given its exact values, which are as good as stale ones until the other has
	// former has the exact values from the former groups of Switching features, by their places among the call's Values.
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
	first, firstHasMore := c.Values.All(), false
	c.record(group, figures, numbers, answer.Value{Status: answer.OK})
	for _, f := range slices.Backward(group.Features) { // so that an average goes with the first sum that differs
		if f.Hidden || f.Kind != feature.Sum {
			continue
		} else if second := c.Values.At(f.Index).Value; first[f.Index].Value != second {
			firstHasMore = first[f.Index].Value > second
		}
	}
	keepGreater := func(f *feature.Feature, index int) {
		earlier, later, keepsFirst := first[index], c.Values.At(index), firstHasMore
		if isLimited(f) {
			keepsFirst = earlier.Value > later.Value
		} else if f.Kind == feature.Last { // those of all a key's groups must come from one side
			keepsFirst = false
		}
		if earlier.Status == answer.Unavailable {
			c.Values.Set(index, earlier)
		} else if keepsFirst && later.Status == answer.OK {
			earlier.Status = answer.OK
			c.Values.Set(index, earlier)
		}
	}
	for _, f := range group.Features {
		if !f.Hidden {
			keepGreater(f, f.Index)
		}
	}
	for label := range c.Choices {
		if f, index := c.choice(label); f.Slot == group.Slot {
			keepGreater(f, index)
		}
	}
}

// isLimited reports a feature whose value tells how many attempts came before.
func isLimited(f *feature.Feature) bool {
	return f.Kind == feature.Count || f.Kind == feature.Sum || f.Kind == feature.Distinct
}

// recordSwitching takes the exact values of a Switching feature's former or new group. Once both have come, the greater counts
// remain.
func (c *Call) recordSwitching(group *feature.Group, figures *wire.Figures, numbers *[feature.GroupSize]int64) {
	if c.standsIn || figures.Gone { // a former group goes only once the new one has all its attempts
		return
	}
	for bit, f := range group.Features {
		if shown := f.SwitchedTo(c.Map.Features); shown != nil && isLimited(f) {
			c.compareSides(shown.Index, f.Hidden, c.valueOf(f, figures.Reading(bit, numbers[bit]), answer.Value{Status: answer.OK}))
		}
	}
	c.eachChosen(figures, func(shown *feature.Feature, index int, value answer.Value) {
		if shown.Switching && isLimited(shown) {
			c.compareSides(index, shown.Slot != group.Slot, value)
		}
	})
}

// compareSides takes one side's exact value for a place among the call's Values, and keeps the greater of the two sides'.
func (c *Call) compareSides(index int, isFormer bool, value answer.Value) {
	if isFormer {
		if c.both.former == nil {
			c.both.former = map[int]answer.Value{}
		}
		c.both.former[index] = value
	}
	former, read := c.both.former[index]
	if own := c.Values.At(index); read && own.Status == answer.OK && (former.Status != answer.OK || former.Value > own.Value) {
		c.Values.Set(index, former)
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

// makeStale flags an ok value as stale. It leaves a value that is flagged already.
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
