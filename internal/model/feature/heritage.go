package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// Undone names the fields and event types of a run of abandoned versions, under which a shard may have stored events.
type Undone struct {
	From    uint32 `json:"from"`
	Through uint32 `json:"through"`
	Schema
}

// UndoneAfter returns the names of abandoned definitions, for those of their versions that follow another and their own last skip.
func (s *Set) UndoneAfter(version uint32) Undone {
	return Undone{max(version+1, s.LastReissue()), s.Version, s.Schema}
}

// IsIn reports whether a list has the same run.
func (u *Undone) IsIn(list []Undone) bool {
	return slices.ContainsFunc(list, func(other Undone) bool { return other.From == u.From && other.Through == u.Through })
}

// UndoneWith returns the place in a list of the run that has a version, or -1.
func UndoneWith(list []Undone, version uint32) int {
	for i := range list {
		if list[i].From <= version && version <= list[i].Through {
			return i
		}
	}
	return -1
}

// A Heritage reads stored events by some definitions. One of an abandoned version has each of its fields that those have declared again.
type Heritage struct {
	defs    *Set
	undone  []Undone
	numbers []event.Renumbering // for each of those
}

// Heritage takes the names that one shard has kept.
func (s *Set) Heritage(undone []Undone) *Heritage {
	h := &Heritage{defs: s, undone: undone}
	for i := range undone {
		h.numbers = append(h.numbers, s.RenumberingFrom(&undone[i].Schema))
	}
	return h
}

// Inherit is that of the Lineage, for an event whose names aren't known. Any other takes the last version that wasn't abandoned,
// so that it isn't renumbered twice.
func (h *Heritage) Inherit(e *event.Event) bool {
	skip := h.defs.Skipped(e.Version)
	if skip == nil {
		return true
	}
	if numbers := h.numbersOf(e.Version); numbers != nil {
		e.Version = skip.After
		return numbers.Apply(e)
	}
	return h.defs.Inherit(e)
}

// Declared counts the names of the abandoned versions that the definitions have. It rises when stored events get some back.
func (h *Heritage) Declared() (names int) {
	for i := 0; h != nil && i < len(h.numbers); i++ {
		for _, place := range slices.Concat(h.numbers[i].Fields, h.numbers[i].Types) {
			if place >= 0 {
				names++
			}
		}
	}
	return names
}

// numbersOf returns nil if the names of an abandoned version aren't known.
func (h *Heritage) numbersOf(version uint32) *event.Renumbering {
	if i := UndoneWith(h.undone, version); i >= 0 {
		return &h.numbers[i]
	}
	return nil
}

// Prune is that of the definitions' Retention, for an event as it was stored. That keeps its numbers, and all that isn't declared.
func (h *Heritage) Prune(r Retention, e *event.Event, age int64) (kept bool) {
	if h.defs.Skipped(e.Version) == nil {
		return r.Prune(e, age)
	}
	read := *e
	if !h.Inherit(&read) {
		return true
	}
	had := read.Present()
	if !r.Prune(&read, age) {
		return false
	}
	gone := had &^ read.Present()
	if numbers := h.numbersOf(e.Version); numbers != nil {
		gone = numbers.Sources(gone)
	}
	e.Drop(gone)
	return true
}

// ForTombstones describes the fields of stored events. A nil Heritage has none.
func (h *Heritage) ForTombstones() event.Declared {
	if h == nil {
		return event.Declared{}
	}
	declared := h.defs.ForTombstones()
	for _, skip := range h.defs.Skips {
		for _, u := range h.undone {
			if from, through := max(u.From, skip.After+1), min(u.Through, skip.Before-1); from <= through {
				fields := (&Set{Rules: Rules{Schema: u.Schema}}).ForTombstones()
				declared.Abandoned = append(declared.Abandoned, event.Abandoned{From: from, Through: through, Names: fields.Names, Derived: fields.Derived})
			}
		}
	}
	fewestFirst := func(a, b Skip) int { return a.Fields - b.Fields }
	for _, run := range slices.SortedFunc(slices.Values(slices.Concat(h.defs.Forks, h.defs.Skips)), fewestFirst) {
		declared.Abandoned = append(declared.Abandoned, event.Abandoned{From: run.After + 1, Through: run.Before - 1, Shared: ^(^event.FieldMask(0) << run.Fields)})
	}
	return declared
}

// Definitions returns those that it reads by.
func (h *Heritage) Definitions() *Set { return h.defs }
