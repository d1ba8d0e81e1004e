// Package missing records what a cluster's log is known to lack, and works out which features that holds back.
//
// A log lacks events or fields for several reasons: a field was declared late, a restore was cut short, events had expired before
// a longer feature was added, or a lean log has been pruned. The goal is that no value is called exact while its window reaches
// into such a gap, also for a feature that is added years later.
//
// The same facts have two forms:
//
//	Gaps   by name. They travel between clusters, in exports and backups, and can be added together.
//	Table  by number, as one cluster stores them with its feature definitions.
//
// # Invariants
//
//  1. Every gap runs from the beginning of time to an end. So a gap is one number, and adding gaps takes the later end.
//  2. Closing a gap vouches only for what some feature reads at that moment. The rest remains, for later features (closing.go).
//  3. A loss that was accepted stays on record in a [Waiver], and holds back every feature that it doesn't name.
//  4. A Table never changes. Its methods return another, which may share parts with it.
//
// This package knows a feature only as a [Reader] of some event types and fields. Package feature turns the ends that it gets
// from here into each feature's WholeFrom. Times are Unix milliseconds.
package missing

import (
	"maps"
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
)

// NotYet stands for a time that is known only once a backfill has ended.
const NotYet = math.MaxInt64

// DerivedSlack is two minutes. It covers events that were stamped in the future by a coordinator which didn't derive a field yet.
const DerivedSlack int64 = 2 * 60 * 1000

// A Table is what one cluster's log lacks. It is stored within the definitions, in this order of fields.
type Table struct {
	// Additions have the gaps of whole fields and event types.
	Additions []Addition `json:"additions,omitempty"`
	// FieldsByType has the gaps of fields that remain for some event types, after they were closed for others.
	FieldsByType TimesByType `json:"fields_by_type,omitempty"`
	// Expired has the times before which copies may have expired (expired.go), or been pruned (pruned.go).
	Expired Times `json:"expired,omitempty"`
	// FormerIDMemory is the longest for which the logs were kept, while a longer one is being backfilled.
	FormerIDMemory int64 `json:"former_id_memory_ms,omitempty"`
	// LogFrom is the latest time from which a backfill has found the logs whole. Closing a gap leaves it, for later features.
	LogFrom int64 `json:"log_from_ms,omitempty"`
	// Completed says that an import was the last to close gaps. Those that remain then say all that retired logs lacked.
	Completed bool `json:"completed,omitempty"`
	// Waived has the gaps whose loss was accepted.
	Waived *Waiver `json:"waived,omitempty"`
	Restores
}

// An Addition is fields and event types that earlier events lack: those from two numbers on, up to the next Addition's.
// A change that declares some makes one, and so does an import that leaves a gap.
type Addition struct {
	Version    uint32 `json:"version"`
	FirstField int    `json:"first_field"`
	FirstType  int    `json:"first_type"`
	Derives    bool   `json:"derives,omitempty"` // one of the fields is derived
	At         int64  `json:"at_ms"`             // events from this time on have them
}

// Names are a cluster's declared fields and event types, by number.
type Names struct{ Fields, Types []string }

// A Reader is a feature, as far as gaps concern it.
type Reader struct {
	// Rule names the feature, and changes with what it counts.
	Rule string
	// Events are the event types that it takes, and Types has a bit for the number of each.
	Events []string
	Types  uint64
	// Fields are those that it reads of them.
	Fields event.FieldMask
	// IDMemory is how far apart two copies of an id may be and still be one event.
	IDMemory int64
	// Resets reads the events that clear the feature, if any do.
	Resets *Reader
}

func (r *Reader) takes(eventType int) bool { return r.Types>>eventType&1 != 0 }

// byName returns Additions that mean the same as the table's, with one for each field, and then one for each event type.
func (t Table) byName(n Names) []Addition {
	each := make([]Addition, len(n.Fields)+len(n.Types))
	fields, types := each[:len(n.Fields)], each[len(n.Fields):]
	for _, a := range append([]Addition{{}}, t.Additions...) {
		for i := a.FirstField; i < len(fields); i++ {
			fields[i] = Addition{a.Version, i, 0, a.Derives, a.At}
		}
		for i := a.FirstType; i < len(types); i++ {
			types[i] = Addition{a.Version, len(fields), i, a.Derives, a.At}
		}
	}
	return each
}

// compact undoes byName, as far as the times allow.
func compact(additions []Addition) []Addition {
	return slices.CompactFunc(additions, func(a, b Addition) bool { return a.Version == b.Version && a.At == b.At })
}

// Declared returns the table with an Addition of new names, whose time is NotYet. types are the event types among them.
func (t Table) Declared(a Addition, types []string) Table {
	t.Additions, t.Expired = append(slices.Clip(t.Additions), a), maps.Clone(t.Expired)
	for _, name := range types {
		t.Expired.Raise(name, noneExpired)
	}
	return t
}

