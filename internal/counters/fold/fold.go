// Package fold works out what some rows add to the runs before them, by sorting, with no random access to a key.
//
// The result depends only on those runs and on the set of rows, and not on the rows' order.
package fold

import (
	"encoding/binary"
	"math"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
)

const (
	// MemoryPerByte is about what a fold needs for each byte of its rows, besides the rows.
	MemoryPerByte = 2
	// rowsPerStep take about 100 µs.
	rowsPerStep = 256
	// idsTogether bounds the older copies that are in memory at once.
	idsTogether = 1 << 16
)

// A Job is what a fold rests on.
type Job struct {
	runs.Scan
	Base runs.Set // the runs of all earlier rows
	Log  runs.Log
}

// A Fold takes rows, and then writes its result. It blocks, and is for one goroutine.
type Fold struct {
	Job
	index              *ids.Index
	earlier            *runs.Reader
	ids, members, keys sorter
	rows               arena
	first, last        int64 // event times
	added, paced       int64 // rows

	undone    map[event.Hash]map[extreme]int // by key, the copies that have lost their place in an extreme
	displaced []record.Change                // those of them that may be in Base

	verdicts []ids.Verdict
	changes  []record.Change
	editor   record.Editor
	room     [2][]byte
}

// New starts a fold. Free must follow.
func New(job Job) *Fold {
	f := &Fold{
		Job: job, index: ids.New(runs.IDFilter(job.Base), offheap.ForJobs), earlier: job.Base.NewReader(job.Rules, job.Horizon),
		first: math.MaxInt64, undone: map[event.Hash]map[extreme]int{},
	}
	base := job.Base.Through()
	f.index.Keep = func(id event.Hash, index uint64) {
		if index > base { // or else an earlier run names it
			f.ids.end(id, binary.AppendUvarint(f.ids.begin(id), index))
		}
	}
	return f
}

// Free gives back the fold's memory.
func (f *Fold) Free() {
	f.index.Free()
	for _, a := range []*arena{&f.rows, &f.ids.arena, &f.members.arena, &f.keys.arena} {
		a.free()
	}
}

// AddCopy is Add for rows that its caller won't keep.
func (f *Fold) AddCopy(index uint64, rows []byte) error {
	return f.Add(index, append(f.rows.take(len(rows)), rows...))
}

// Add takes well-formed rows of a log entry. They must not change until Free.
func (f *Fold) Add(index uint64, rows []byte) error {
	f.verdicts = f.index.Add(f.verdicts[:0], &ids.Batch{Rows: rows, Index: index}, f.Rules, 0)
	var row event.Row
	for ordinal, verdicts := 0, f.verdicts; len(rows) > 0; ordinal++ {
		size, err := row.Decode(rows)
		if err != nil {
			return err
		}
		rows, f.first, f.last = rows[size:], min(f.first, row.Event.Time), max(f.last, row.Event.Time)
		if len(verdicts) > 0 && verdicts[0].Row == ordinal {
			f.addChanges(verdicts[0].Changes)
			verdicts = verdicts[1:]
		} else {
			f.changes = f.Rules.AppendChanges(f.changes[:0], &row)
			f.addChanges(f.changes)
		}
		f.added++
	}
	if f.added-f.paced < rowsPerStep {
		return nil
	}
	f.paced = f.added
	return f.Pace()
}

// Rows counts those that have been added.
func (f *Fold) Rows() int64 { return f.added }

func (f *Fold) addChanges(changes []record.Change) {
	for i := range changes {
		f.addChange(&changes[i])
	}
}

// resolve judges the rows whose ids may be in the earlier runs.
func (f *Fold) resolve() error {
	wanted := f.index.Wanted()
	slices.SortFunc(wanted, func(a, b *ids.Lookup) int { return a.ID.Compare(b.ID) })
	for lookups := range slices.Chunk(wanted, idsTogether) {
		copies, err := f.earlier.Copies(f.Log, IDsOf(lookups))
		if err != nil {
			return err
		}
		for _, l := range lookups {
			f.index.Resolve(l, copies[l.ID], func(v *ids.Verdict) {
				f.addChanges(v.Changes)
				if len(copies[l.ID]) > 0 {
					f.noteDisplaced(v.Changes)
				}
			})
			f.index.End(l.ID)
		}
		if err := f.Pace(); err != nil {
			return err
		}
	}
	f.index.EndAll()
	return nil
}

// IDsOf returns what some look-ups ask for.
func IDsOf(lookups []*ids.Lookup) []event.Hash {
	wanted := make([]event.Hash, len(lookups))
	for i, l := range lookups {
		wanted[i] = l.ID
	}
	return wanted
}
