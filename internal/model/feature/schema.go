package feature

import (
	"slices"

	"example.com/velocity/internal/model/missing"
)

// A Schema is the declared fields and event types. Stored events name them by their places in these lists.
type Schema struct {
	Fields []Field  `json:"fields"`
	Types  []string `json:"types"`
}

// FieldNumber finds a declared field.
func (s *Schema) FieldNumber(name string) (uint8, bool) {
	for i := range s.Fields {
		if s.Fields[i].Name == name {
			return uint8(i), true
		}
	}
	return 0, false
}

// TypeNumber finds an event type.
func (s *Schema) TypeNumber(name string) (uint8, bool) {
	i := slices.Index(s.Types, name)
	return uint8(max(i, 0)), i >= 0
}

func (s *Schema) typeMask(names []string) (mask uint64) {
	for _, name := range names {
		if number, ok := s.TypeNumber(name); ok {
			mask |= 1 << number
		}
	}
	return mask
}

// Extends reports whether the fields and event types of other have the same numbers in s.
func (s *Schema) Extends(other *Schema) bool {
	return sharedStart(s.Fields, other.Fields) == len(other.Fields) && sharedStart(s.Types, other.Types) == len(other.Types)
}

// GapsOfAll gives every field and event type the same time.
func (s *Schema) GapsOfAll(at int64) missing.Gaps {
	gaps := missing.Gaps{Fields: missing.Times{}, Types: missing.Times{}}
	for _, field := range s.Fields {
		gaps.Fields[field.Name] = at
	}
	for _, name := range s.Types {
		gaps.Types[name] = at
	}
	return gaps
}