// Dated returns the table once every event that is stored from now on has the new names.
func (t Table) Dated(now int64) Table {
	t.Additions = slices.Clone(t.Additions)
	for i := range t.Additions {
		if a := &t.Additions[i]; a.At == NotYet && a.Derives {
			a.At = now + DerivedSlack
		} else if a.At == NotYet {
			a.At = now
		}
	}
	return t
}

// DerivesAfter reports whether a later version of the definitions has declared a derived field.
func (t Table) DerivesAfter(version uint32) bool {
	return slices.ContainsFunc(t.Additions, func(a Addition) bool { return a.Derives && a.Version > version })
}

// Widened returns the table with some more gaps. It leaves out those of names that aren't declared.
func (t Table) Widened(n Names, gaps Gaps) Table {
	next, additions := t, t.byName(n)
	pruned := t.recordedPruning()
	pruned.Add(gaps.PrunedAfter(0))
	next.Expired = pruned.Expired
	for i := range additions {
		if a := &additions[i]; i < len(n.Fields) {
			a.At = max(a.At, gaps.Fields[n.Fields[i]])
		} else {
			name := n.Types[a.FirstType]
			next.Expired.Raise(name, t.expiredWith(gaps, name, a.At))
			a.At = max(a.At, gaps.Types[name])
		}
	}
	next.Additions, next.FieldsByType = compact(additions), nil
	next.FieldsByType.add(t.FieldsByType)
	for _, name := range n.Types {
		for _, field := range n.Fields {
			next.FieldsByType.Raise(name, field, gaps.FieldsByType[name][field])
		}
	}
	next.Waived = t.Waived.With(gaps.Waived)
	return next
}

// EndFor returns the time from which events have all the fields and types that a feature reads, and their earliest copies.
// It leaves out the Waived gaps.
func (t Table) EndFor(n Names, r *Reader) (at int64) {
	at = t.hidesUntil(n, r)
	if r.Resets != nil {
		at = max(at, t.EndFor(n, r.Resets))
	}
	fields, types := uint64(r.Fields), r.Types
	for _, a := range slices.Backward(t.Additions) {
		if fields>>a.FirstField != 0 || types>>a.FirstType != 0 {
			at = max(at, a.At)
		}
		fields, types = fields&(1<<a.FirstField-1), types&(1<<a.FirstType-1)
	}
	for _, name := range r.Events {
		for field, from := range t.FieldsByType[name] {
			if number := max(slices.Index(n.Fields, field), 0); r.Fields.Has(uint8(number)) {
				at = max(at, from)
			}
		}
	}
	return at
}

// Ends returns a function like EndFor, which includes the Waived gaps for any feature that may not lack them.
func (t Table) Ends(n Names) func(*Reader) int64 {
	unwaived := t.Waived.Ends(n)
	return func(r *Reader) int64 { return max(t.EndFor(n, r), unwaived(r)) }
}

// An Expiry says what is left of a log that has let some events go.
type Expiry struct {
	// Before is the time before which copies may be gone.
	Before int64
	// LoggedFrom returns a time from which the log has every event of a type with some fields.
	LoggedFrom func(eventType uint8, fields event.FieldMask) int64
}

// Named returns what the log lacks now. expiry is nil if that has let no event go.
func (t Table) Named(n Names, now int64, expiry *Expiry) (gaps Gaps) {
	gaps.Add(Gaps{FieldsByType: t.FieldsByType, Expired: t.Expired, Waived: t.Waived})
	for i, a := range t.byName(n) {
		at := min(a.At, now+DerivedSlack)
		if i < len(n.Fields) {
			gaps.Fields.Raise(n.Fields[i], at)
			continue
		}
		name := n.Types[a.FirstType]
		if len(t.Restoring) > 0 {
			at = now + DerivedSlack
		} else if expiry != nil {
			at = max(at, expiry.LoggedFrom(uint8(a.FirstType), 0))
			for number, field := range n.Fields {
				if from := expiry.LoggedFrom(uint8(a.FirstType), 1<<number); from > at {
					gaps.FieldsByType.Raise(name, field, from)
				}
			}
			gaps.Expired.Raise(name, expiry.Before)
		}
		gaps.Types.Raise(name, at)
	}
	return gaps
}

// Lasting is Named for a log that has let nothing go, without the gaps of the names that a backfill is still declaring.
func (t Table) Lasting(n Names, now int64) Gaps {
	settled := t
	settled.Additions, settled.Expired = slices.Clone(t.Additions), nil
	for i := range settled.Additions {
		if a := &settled.Additions[i]; a.At == NotYet {
			a.At = 0
		}
	}
	gaps := settled.Named(n, now, nil)
	gaps.Add(t.recordedPruning())       // which can't be told from that of imported events
	for name, end := range gaps.Types { // only what never reached the log
		gaps.Expired.Raise(name, min(t.Expired[name], end))
	}
	return gaps
}
