package feature

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// Evolve returns the definitions that follow s and have the fields and features of wanted. They are Backfilling.
//
// Whatever is stored keeps its meaning: fields and event types keep their numbers and are never removed, features that count
// as before keep their counts, and the others get new groups.
func (s *Set) Evolve(wanted *Set) (*Set, error) {
	return s.evolve(wanted, draft.takeIDRule, draft.regroup)
}

func (s *Set) evolve(wanted *Set, takeIDRule func(draft, *Set) error, regroup func(draft)) (*Set, error) {
	next := s.Fencing()
	if err := takeIDRule(next.draft(), wanted); err != nil {
		return nil, err
	}
	next.Lean = wanted.Lean
	if err := next.draft().declare(&wanted.Schema); err != nil {
		return nil, err
	}
	kept := next.draft().dropAllBut(&wanted.Rules)
	var added []*Feature
	for _, f := range wanted.clone().Features {
		if i := slices.IndexFunc(kept, f.same); i >= 0 {
			kept[i].ReplyTo, kept[i].PlaceBy, kept[i].Notes = f.ReplyTo, f.PlaceBy, f.Notes
			next.Features = append(next.Features, kept[i])
			continue
		}
		f.WholeFrom = notYet
		next.Features, added = append(next.Features, f), append(added, f)
	}
	if err := next.draft().addToNewGroups(added); err != nil {
		return nil, fmt.Errorf("%w, counting those that this change frees: drop features first, and add the new ones afterwards", err)
	}
	regroup(next.draft())
	// This comes last, so that a slot never means two groups in versions that are in use together.
	next.draft().dropGroups(func(f *Group) bool { return !f.Replaced && !next.draft().needs(f) })
	next.draft().noteLongerIDMemory(s)
	next.draft().noteFormerAges(s)
	return next.clone(), nil
}

// Matches reports whether evolving s into wanted would change nothing.
func (s *Set) Matches(wanted *Set) bool {
	return len(Compare(s, wanted).Diff()) == 0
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
	next.Version, next.RenewedFor, next.Resumes = s.Version+1, nil, 0
	return next
}

// declare adds the fields and event types that are new in wanted.
func (d draft) declare(wanted *Schema) error {
	addition := missing.Addition{Version: d.Version, FirstField: len(d.Fields), FirstType: len(d.Types), At: notYet}
	for _, field := range wanted.Fields {
		if first := d.RevisionField(); field.Revision && first != nil && first.Name != field.Name {
			return fmt.Errorf("field %s can't have type revision, because stored events number their revisions in the field %s: use that one",
				field.Name, first.Name)
		}
		if number, known := d.FieldNumber(field.Name); !known {
			d.Fields, addition.Derives = append(d.Fields, field), addition.Derives || field.IsDerived()
		} else if d.Fields[number] != field {
			return fmt.Errorf("field %s can't change from %s to %s, because stored events hold it as it was: declare a field with a new name",
				field.Name, d.Fields[number].Kind(), field.Kind())
		}
	}
	for _, name := range wanted.Types {
		if !slices.Contains(d.Types, name) {
			d.Types = append(d.Types, name)
		}
	}
	if len(d.Fields) > event.MaxFields || len(d.Types) > MaxTypes {
		return errTooManyNames
	}
	if len(d.Fields) > addition.FirstField || len(d.Types) > addition.FirstType {
		d.Missing = d.Declared(addition, d.Types[addition.FirstType:])
	}
	return nil
}

var errTooManyNames = errors.New("a cluster can have at most 64 fields and 64 event types, counting those of its earlier feature files")

// dropAllBut empties Features. It returns those that wanted has too, and hides the rest.
func (d draft) dropAllBut(wanted *Rules) (kept []*Feature) {
	for _, f := range d.Features {
		if slices.ContainsFunc(wanted.Features, f.same) {
			kept = append(kept, f)
		} else {
			f.Hidden, f.ReplyTo, f.Notes, d.Dropped = true, nil, Notes{}, append(d.Dropped, f)
		}
	}
	d.Features = nil
	return kept
}

// same reports whether two features have one name and count the same.
func (f *Feature) same(other *Feature) bool {
	if f.Name != other.Name {
		return false
	}
	_, otherOffsets := f.Calendar.differsFrom(other.Calendar)
	return f.countingRule() == other.countingRule() && !otherOffsets
}

// everyFeature returns the features, hidden ones too, in the order in which they joined their groups.
func (r *Rules) everyFeature() []*Feature {
	return slices.SortedStableFunc(slices.Values(slices.Concat(r.Features, r.Dropped)), func(a, b *Feature) int {
		return cmp.Compare(a.Bit, b.Bit)
	})
}

// Fencing returns the definitions that follow s and count the same. They are Backfilling, so shards come to refuse calls under s.
func (s *Set) Fencing() *Set {
	next := s.successor()
	next.Backfilling, next.Progress = true, 0
	return next
}
