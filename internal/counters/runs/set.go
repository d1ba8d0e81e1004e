package runs

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// A Set is consecutive runs, oldest first, of which the first may be the base. It never changes.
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

// BeforeDisplacing returns the runs before the first that Displaces.
func (s Set) BeforeDisplacing() Set { return s.until((*Run).Displaces) }

// Horizon returns the earliest time as of which all of them may be read.
func (s Set) Horizon() (horizon int64) {
	for _, r := range s {
		horizon = max(horizon, r.Horizon)
	}
	return horizon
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

// after returns the runs that Covering leaves out.
func (s Set) after(index uint64) Set { return s[len(s.Covering(index)):] }

// Since returns the runs that have any log entry after an index. Their first is the base if that has.
func (s Set) Since(index uint64) Set {
	return s[len(s.until(func(r *Run) bool { return r.Through > index })):]
}

// MayHave reports false only if no run has a key or a member, and none is the base. Any thread may call it.
func (s Set) MayHave(key event.Hash) bool {
	var bits keyBits
	bits.set(key)
	for _, r := range s {
		for t := range r.tables {
			if table := &r.tables[t]; r.base != nil || table.count > 0 && r.filterOf(Table(t)).mayHave(place(key.Hi), &bits) {
				return true
			}
		}
	}
	return false
}

// With returns the set in which some runs take the place of all that they overlap.
func (s Set) With(newer Set) Set {
	before := s.until(func(r *Run) bool { return r.Through > newer[0].After })
	return slices.Concat(before, newer, s.after(newer.Through()))
}

// Sizes are what a Set takes.
type Sizes struct {
	Disk, Memory int64 // bytes
	Records      int64 // of keys and members; one that is in several runs counts in each
	Files        int
	Held         int64 // the part of Disk that is still in RAM
}

// Sizes adds up the runs.
func (s Set) Sizes() (total Sizes) {
	for _, r := range s {
		if r.base != nil {
			total = r.base.sizes
			continue
		}
		total.Disk, total.Files = total.Disk+r.size, total.Files+1
		if r.IsHeld() {
			total.Held += r.size
		}
		total.Records += r.tables[Keys].count + r.tables[Members].count
		for i := range r.tables {
			t := &r.tables[i]
			total.Memory += int64(8*(cap(t.firsts)+cap(t.offsets)) + len(t.filter.bytes))
		}
	}
	return total
}

// count adds up the records of a table, in the runs where any is needed as of a horizon.
func (s Set) count(t Table, horizon int64) (records int64) {
	for _, r := range s {
		if r.tables[t].neededAt(horizon) {
			records += r.tables[t].count
		}
	}
	return records
}
