package fold

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// idsTogether bounds the older copies that are in memory at once.
const idsTogether = 1 << 16

// copies are the rows whose ids have other copies. Sorting the ids finds them, and only they go through an id index.
type copies struct {
	rows     []uint64   // a bit for each of the fold's rows
	index    *ids.Index // nil if there are none
	verdicts []ids.Verdict
}

func (c *copies) has(row int64) bool { return c.rows[row/64]>>(row%64)&1 != 0 }

// olderIDs are those that the earlier runs have. With no filter's errors in them, the result doesn't depend on how those are merged.
type olderIDs map[event.Hash]bool

func (o olderIDs) MayHave(id event.Hash, _, _ int64) bool          { return o[id] }
func (olderIDs) Prefetch(*prefetch.List, event.Hash, int64, int64) {}

func (f *Fold) findCopies() error {
	f.ids.start(f.bytes / usualRow)
	defer f.ids.free()
	err := f.eachRow(func(_ []byte, index uint64, row *event.Row) {
		f.ids.add(row.Event.Copy.ID(), 0, index, uint32(f.ids.items))
		f.first, f.last = min(f.first, row.Event.Time), max(f.last, row.Event.Time)
	})
	if err != nil {
		return err
	}
	older, memory := olderIDs{}, f.Rules.IDMemory
	f.count = f.ids.items
	f.copies = copies{rows: make([]uint64, f.count/64+1)}
	var indexes []uint64
	return f.ids.each(f.Pace, func(group []item) (err error) {
		id := group[0].key()
		if len(group) == 1 && !runs.IDFilter(f.Base).MayHave(id, f.first-memory, f.last+memory) {
			return nil
		}
		if indexes, err = f.earlier.Indexes(indexes, id); len(indexes) > 0 {
			older[id] = true
		} else if len(group) == 1 {
			return err
		}
		if f.copies.index == nil {
			f.copies.index = ids.New(older, offheap.ForJobs)
			f.copies.index.Keep, f.copies.index.Fleeting = f.keep, true
		}
		for i := range group {
			f.copies.rows[group[i].narrow/64] |= 1 << (group[i].narrow % 64)
		}
		return err
	})
}

// keep has the run list a log entry for an id or a name.
func (f *Fold) keep(id event.Hash, index uint64) { f.ids.add(id, 0, index, 0) }

// judge reports whether a row among the copies has a verdict, which then takes its place.
func (f *Fold) judge(row []byte, index uint64) bool {
	c := &f.copies
	if c.verdicts = c.index.Add(c.verdicts[:0], &ids.Batch{Rows: row, Index: index}, f.Rules, 0); len(c.verdicts) == 0 {
		return false
	}
	f.addChanges(c.verdicts[0].Changes)
	return true
}

// resolve judges the rows whose ids are in the earlier runs.
func (f *Fold) resolve() error {
	index := f.copies.index
	if index == nil {
		return nil
	}
	wanted, extremes := index.Wanted(), balance{}
	slices.SortFunc(wanted, func(a, b *ids.Lookup) int { return a.ID.Compare(b.ID) })
	for lookups := range slices.Chunk(wanted, idsTogether) {
		older, err := f.earlier.Copies(f.Log, SoughtBy(lookups))
		if err != nil {
			return err
		}
		for _, l := range lookups {
			index.Resolve(l, older[l.ID], func(v *ids.Verdict) {
				f.addChanges(v.Changes)
				extremes.note(v.Changes, f.Horizon)
			})
			f.noteDisplaced(extremes)
			index.End(l.ID)
		}
		if err := f.Pace(); err != nil {
			return err
		}
	}
	index.EndAll()
	return nil
}

// SoughtBy returns what some look-ups ask for.
func SoughtBy(lookups []*ids.Lookup) []ids.Sought {
	sought := make([]ids.Sought, len(lookups))
	for i, l := range lookups {
		sought[i] = l.Sought
	}
	return sought
}
