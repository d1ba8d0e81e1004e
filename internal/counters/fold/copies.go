package fold

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// copiesTogether bounds the histories and the older copies that are in memory at once, but for those of one id.
	copiesTogether = 1 << 11
	// Resolving idsPerStep takes about 100 µs, and so does searching bytesPerStep of the log for their copies.
	idsPerStep   = 32
	bytesPerStep = 16 << 10
)

// copies are the rows whose ids have other copies. Sorting the ids finds them, and only they go through an id index.
type copies struct {
	rows   []uint64    // a bit for each of the fold's rows
	places []copyPlace // an id's are together
}

// A copyPlace is where a row is among the fold's pieces.
type copyPlace struct {
	piece, at uint32
	older     uint64 // a log entry that the earlier runs list for its id, or zero
	first     bool   // of its id
}

func (c *copies) has(row int64) bool { return c.rows[row/64]>>(row%64)&1 != 0 }

// olderIDs are those that the earlier runs have. With no filter's errors in them, the result doesn't depend on how those are merged.
type olderIDs map[event.Hash]bool

func (o olderIDs) MayHave(id event.Hash, _, _ int64) bool          { return o[id] }
func (olderIDs) Prefetch(*prefetch.List, event.Hash, int64, int64) {}

func (f *Fold) findCopies() error {
	f.ids.start(f.bytes / usualRow)
	defer f.ids.free()
	err := f.eachRow(func(piece, at int, row *event.Row) {
		f.ids.add(row.Event.Copy.ID(), 0, uint64(piece)<<32|uint64(at), uint32(f.ids.items))
		f.first, f.last = min(f.first, row.Event.Time), max(f.last, row.Event.Time)
	})
	if err != nil {
		return err
	}
	memory := f.Rules.IDMemory
	f.count = f.ids.items
	f.copies = copies{rows: make([]uint64, f.count/64+1)}
	var indexes []uint64
	return f.ids.each(f.Pace, func(group []item) (err error) {
		id := group[0].key()
		if len(group) == 1 && !runs.IDFilter(f.Base).MayHave(id, f.first-memory, f.last+memory) {
			return nil
		}
		if indexes, err = f.earlier.Indexes(indexes, id); len(indexes) == 0 && len(group) == 1 {
			return err
		}
		var older uint64
		if len(indexes) > 0 {
			older = max(indexes[0], 1)
		}
		for i, it := range group {
			f.copies.rows[it.narrow/64] |= 1 << (it.narrow % 64)
			f.copies.places = append(f.copies.places, copyPlace{uint32(it.wide >> 32), uint32(it.wide), older, i == 0})
		}
		return err
	})
}

// keep has the run list a log entry for an id or a name.
func (f *Fold) keep(id event.Hash, index uint64) { f.ids.add(id, 0, index, 0) }

// judgeCopies deals what the copies add, a few ids at a time. Those whose older copies share a log entry go together.
func (f *Fold) judgeCopies() error {
	slices.SortStableFunc(f.copies.places, func(a, b copyPlace) int { return cmp.Compare(a.older, b.older) })
	for places := f.copies.places; len(places) > 0; {
		n := min(copiesTogether, len(places))
		for n < len(places) && !places[n].first {
			n++
		}
		if err := f.judge(places[:n]); err != nil {
			return err
		}
		places = places[n:]
	}
	return nil
}

// judge takes all the copies of some ids. A verdict takes its row's place.
func (f *Fold) judge(places []copyPlace) error {
	older := olderIDs{}
	index := ids.New(older, offheap.ForJobs)
	defer index.Free()
	index.Keep, index.Fleeting = f.keep, true
	var row event.Row
	var verdicts []ids.Verdict
	for i, place := range places {
		piece := f.pieces[place.piece]
		size, _ := row.Decode(piece.rows[place.at:]) // it has been decoded before
		older[row.Event.Copy.ID()] = place.older != 0
		if verdicts = index.Add(verdicts[:0], &ids.Batch{Rows: piece.rows[place.at:][:size], Index: piece.index}, f.Rules, 0); len(verdicts) == 0 {
			f.addRow(&row)
		} else {
			f.addChanges(verdicts[0].Changes)
		}
		if i%rowsPerStep == 0 {
			if err := f.Pace(); err != nil {
				return err
			}
		}
	}
	return f.resolve(index)
}

// resolve judges the rows whose ids are in the earlier runs.
func (f *Fold) resolve(index *ids.Index) error {
	wanted, extremes := index.Wanted(), balance{}
	older, err := f.earlier.Copies(pacedLog{f.Log, f.Pace}, SoughtBy(wanted))
	if err != nil {
		return err
	}
	for i, l := range wanted {
		index.Resolve(l, older[l.ID], func(v *ids.Verdict) {
			f.addChanges(v.Changes)
			extremes.note(v.Changes, f.Horizon)
		})
		f.noteDisplaced(extremes)
		index.End(l.ID)
		if (i+1)%idsPerStep == 0 {
			if err := f.Pace(); err != nil {
				return err
			}
		}
	}
	index.EndAll()
	return nil
}

// A pacedLog is read in steps.
type pacedLog struct {
	runs.Log
	pace func() error
}

func (l pacedLog) Read(indexes []uint64, visit func(index uint64, rows []byte) error) error {
	unpaced := 0
	return l.Log.Read(indexes, func(index uint64, rows []byte) error {
		err := visit(index, rows)
		if unpaced += len(rows); err == nil && unpaced >= bytesPerStep {
			unpaced, err = 0, l.pace()
		}
		return err
	})
}

// SoughtBy returns what some look-ups ask for.
func SoughtBy(lookups []*ids.Lookup) []ids.Sought {
	sought := make([]ids.Sought, len(lookups))
	for i, l := range lookups {
		sought[i] = l.Sought
	}
	return sought
}
