package ids

import (
	"math"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A Need says which older copies of an id matter.
type Need struct {
	First, Last int64  // their event times
	Since       uint32 // their least version of the definitions
}

// The greatest need, and the least.
var (
	AllCopies = Need{First: math.MinInt64, Last: math.MaxInt64}
	noCopies  = Need{First: math.MaxInt64, Last: math.MinInt64, Since: math.MaxUint32}
)

// NeedOf returns the copies that may be one event with a row on any of its counters. Those of a backfilled row are
// newer than the row that it was made from.
func NeedOf(rules *record.Rules, row *event.Row) Need {
	memory, since := reachOf(rules, row)
	return Need{row.Event.Time - memory, row.Event.Time + memory, since}
}

// reachOf returns the longest id memory of a row's groups, and the version that made the oldest of them.
func reachOf(rules *record.Rules, row *event.Row) (memory int64, since uint32) {
	since = row.Event.Version
	for m := row.Groups; m != 0; m &= m - 1 {
		if f := rules.Defs.Group(m.First()); f != nil {
			memory, since = max(memory, f.IDMemory), min(since, f.Since)
		}
	}
	return memory, since
}

// With returns the least need that includes both.
func (n Need) With(other Need) Need {
	return Need{min(n.First, other.First), max(n.Last, other.Last), min(n.Since, other.Since)}
}

// A Probe asks whether an id may have copies that are needed.
type Probe struct {
	ID event.Hash
	Need
	After uint64 // the log has none up to this entry
	Maybe bool   // the answer
}

// Older stands for the rows that have left an Index.
type Older interface {
	// Probe sets Maybe, unless none of those rows is such a copy.
	Probe(probes []Probe)
}

// MayHave asks one probe.
func (x *Index) MayHave(id event.Hash, need Need) bool {
	probes := x.scratch.probe[:]
	probes[0] = Probe{ID: id, Need: need}
	x.older.Probe(probes)
	return probes[0].Maybe
}
