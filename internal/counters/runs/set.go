package runs

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
)

// A Set is consecutive runs, oldest first. It never changes.
type Set []*Run

// Retain keeps the runs open until Release. The caller must have them retained already, or be sure that another has.
func (s Set) Retain() Set {
	for _, r := range s {
		r.users.Add(1)
	}
	return s
}

// Release undoes Retain. It doesn't block.
func (s Set) Release() {
	for _, r := range s {
		if r.users.Add(-1) == 0 {
			r.folder.retire(r)
		}
	}
}

// Through returns the last log entry that the runs cover, or zero if there are none.
func (s Set) Through() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Through
}

func (s Set) until(past func(*Run) bool) Set {
	if i := slices.IndexFunc(s, past); i >= 0 {
		return s[:i:i]
	}
	return s
}

// Exact returns the recompute's runs.
func (s Set) Exact() Set { return s.until(func(r *Run) bool { return !r.Exact }) }

// Provisional returns the stream's runs.
func (s Set) Provisional() Set { return s[len(s.Exact()):] }

// Covering returns the runs that have any log entry up to an index.
func (s Set) Covering(index uint64) Set {
	return s.until(func(r *Run) bool { return r.After >= index })
}

// With returns the set in which some runs take the place of all that they overlap.
func (s Set) With(newer Set) Set {
	before := s.until(func(r *Run) bool { return r.Through > newer[0].After })
	return slices.Concat(before, newer, s[len(s.Covering(newer.Through())):])
}

// MayHave reports false only if no run has a record of the key that a read as of the horizon or later needs.
func (s Set) MayHave(t Table, key event.Hash, horizon int64) bool {
	for _, r := range s {
		if table := &r.tables[t]; table.until > horizon && table.mayHave(key) {
			return true
		}
	}
	return false
}

// Prefetch lists what MayHave will read.
func (s Set) Prefetch(lines *prefetch.List, t Table, key event.Hash, horizon int64) {
	for _, r := range s {
		if table := &r.tables[t]; table.until > horizon {
			table.prefetch(lines, key)
		}
	}
}

// IDFilter is a Set as an id index asks it.
type IDFilter Set

// MayHave implements ids.Older.
func (s IDFilter) MayHave(id event.Hash, first, last int64) bool {
	for _, r := range s {
		if r.First <= last && first <= r.Last && r.tables[IDs].mayHave(id) {
			return true
		}
	}
	return false
}

// Prefetch implements ids.Older.
func (s IDFilter) Prefetch(lines *prefetch.List, id event.Hash, first, last int64) {
	for _, r := range s {
		if r.First <= last && first <= r.Last {
			r.tables[IDs].prefetch(lines, id)
		}
	}
}

// Sizes are what a Set takes.
type Sizes struct {
	Disk, Memory int64 // bytes
	Records      int64 // of keys and members; one that is in several runs counts in each
}

// Sizes adds up the runs.
func (s Set) Sizes() (total Sizes) {
	for _, r := range s {
		total.Disk += r.size
		total.Records += r.tables[Keys].count + r.tables[Members].count
		for i := range r.tables {
			t := &r.tables[i]
			if total.Memory += 8 * int64(cap(t.firsts)+cap(t.offsets)); t.mapped == nil {
				total.Memory += t.filterSize
			} else {
				total.Memory += 4 * int64(cap(t.mapped.sums))
			}
		}
	}
	return total
}
