package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
)

// noEdit has a record read as it is.
var noEdit record.Edit

// unseenIn returns the features that count a scored event, and whose windows don't hold it.
func (t *touch) unseenIn(verdict *ids.Verdict) uint8 {
	features := t.Features &^ t.Shape.Excluding
	switch {
	case !t.stored:
		return features
	case verdict != nil && verdict.Unseen != nil:
		return features & verdict.Unseen[t.Shape.Group.Slot]
	}
	return features & t.Shape.Before(t.Time, t.command.AsOf)
}

// includeUnseen adds the scored event to the values that lack it. Each takes the earliest copy that its feature counts.
func (rs *residents) includeUnseen(values *record.Values, t *touch, verdict *ids.Verdict, current []byte, unseen uint8) {
	unseen &^= t.clearedByItself(verdict, unseen)
	for i := 0; verdict != nil && t.stored && i < len(verdict.Counted); i++ {
		if c := &verdict.Counted[i]; c.Key == t.Key && c.Features&unseen != 0 {
			rs.readWith(values, t, current, c, c.Features)
			unseen &^= c.Features
		}
	}
	rs.readWith(values, t, current, &t.Change, unseen)
}

// readWith reads some features again, as if their windows also held a copy.
func (rs *residents) readWith(values *record.Values, t *touch, current []byte, c *record.Change, features uint8) {
	asOf, shape := t.command.AsOf, t.Shape
	features &= t.concernedBy(c.Time)
	for m := features & shape.Distinct; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		if shape.Members[bit].LastBuckets(rs.viewMember(t, c, bit), asOf)[bit] != 0 { // another event has the member too
			features &^= 1 << bit
		}
	}
	if features == 0 {
		return
	}
	var with record.Values
	rs.change.Set(c)
	rs.change.Features = features
	rs.editor.Read(&with, current, shape, asOf, &rs.change)
	values.Take(&with, features)
}
