package feature

import (
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
)

// WithoutGaps returns the same version of definitions that aren't Backfilling, in which every feature is Whole.
// A gap moves back only as far as some feature now reads its event type, or its field on an event type.
// The rest remains, for features that are added later.
func (s *Set) WithoutGaps(now int64) *Set {
	next, additions := s.WithRestores(Restores{}), s.additionsByName()
	next.FieldsByType = nil
	fields, types := additions[:len(s.Fields)], additions[len(s.Fields):]
	missing := slices.Clone(types) // an event that is missing lacks every field
	for t := range types {
		types[t].At = min(types[t].At, s.readFrom(t, 0, now))
	}
	for i, field := range s.Fields {
		left := make([]int64, len(s.Types))
		for t, name := range s.Types {
			left[t] = min(max(fields[i].At, missing[t].At, s.FieldsByType[name][field.Name]), s.readFrom(t, 1<<i, now))
		}
		fields[i].At = slices.Min(append(left, fields[i].At))
		for t, name := range s.Types {
			if left[t] > max(fields[i].At, types[t].At) {
				next.FieldsByType.Raise(name, field.Name, left[t])
			}
		}
	}
	next.Additions = compact(additions)
	for _, f := range next.Features {
		f.WholeFrom = 0
	}
	return next
}

// readFrom returns the earliest start of a window that reads some fields of an event type, or the end of time.
func (s *Set) readFrom(eventType int, fields event.FieldMask, now int64) int64 {
	from := int64(math.MaxInt64)
	for f := range s.Parts() {
		if f.Takes(uint8(eventType)) && f.Needs&fields == fields {
			from = min(from, f.WindowStart(now))
		}
	}
	return from
}
