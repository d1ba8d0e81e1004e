package feature

import (
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// A log is kept for Rules.Retention, which is about twice the longest window: an event that has left a window still hides its later
// copies there. With "retention: lean", the log is pruned of what no feature needs for that:
//
//   - An event goes once every feature that takes its type is done with it.
//   - Its identifiers go once it has left those features' windows, except those that some feature still reads.
//
// What remains is an ordinary event with fewer fields, so every reader of the log carries it as it is.
// The present features count exactly as before. One that is added may find a gap (pruned.go).

// LeanRetention is how a feature file spells a lean log, and FullRetention the default.
const (
	LeanRetention = "lean"
	FullRetention = "full"
)

// A LogRule is the part of the definitions that only a lean log or a lifetime feature needs.
type LogRule struct {
	Lean bool `json:"lean,omitempty"`
	// FoundedAt is when a cluster that began lean was founded, or zero. Its logs had nothing to prune until an age after that.
	FoundedAt int64 `json:"founded_at_ms,omitempty"`
	// BeganAt is when any cluster was founded, or zero if release 0.5 or an earlier one founded it.
	BeganAt int64 `json:"began_at_ms,omitempty"`
	// GapsFlagLifetimes is true from cluster version 4 on. Before that, such a gap only makes the feature's Since later (legacy.go).
	GapsFlagLifetimes bool `json:"gaps_flag_lifetimes,omitempty"`
	// LeanerAt is when the log last began to keep less of something. Segments that were pruned before then are pruned again.
	LeanerAt int64 `json:"leaner_at_ms,omitempty"`
	// FormerAges are the least that the log was pruned at, under the definitions before a backfill that has yet to end.
	FormerAges Ages `json:"former_ages_ms,omitempty"`
}

func (r *LogRule) spellRetention() string {
	if r.Lean {
		return LeanRetention
	}
	return FullRetention
}

// A Retention says at what age a log loses each type of event, and each of its identifiers.
type Retention struct {
	schema *Schema
	byType []typeRetention // nil unless the log is lean
	log    int64           // the age at which everything expires anyway
}

type typeRetention struct {
	event  int64
	fields []int64 // by number; none is greater than event
}

// RetentionOf returns that of some definitions. It goes by hidden features too, since those are counted and audited.
func RetentionOf(defs *Set) Retention { return retentionFor(defs, defs.everyFeature()) }

func retentionFor(defs *Set, features []*Feature) Retention {
	r := Retention{schema: &defs.Schema, log: defs.Retention()}
	if !defs.Lean {
		return r
	}
	parts := slices.Collect((&Rules{Features: features}).Parts())
	for eventType := range defs.Types {
		takers := slices.DeleteFunc(slices.Clone(parts), func(f *Feature) bool { return !f.Takes(uint8(eventType)) })
		r.byType = append(r.byType, newTypeRetention(defs, takers))
	}
	return r
}

func newTypeRetention(defs *Set, takers []*Feature) typeRetention {
	// An event is whole for the longest window and the shortest id memory. Even one that nothing counts outlasts its retries.
	kept := typeRetention{event: 2 * defs.IDMemory}
	for _, f := range takers {
		kept.event = max(kept.event, f.Window+f.Bucket+defs.IDMemory)
	}
	kept.fields = slices.Repeat([]int64{kept.event}, len(defs.Fields))
	for _, f := range takers {
		kept.event = max(kept.event, min(f.retention(), defs.Retention()))
	}
	identifiers := defs.Identifiers()
	for field := range uint8(len(kept.fields)) {
		if !identifiers.Has(field) { // these take little room, and later features may sum or filter them
			kept.fields[field] = kept.event
		}
		for _, f := range takers {
			if f.Needs.Has(field) {
				kept.fields[field] = max(kept.fields[field], min(f.retention(), defs.Retention()))
			}
		}
	}
	return kept
}

// EventAge returns the age after which events of a type are pruned, or false if they stay as long as the log.
func (r Retention) EventAge(eventType uint8) (age int64, pruned bool) {
	if int(eventType) >= len(r.byType) {
		return 0, false
	}
	age = r.byType[eventType].event
	return age, age < r.log
}

// Prune points e at what the log keeps of it at some age, or reports false if that is nothing.
func (r Retention) Prune(e *event.Event, age int64) (kept bool) {
	if int(e.Type) >= len(r.byType) {
		return true
	}
	outlived := func(limit int64) bool { return limit < min(age, r.log) }
	of := &r.byType[e.Type]
	if outlived(of.event) {
		return false
	}
	var gone event.FieldMask
	for field, limit := range of.fields {
		if outlived(limit) {
			gone |= 1 << field
		}
	}
	e.Drop(gone)
	return true
}

// Ages returns those after which the log is pruned of something that it would otherwise keep.
func (r Retention) Ages() (ages Ages) {
	for eventType, of := range r.byType {
		name := r.schema.Types[eventType]
		if age, pruned := r.EventAge(uint8(eventType)); pruned {
			ages.lower(missing.PrunedName(name, ""), age)
		}
		for field, age := range of.fields {
			if age < of.event {
				ages.lower(missing.PrunedName(name, r.schema.Fields[field].Name), age)
			}
		}
	}
	return ages
}

// Outlasts returns the least age at which r keeps something that another lean Retention doesn't.
// One's definitions must follow from the other's, so that they number their names alike.
func (r Retention) Outlasts(other Retention) (age int64, outlasts bool) {
	age = math.MaxInt64
	for eventType := range min(len(r.schema.Types), len(other.byType)) {
		own, theirs := r.of(eventType), other.of(eventType)
		if own.event > theirs.event {
			age = min(age, theirs.event)
		}
		for field := range min(len(own.fields), len(theirs.fields)) {
			if own.fields[field] > theirs.fields[field] {
				age = min(age, theirs.fields[field])
			}
		}
	}
	return age, age != math.MaxInt64
}

// exceeds is Outlasts without the age.
func (r Retention) exceeds(other Retention) bool {
	_, outlasts := r.Outlasts(other)
	return outlasts
}

func (r Retention) of(eventType int) typeRetention {
	if r.byType == nil {
		return typeRetention{r.log, slices.Repeat([]int64{r.log}, len(r.schema.Fields))}
	}
	return r.byType[eventType]
}
