package ids

import (
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Names list only the copies that decided when they were written. If an erasure takes one of those, another takes its place,
// and only the amendment lists that. Until then a verdict says for which features it may have the wrong copy.

// noteErasedMembers takes an older copy and its changes.
func (o *olderCopies) noteErasedMembers(changes []record.Change, e *event.Event) {
	for i := range changes {
		c := &changes[i]
		for m := c.Shape.OfMembers(); m != 0; m &= m - 1 {
			group := c.Shape.Group
			if field := group.Operands[group.Features[bits.TrailingZeros8(m)].Operand].Field; o.unamended.TimesIn(e, 1<<field) != nil {
				if o.erasedMembers == nil {
					o.erasedMembers = map[event.Hash]uint8{}
				}
				o.erasedMembers[c.Key] |= m & -m
			}
		}
	}
}

// noteErasing is for a copy of an id that has names, while there are unamended erasures.
func (h *history) noteErasing(v *Verdict, a *arrival, e *event.Event) {
	features := h.older.erasedMembers[a.Key]
	if h.older.unamended.TimesIn(e, a.Shape.Group.ByMask) != nil && h.keys[a.Key].near(anyCopy, a) != nil {
		features = a.Shape.Features()
	}
	if features == 0 {
		return
	}
	if v.Erasing == nil {
		v.Erasing = new([feature.MaxGroups]uint8)
	}
	v.Erasing[a.Shape.Group.Slot] = features
}
