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
	for i := range h.undone {
		if h.undone[i].From <= e.Version && e.Version <= h.undone[i].Through {
			e.Version = skip.After
			return h.numbers[i].Apply(e)
		}
	}
	return h.defs.Inherit(e)
}
