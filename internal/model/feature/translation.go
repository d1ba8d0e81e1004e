package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// RenumberingFrom matches another schema's event types and fields by name. A field must be of the same kind too.
func (s *Schema) RenumberingFrom(other *Schema) event.Renumbering {
	return event.Renumbering{Types: placesIn(s.Types, other.Types), Fields: placesIn(s.Fields, other.Fields)}
}

// Lacking returns the fields and event types of another schema that this one could still declare, or nil if there are none.
func (s *Schema) Lacking(other *Schema) *Schema {
	var more Schema
	for _, field := range other.Fields {
		if _, known := s.FieldNumber(field.Name); !known && s.canDeclare(field, other) {
			more.Fields = append(more.Fields, field)
		}
	}
	if room := event.MaxFields - len(s.Fields); len(more.Fields) > room { // derived fields are left out first, since they need their sources
		sent := slices.DeleteFunc(slices.Clone(more.Fields), func(field Field) bool { return field.IsDerived() })
		derived := slices.DeleteFunc(more.Fields, func(field Field) bool { return !field.IsDerived() })
		more.Fields = append(sent, derived...)[:room]
	}
	for _, name := range other.Types {
		if !slices.Contains(s.Types, name) && len(s.Types)+len(more.Types) < MaxTypes {
			more.Types = append(more.Types, name)
		}
	}
	if len(more.Fields)+len(more.Types) == 0 {
		return nil
	}
	return &more
}

// canDeclare reports that a field of another schema would mean the same in s. It can't be a second revision field,
// or derive from a field that is of another kind here.
func (s *Schema) canDeclare(field Field, other *Schema) bool {
	if field.Revision {
		return s.RevisionField() == nil
	}
	number, known := s.FieldNumber(field.From)
	return !known || slices.Contains(other.Fields, s.Fields[number])
}

// Declaring returns the definitions that follow s, with the same features and some more names.
func (s *Set) Declaring(more *Schema) (*Set, error) {
	next := s.Fencing()
	if err := next.draft().declare(more); err != nil {
		return nil, err
	}
	return next.clone(), nil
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
	shared  event.GroupMask
	version uint32
}

// TranslationFrom takes the last definitions of that history.
func (s *Set) TranslationFrom(other *Set) *Translation {
	t := &Translation{numbers: s.RenumberingFrom(&other.Schema), version: s.Version}
	sharedFields := sharedStart(s.Fields, other.Fields)
	for _, f := range s.Groups {
		if theirs := other.Group(f.Slot); theirs != nil && theirs.Since == f.Since && theirs.Needs == f.Needs && f.Needs>>sharedFields == 0 {
			t.shared |= 1 << f.Slot
		}
	}
	return t
}

// TranslationOfUndone is TranslationFrom for the rows that the other history has under names which it had itself abandoned.
func (s *Set) TranslationOfUndone(other *Set, undone *Undone) *Translation {
	t := s.TranslationFrom(other)
	t.numbers = s.RenumberingFrom(&undone.Schema)
	return t
}

// Apply drops the fields and groups that the set lacks. It reports false if that lacks the event's type.
func (t *Translation) Apply(row *event.Row) bool {
	row.Groups, row.Event.Version = row.Groups&t.shared, min(row.Event.Version, t.version)
	return t.numbers.Apply(&row.Event)
}
