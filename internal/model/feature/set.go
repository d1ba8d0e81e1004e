package feature

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/routing"
)

// MaxTypes is the number of event types that definitions can name.
const MaxTypes = 64

// A Set is one version of the definitions. It is read-only once built.
type Set struct {
	Version uint32 `json:"version"`
	IDRule
	Schema

	Features []*Feature `json:"features"`
	Families []*Family  `json:"families"`

	Dropped   []*Feature `json:"dropped,omitempty"` // the Hidden features
	Additions []Addition `json:"additions,omitempty"`
	// FieldsByType has the gaps that Additions can't hold, as in Gaps.
	FieldsByType TimesByType `json:"fields_by_type,omitempty"`
	Restores
	// Backfilling says that shards have yet to stop taking events under earlier versions,
	// and to replay their logs for new families.
	Backfilling bool  `json:"backfilling,omitempty"`
	Progress    uint8 `json:"progress,omitempty"` // percent of that; it changes within a version

	// Respelled is the time before which events may have the first release's spellings of emails and networks, or zero.
	Respelled int64 `json:"respelled_ms"`
	// Refilling says that shards have yet to make up for the copies that releases before 0.3 left out.
	Refilling bool `json:"refilling"`

	Routing routing.Routing `json:"routing,omitzero"`

	Lineage
	// Fenced is a version before which calls are refused, although the families that needed that have been renewed.
	Fenced uint32 `json:"fenced,omitempty"`
	// RenewedFor names the shards' pleas that this version grants.
	RenewedFor []uint64 `json:"renewed_for,omitempty"`
	// RenewedIn is the latest version that granted any. Every accepted risk leads to one.
	RenewedIn uint32 `json:"renewed_in,omitempty"`

	bySlot [MaxFamilies]*Family
}

