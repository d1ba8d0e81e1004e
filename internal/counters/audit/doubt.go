package audit

import (
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A reliedOn is a carried copy for which a lifetime last_seen may have forgotten other events.
type reliedOn struct {
	record.Change
	feature *feature.Feature
}

func (c *contest) noteReliance(change *record.Change, e *event.Event) {
	for _, f := range change.Shape.Group.Features {
		if f.HasReliedOn(e) {
			c.relied = append(c.relied, reliedOn{*change, f})
		}
	}
}

// countMoved takes the copies of one id.
func (c *contest) countMoved(r *recount) {
	for _, one := range c.relied {
		f, group := one.feature, &r.groups[one.feature.Slot]
		if one.IsMovedBack(f, c.copies) && one.Time >= group.first[f.Bit] && one.Time < group.end[f.Bit] {
			at := placeOf(one.Key, f, one.Time-one.Time%f.Step)
			r.leaders.add(challenger{f, at, at.hash(), one.Time, one.ID | 1, partOf(at.key)})
		}
	}
	c.relied = c.relied[:0]
}

// raiseBound takes a copy that has been moved back. A last_seen that is in doubt stores its bound, so that is counted as an event.
func (l *leaders) raiseBound(c *challenger) {
	doubt, _ := l.doubts.take(c.part, c.leader)
	doubt.Note(c.id, c.value)
	if c.value = doubt.Bound(); c.value != 0 {
		l.raiseExtreme(c)
	}
}
