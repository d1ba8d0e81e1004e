package ids

import (
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Names list only the copies that decided when they were written. If an erasure takes one of those, another takes its place,
// and only the amendment lists that. Until then a verdict says for which features it may have the wrong copy.

// SetUnamended takes the erasures that Older has yet to be made again for, or nil.
func (x *Index) SetUnamended(erasures *event.Erasures) {
	if erasures != x.unamended {
		x.unamended = erasures
		x.Renew()
	}
}

// noteErasedMembers takes an older copy, whose changes are in the scratch space.
func (o *olderCopies) noteErasedMembers(x *Index, e *event.Event) {
	for i := range x.scratch.changes {
		c := &x.scratch.changes[i]
		for m := c.Shape.OfMembers(); m != 0; m &= m - 1 {
			group := c.Shape.Group
			if field := group.Operands[group.Features[bits.TrailingZeros8(m)].Operand].Field; x.unamended.TimesIn(e, 1<<field) != nil {
				if o.erasedMembers == nil {
					o.erasedMembers = map[event.Hash]uint8{}
				}
				o.erasedMembers[c.Key] |= m & -m
			}
		}
	}
}

// noteErasing is for a copy of an id that has names, while there are unamended erasures.
func (h *history) noteErasing(x *Index, v *Verdict, a *arrival, e *event.Event) {
	features := h.older.erasedMembers[a.Key]
	if x.unamended.TimesIn(e, a.Shape.Group.ByMask) != nil && h.keys[a.Key].near(anyCopy, a) != nil {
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
