package feature

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A revision is a copy of an event with the same id and time, and a number above 0 in the schema's revision field.
// A Latest feature counts an event's highest revision, and any other feature its lowest.

// RevisionKind is how a feature file spells the type of the revision field.
const RevisionKind = "revision"

// RevisionField returns the field that numbers revisions, or nil. A schema has at most one.
func (s *Schema) RevisionField() *Field {
	if i := slices.IndexFunc(s.Fields, func(f Field) bool { return f.Revision }); i >= 0 {
		return &s.Fields[i]
	}
	return nil
}

// revisionMask has the RevisionField, if there is one.
func (s *Schema) revisionMask() event.FieldMask {
	field := s.RevisionField()
	if field == nil {
		return 0
	}
	number, _ := s.FieldNumber(field.Name)
	return 1 << number
}

// HasLatest reports whether some feature that is shown is Latest.
func (r *Rules) HasLatest() bool {
	return slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.Latest })
}

// RevisionAge returns the greatest age of a live revision of one type of event. Any event in the window of a Latest feature can be revised,
// unless the log may have lost it: a lifetime max or min would then take the revision for a new event.
func (s *Set) RevisionAge(eventType string, now int64) int64 {
	var revised, logged int64
	for _, f := range s.Features {
		if f.Latest {
			revised = max(revised, f.Window+f.Bucket)
		}
		if !f.AwaitsBackfill() {
			logged = max(logged, f.Window+f.Bucket)
		}
	}
	for _, f := range s.Features {
		if f.IsLifetime && f.TellsCopiesApart() && slices.Contains(f.Events, eventType) {
			revised = min(revised, logged, now-s.LogFrom, now-s.ExpiredBefore(f))
		}
	}
	return max(revised, s.IDMemory)
}

// RevisionOf returns an event's revision, which is 0 if it has none.
func (f *Group) RevisionOf(e *event.Event) int64 {
	if e.Integers&f.revision == 0 {
		return 0
	}
	return e.Integer(uint8(bits.TrailingZeros64(uint64(f.revision))))
}

// Withdrawn returns the Latest features from which a revision takes its event: those with a filter that one of its values fails.
// An absent field withdraws nothing, so revisions about different things needn't know of each other.
func (f *Group) Withdrawn(e *event.Event) (features uint8) {
	if f.Latest == 0 || e.Type >= MaxTypes || f.RevisionOf(e) == 0 {
		return 0
	}
	for _, t := range f.tests {
		if t.features&f.Latest != 0 && t.rejects(e) {
			features |= t.features
		}
	}
	return features & f.Latest & f.taking[e.Type]
}

// A Claim is what one copy of an event asks of one feature.
type Claim struct {
	Time, Revision int64
	Withdraws      bool       // it asks that the event not be counted
	Operand        event.Hash // as in a Fact, or zero if the feature takes none from it
}

// Claim returns the claim of a copy that the feature counts, or that withdraws from it.
func (f *Fact) Claim(on *Feature) Claim {
	claim := Claim{Time: f.Time, Revision: f.Revision, Withdraws: f.Withdraws>>on.Bit&1 != 0}
	if on.Of != "" && !claim.Withdraws {
		claim.Operand = f.Operands[on.Operand]
	}
	return claim
}

// Claimed has the features that count the copy, and those that it withdraws from.
func (f *Fact) Claimed() uint8 { return f.Counts | f.Withdraws }

// CompareClaims orders the copies of an event. The feature goes by the first.
func (f *Feature) CompareClaims(a, b *Claim) int {
	switch {
	case a.Time != b.Time:
		return cmp.Compare(a.Time, b.Time)
	case a.Revision != b.Revision && f.Latest:
		return cmp.Compare(b.Revision, a.Revision)
	case a.Revision != b.Revision:
		return cmp.Compare(a.Revision, b.Revision)
	case a.Withdraws && !b.Withdraws:
		return 1
	case b.Withdraws && !a.Withdraws:
		return -1
	case f.Kind.Input() == OfMembers:
		return a.Operand.Compare(b.Operand)
	}
	return cmp.Compare(int64(a.Operand.Hi), int64(b.Operand.Hi))
}

// SameValue reports whether two claims ask for the same, apart from their times.
func (c *Claim) SameValue(other *Claim) bool {
	return c.Withdraws == other.Withdraws && c.Operand == other.Operand
}

// TellsCopiesApart reports whether it matters to the feature which of two copies with the same time wins.
func (f *Feature) TellsCopiesApart() bool { return f.Of != "" || f.Latest }
