package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// RenumberingFrom matches another schema's event types and fields by name. A field must be of the same kind too.
func (s *Schema) RenumberingFrom(other *Schema) event.Renumbering {
	return event.Renumbering{Types: placesIn(s.Types, other.Types), Fields: placesIn(s.Fields, other.Fields)}
}

func placesIn[T comparable](list, items []T) (places []int) {
	for _, item := range items {
		places = append(places, slices.Index(list, item))
	}
	return places
}

// A Translation makes rows of another history fit a set. The two may have given the same versions and numbers to different things.
type Translation struct {
	numbers event.Renumbering
	shared  event.FamilyMask
	version uint32
}

// TranslationFrom takes the last definitions of that history.
func (s *Set) TranslationFrom(other *Set) *Translation {
	t := &Translation{numbers: s.RenumberingFrom(&other.Schema), version: s.Version}
	sharedFields := sharedStart(s.Fields, other.Fields)
	for _, f := range s.Families {
		if theirs := other.Family(f.Slot); theirs != nil && theirs.Since == f.Since && theirs.Needs == f.Needs && f.Needs>>sharedFields == 0 {
			t.shared |= 1 << f.Slot
		}
	}
	return t
}

// Apply drops the fields and families that the set lacks. It reports false if that lacks the event's type.
func (t *Translation) Apply(row *event.Row) bool {
	row.Families, row.Event.Version = row.Families&t.shared, min(row.Event.Version, t.version)
	return t.numbers.Apply(&row.Event)
}