// New builds the first version of the definitions, grouping the features into families.
func New(fields []Field, features []*Feature, idMemory int64) (*Set, error) {
	s := &Set{Version: 1, IDRule: IDRule{cmp.Or(idMemory, leastIDMemory), idMemory != DefaultIDMemory}, Schema: Schema{Fields: fields}}
	for _, f := range features {
		if err := s.add(f); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// add puts a new feature in a family of this version that has room, or else in a new one.
func (s *Set) add(f *Feature) error {
	types := slices.Concat(f.Events, f.ReplyTo)
	if f.ResetOn != nil {
		types = append(types, f.ResetOn.Events...)
	}
	for _, name := range types {
		if !slices.Contains(s.Types, name) {
			s.Types = append(s.Types, name)
		}
	}
	home := slices.IndexFunc(s.Families, func(family *Family) bool {
		return family.Since == s.Version && slices.Equal(family.Features[0].By, f.By) && s.hasRoom(family, f)
	})
	if home < 0 {
		if !slices.Contains(s.bySlot[:], nil) {
			return fmt.Errorf("feature %s: the features need more than %d groups of keys", f.Name, MaxFamilies)
		}
		home = len(s.Families)
		s.addFamily()
	}
	f.Slot, f.Index = s.Families[home].Slot, len(s.Features)
	s.Features = append(s.Features, f)
	return s.link(f)
}

// addFamily needs a free slot.
func (s *Set) addFamily() *Family {
	family := &Family{Slot: uint8(slices.Index(s.bySlot[:], nil)), Since: s.Version}
	s.Families, s.bySlot[family.Slot] = append(s.Families, family), family
	return family
}

func (s *Set) hasRoom(family *Family, more ...*Feature) bool {
	operands := slices.Clone(family.Operands)
	for _, f := range more {
		field, _ := s.FieldNumber(f.Of)
		if operand := (Operand{field, f.Kind == Distinct}); f.Of != "" && !slices.Contains(operands, operand) {
			operands = append(operands, operand)
		}
	}
	return len(family.Features)+placesOf(more) <= FamilySize && len(operands) <= MaxOperands
}

// link resolves a feature's names and adds it to its family.
func (s *Set) link(f *Feature) (err error) {
	family := s.Family(f.Slot)
	if family == nil || !s.hasRoom(family, f) || len(f.By) == 0 || f.Bucket <= 0 || f.Kind >= KindCount ||
		f.ResetOn != nil && !f.Kind.CanBeReset() || f.Calendar != nil && (!f.Calendar.Period.Valid() || len(f.Calendar.Offsets) == 0) {
		return fmt.Errorf("feature %s is malformed", f.Name)
	}
	if len(s.Fields) > event.MaxFields || len(s.Types) > MaxTypes {
		return fmt.Errorf("there can be at most %d fields and %d event types", event.MaxFields, MaxTypes)
	}
	need := func(name string) uint8 {
		number, ok := s.FieldNumber(name)
		if !ok {
			err = fmt.Errorf("feature %s: field %q is not declared", f.Name, name)
		}
		f.Needs |= 1 << number
		return number
	}
	family.By = family.By[:0]
	for _, name := range f.By {
		family.By = append(family.By, need(name))
		family.ByMask |= 1 << need(name)
	}
	for i := range f.Where {
		f.Where[i].number = need(f.Where[i].Field)
	}
	if f.Of != "" {
		operand := Operand{need(f.Of), f.Kind == Distinct}
		if !slices.Contains(family.Operands, operand) {
			family.Operands = append(family.Operands, operand)
		}
		f.of, f.Operand = 1<<operand.Field, uint8(slices.Index(family.Operands, operand))
	}
	f.types = s.typeMask(f.Events)
	f.replies = f.types | s.typeMask(f.ReplyTo)
	f.IDMemory, f.restoring = s.idMemoryOf(f), len(s.Restoring) > 0
	f.refillUntil = s.refillMattersUntil(f)
	f.Step = f.step()
	family.join(f)
	if f.ResetOn == nil || err != nil {
		return err
	}
	f.Resets = f.newResets()
	return s.link(f.Resets)
}

// UnmarshalJSON restores a Set that encoding/json wrote.
func (s *Set) UnmarshalJSON(data []byte) error {
	type stored Set
	s.Respelled, s.Refilling = notYet, true // unless they are there
	if err := json.Unmarshal(data, (*stored)(s)); err != nil {
		return err
	}
	s.Refilling = s.Refilling && s.Respelled != 0 && s.HasDefaultIDMemory()
	if slices.Contains(s.Families, nil) || slices.Contains(s.Features, nil) || slices.Contains(s.Dropped, nil) || !s.Routing.Valid() {
		return fmt.Errorf("definitions version %d are malformed", s.Version)
	}
	for _, family := range s.Families {
		s.bySlot[family.Slot%MaxFamilies] = family
	}
	for i, f := range s.Features {
		f.Index = i
	}
	for _, f := range s.everyFeature() {
		if err := s.link(f); err != nil {
			return err
		}
	}
	return nil
}

// Family returns the family in a slot, or nil.
func (s *Set) Family(slot uint8) *Family { return s.bySlot[slot%MaxFamilies] }

// CountedOn returns the family that a row's event counts on in a slot, or nil if that family is gone.
func (s *Set) CountedOn(slot uint8, e *event.Event) *Family {
	if f := s.Family(slot); f != nil && e.Version >= f.Since && f.HasKey(e) {
		return f
	}
	return nil
}

// Needs returns the fields that the given families read.
func (s *Set) Needs(families event.FamilyMask) (fields event.FieldMask) {
	for m := families; m != 0; m &= m - 1 {
		if f := s.Family(m.First()); f != nil {
			fields |= f.Needs
		}
	}
	return fields
}

// FieldNames returns the declared fields' names, by number. A nil Set has none.
func (s *Set) FieldNames() (names []string) {
	if s == nil {
		return nil
	}
	for i := range s.Fields {
		names = append(names, s.Fields[i].Name)
	}
	return names
}

// Feature finds a feature by name, or returns nil.
func (s *Set) Feature(name string) *Feature {
	if i := slices.IndexFunc(s.Features, func(f *Feature) bool { return f.Name == name }); i >= 0 {
		return s.Features[i]
	}
	return nil
}
