package runs

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A lap merges the exact runs up to one log entry into the base, a slice at a time. Each step is published by itself, so a
// lap goes on after a restart, and needs little spare disk. The runs go once the last slice has them.

// Lap returns the entry through which a lap is under way, or zero, and how many of its slices are written.
func (s Set) Lap() (through uint64, written, count int) {
	b, _ := s.split()
	return b.lap.through, len(b.lap.slices), int(b.lap.count)
}

// Lapped returns the last entry that the whole base has.
func (s Set) Lapped() uint64 {
	b, _ := s.split()
	return b.whole.through
}

// BeginLap returns the set with a lap under way, or nil if one already is, or no exact run ends at the entry.
// Like WithSlice, it returns a set that must be retained.
func (s Set) BeginLap(through uint64, p Policy) Set {
	b, later := s.split()
	taken := later.Exact().Covering(through)
	if b.lap.count > 0 || len(taken) == 0 || taken.Through() != through {
		return nil
	}
	lap := layer{through: through, count: p.slicesFor(b.sizes.Disk + taken.Sizes().Disk)}
	return append(Set{taken[0].folder.newBase(b.whole, lap)}, later...)
}

// SliceSize returns about the most that the lap's next slice takes.
func (s Set) SliceSize() int64 {
	b, later := s.split()
	size := later.Covering(b.lap.through).Sizes().Disk
	if b.whole.count > 0 {
		size += b.whole.slices[0].size * int64(b.whole.count)
	}
	return size / int64(b.lap.count)
}

// likelyKeys returns about how many records a table of the next slice will have. All slices of a lap have nearly the same.
func (s Set) likelyKeys(t Table, horizon int64) int64 {
	b, later := s.split()
	if written := len(b.lap.slices); written > 0 {
		return b.lap.slices[written-1].tables[t].count
	}
	return (b.files.count(t, horizon) + later.Covering(b.lap.through).count(t, horizon)) / int64(b.lap.count)
}

// WriteSlice returns the lap's next slice, retained once. It shows each record to see, unless that is nil. It blocks.
// Like Merge, it leaves out only what had expired for the last of its runs.
func (s Set) WriteSlice(scan Scan, see Visitor) (*Run, error) {
	b, _ := s.split()
	taken, number := s.Covering(b.lap.through), uint64(len(b.lap.slices))
	last := taken[len(taken)-1]
	scan.Horizon, scan.From = last.Horizon, event.Hash{Hi: b.lap.startOf(number)}
	info := Info{Through: last.Through, Exact: true, Made: last.Made, Horizon: last.Horizon}
	w := last.folder.NewSliceWriter(scan.Priority, info, s.SliceSize(), b.lap.count)
	w.Pace, w.grain = scan.Pace, max(scan.Grain, 1)
	var err error
	for t := Table(0); t < tableCount && err == nil; t++ {
		w.Begin(t, s.likelyKeys(t, scan.Horizon))
		err = taken.EachRecordUpTo(b.lap.startOf(number+1)-1, &scan, t, func(key event.Hash, shape *record.Shape, sum []byte) error {
			if err := w.AddRecord(key, shape, sum); err != nil || see == nil {
				return err
			}
			return see(key, shape, sum)
		})
	}
	return w.Finish(err)
}

// WithSlice returns the set with the slice that an earlier one has written, or nil if their base isn't the same.
func (s Set) WithSlice(writer Set, slice *Run) Set {
	if len(s) == 0 || s[0] != writer[0] {
		return nil
	}
	b, later := s.split()
	whole, lap := b.whole, b.lap
	lap.slices = append(slices.Clip(lap.slices), slice)
	if next := uint64(len(lap.slices)); next == lap.count {
		whole, lap, later = lap, layer{}, later.after(lap.through)
	} else {
		first := whole.numberOf(event.Hash{Hi: lap.startOf(next)})
		whole.first, whole.slices = first, whole.slices[first-whole.first:]
	}
	return append(Set{slice.folder.newBase(whole, lap)}, later...)
}
