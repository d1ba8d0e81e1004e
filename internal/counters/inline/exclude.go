package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// exclude takes the scored event out of the values of the features that have exclude_current.
func (rs *residents) exclude(values *record.Values, t *touch, verdict *ids.Verdict) {
	if verdict == nil || verdict.Unseen == nil {
		if t.stored {
			rs.readWithout(values, t, &t.Change)
		}
		return
	}
	for i := range verdict.Counted {
		if c := &verdict.Counted[i]; c.Key == t.Key {
			rs.readWithout(values, t, c)
		}
	}
}

// memberOf takes the touch's own change, or one of its verdict's.
func (rs *residents) memberOf(t *touch, c *record.Change, bit uint8) event.Hash {
	if c == &t.Change {
		return t.memberIn(bit).key
	}
	return rs.Rules.Member(c, bit)
}

// viewMember returns the record of a change's member, as far as the touch reads it.
func (rs *residents) viewMember(t *touch, c *record.Change, bit uint8) []byte {
	s := rs.table.find(rs.memberOf(t, c, bit))
	if t.clip != nil {
		return rs.clipped(s, t.Shape.Members[bit], t.clip, &rs.member)
	}
	return rs.view(s, t.command.AsOf, &rs.member)
}

// readWithout reads the features again in whose windows a copy is counted, as if it were taken back.
func (rs *residents) readWithout(values *record.Values, t *touch, c *record.Change) {
	asOf, shape := t.command.AsOf, t.Shape
	var undo record.Edit
	undo.Set(c)
	undo.Undo, undo.Features = true, c.Features&shape.Excluding&t.concernedBy(c.Time)&^shape.Before(c.Time, asOf)
	if c == &t.Change { // the values are those of the record alone
		undo.Features &^= shape.Beating(values, &undo)
	}
	var without record.Values
	for m := undo.Features & shape.Distinct; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		rs.editor.Read(&without, rs.viewMember(t, c, bit), shape.Members[bit], asOf, new(record.Edit))
		if without.Numbers[bit] > 1 { // another event has the member too
			undo.Features &^= 1 << bit
		}
	}
	if undo.Features == 0 {
		return
	}
	s := rs.table.find(t.Key)
	current := s.record()
	if t.clip != nil {
		t.clip.Around = c.Time
		current = rs.clipped(s, shape, t.clip, &rs.member)
	} else if p := rs.table.paged(s); p != nil {
		rs.member = rs.editor.SummaryAround(rs.member[:0], p, asOf, c.Time)
		current = rs.member
	}
	rs.editor.Read(&without, current, shape, asOf, &undo)
	values.Take(&without, undo.Features)
}
