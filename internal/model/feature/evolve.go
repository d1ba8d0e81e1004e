package feature

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/event"
)

// Evolve returns the definitions that follow s and have the fields and features of wanted. They are Backfilling.
//
// Whatever is stored keeps its meaning: fields and event types keep their numbers and are never removed, features that count
// as before keep their counts, and the others get new families.
func (s *Set) Evolve(wanted *Set) (*Set, error) {
	if err := s.keepsIDMemory(&wanted.IDRule); err != nil {
		return nil, err
	}
	next := s.successor()
	next.Backfilling, next.Progress = true, 0
	if err := next.declare(wanted); err != nil {
		return nil, err
	}
	kept := next.dropAllBut(wanted)
	for _, f := range wanted.clone().Features {
		if i := slices.IndexFunc(kept, f.same); i >= 0 {
			kept[i].ReplyTo = f.ReplyTo
			next.Features = append(next.Features, kept[i])
			continue
		}
		f.WholeFrom = notYet
		if err := next.add(f); err != nil {
			return nil, fmt.Errorf("%w, counting those that this change frees: drop features first, and add the new ones afterwards", err)
		}
	}
	next.regroup()
	// This comes last, so that a slot never means two families in versions that are in use together.
	next.dropFamilies(func(f *Family) bool { return !f.Replaced && !next.needs(f) })
	return next.clone(), nil
}

// Matches reports whether evolving s into wanted would change nothing.
func (s *Set) Matches(wanted *Set) bool {
	return s.keepsIDMemory(&wanted.IDRule) == nil && len(Compare(s, wanted).Diff()) == 0
}

// clone returns a deep copy, linked afresh.
func (s *Set) clone() *Set {
	copied := new(Set)
	encoded, _ := json.Marshal(s)       // it holds only strings, numbers and lists of them
	_ = json.Unmarshal(encoded, copied) // and was linked once already
	return copied
}

func (s *Set) successor() *Set {
	next := s.clone()
	next.Version, next.RenewedFor = s.Version+1, nil
	return next
}

// declare adds the fields and event types that are new in wanted.
func (s *Set) declare(wanted *Set) error {
	addition := Addition{Version: s.Version, FirstField: len(s.Fields), FirstType: len(s.Types), At: notYet}
	for _, field := range wanted.Fields {
		if number, known := s.FieldNumber(field.Name); !known {
			s.Fields, addition.Derives = append(s.Fields, field), addition.Derives || field.Type == Network
		} else if s.Fields[number] != field {
			return fmt.Errorf("field %s can't change from %s to %s, because stored events hold it as it was: declare a field with a new name",
				field.Name, s.Fields[number].Kind(), field.Kind())
		}
	}
	for _, name := range wanted.Types {
		if !slices.Contains(s.Types, name) {
			s.Types = append(s.Types, name)
		}
	}
	if len(s.Fields) > event.MaxFields || len(s.Types) > MaxTypes {
		return errTooManyNames
	}
	if len(s.Fields) > addition.FirstField || len(s.Types) > addition.FirstType {
		s.Additions = append(s.Additions, addition)
	}
	return nil
}

var errTooManyNames = errors.New("a cluster can have at most 64 fields and 64 event types, counting those of its earlier feature files")

// dropAllBut empties Features. It returns those that wanted has too, and hides the rest.
func (s *Set) dropAllBut(wanted *Set) (kept []*Feature) {
	for _, f := range s.Features {
		if slices.ContainsFunc(wanted.Features, f.same) {
			kept = append(kept, f)
		} else {
			f.Hidden, f.ReplyTo, s.Dropped = true, nil, append(s.Dropped, f)
		}
	}
	s.Features = nil
	return kept
}

// same reports whether two features have one name and count the same.
func (f *Feature) same(other *Feature) bool {
	return f.Name == other.Name && f.countingRule() == other.countingRule()
}

// everyFeature returns the features, hidden ones too, in the order in which they joined their families.
func (s *Set) everyFeature() []*Feature {
	return slices.SortedStableFunc(slices.Values(slices.Concat(s.Features, s.Dropped)), func(a, b *Feature) int {
		return cmp.Compare(a.Bit, b.Bit)
	})
}
