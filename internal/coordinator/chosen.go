package coordinator

import (
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// A chosen window is read in the same touch as its feature, and comes in the same figures. So whatever flags the feature holds for
// the window too. Its own value has only its number, or what is wrong with that, and package intake gives it the feature's status.

// ValueCount returns how many Values the call has: its definitions' features, and then its Choices.
func (c *Call) ValueCount() int { return len(c.Map.Features.Features) + len(c.Choices) }

// choice returns the feature of one of the call's Choices, and its place among the Values.
func (c *Call) choice(label int) (_ *feature.Feature, index int) {
	features := c.Map.Features.Features
	return features[c.Choices[label].Feature], len(features) + label
}

// appendWindows appends the call's Choices in some groups, for its row of a frame. A Switching feature is read in both its groups.
func (c *Call) appendWindows(dst []wire.Window, row int, groups event.GroupMask) []wire.Window {
	for label := range c.Choices {
		shown, _ := c.choice(label)
		for m := groups; m != 0; m &= m - 1 {
			for _, f := range c.Map.Features.Group(m.First()).Features {
				if f == shown || f.SwitchedTo(c.Map.Features) == shown {
					dst = append(dst, wire.Window{Row: row, Slot: f.Slot, Bit: f.Bit, Label: uint8(label), Span: c.Choices[label].Span(f, c.AsOf)})
				}
			}
		}
	}
	return dst
}

// eachChosen visits what some figures say of the call's Choices, with the shown feature of each.
func (c *Call) eachChosen(figures *wire.Figures, visit func(f *feature.Feature, index int, value answer.Value)) {
	for _, chosen := range figures.Chosen {
		if int(chosen.Label) < len(c.Choices) {
			f, index := c.choice(int(chosen.Label))
			visit(f, index, c.valueOf(f, chosen.Reading, answer.Value{Status: answer.OK}))
		}
	}
}

// recordChosen stores the values of the call's Choices from one group's figures. It skips those that come from a Switching
// feature's former group.
func (c *Call) recordChosen(group *feature.Group, figures *wire.Figures) {
	c.eachChosen(figures, func(f *feature.Feature, index int, value answer.Value) {
		if f.Slot == group.Slot {
			c.Values.Set(index, value)
		}
	})
}
