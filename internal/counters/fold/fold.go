// Package fold works out what some rows add to the runs before them. The stream and the recompute are both folds.
//
// Updating each key's record in place would cost a cache miss or a read of the disk for every key. So a [Fold] sorts instead:
//
//  1. It finds which rows are copies of an earlier event, and what those change (copies.go).
//  2. It deals what each row adds to each key into ranges of keys, which are small enough to sort within a core's cache
//     (sorter.go).
//  3. It adds up each key's items into one record. Members come first, since a member's move changes its key's count
//     (sums.go).
//  4. It writes the records as a run, and the rows' ids as a tier (write.go).
//
// Several threads may share each step (lane.go). The result depends only on the earlier runs and on the set of rows, and not
// on the rows' order, or on how many threads have helped. That is why replicas write the same bytes, and can vouch for each
// other's runs.
package fold

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// rowsPerStep take about 100 µs.
	rowsPerStep = 256
	// These are bytes.
	usualRow, usualEntry = 128, 20
	rowsPage             = 4 << 10
)

// MemoryPerByte is about the most that a fold needs for each byte of its rows, besides the rows.
func MemoryPerByte(rules *record.Rules) int64 {
	items := 1 + rules.RecordsPerEvent()
	return max(int64(items)*int64(unsafe.Sizeof(item{}))/usualRow, 2)
}

// A Job is what a fold rests on.
type Job struct {
	runs.Scan
	Base   Files // of all earlier rows
	Log    runs.Log
	Search runs.Search // in that log
	Policy tiers.Policy
	// These take what it writes.
	RunFolder *runs.Folder
	IDFolder  *tiers.Folder
	Holding   runs.Holding
	Helpers   Helpers
	// Rescue, unless it is nil, is given old rows that a lifetime feature has come to need (rescue.go). Any thread may call it.
	Rescue func(rows []byte)
}

// ForTiers returns the job as package tiers takes it.
func (j *Job) ForTiers() tiers.Job { return tiers.Job{Priority: j.Priority, Pace: j.Pace} }

// A Fold takes rows, and then works out its result, once. It blocks, and is for one goroutine.
type Fold struct {
	Job
	lanes  []*lane
	pieces []piece
	bytes  int64
	rowTotals

	copies                     copies
	misjudged                  atomic.Bool
	byListing, byMember, byKey *sorter
	longEntries                int64            // of its tier
	departures                 tiers.Departures // likewise

	judged uint64 // as by lastJudged, if there are copies

	hasLosses bool                  // some item takes a copy out of a shortlist
	recounted map[event.Hash][]byte // by key, a record that replaces the shortlists which have been counted again
}

type piece struct {
	index uint64
	rows  []byte
	// The request path has found these. The fold trusts them, or only checks them if they are doubted.
	novelty          ids.Novelty
	isClear, doubted bool
	// hasErased, once its new rows have been dealt, says that some row has an erased identifier.
	hasErased bool

	count, before uint32 // its rows, and those of the pieces before it
}

// rowTotals describe some rows.
type rowTotals struct {
	count       int64
	first, last int64  // event times
	version     uint32 // the greatest
}

var noRows = rowTotals{first: math.MaxInt64}

func (t *rowTotals) addTotals(more rowTotals) {
	*t = rowTotals{t.count + more.count, min(t.first, more.first), max(t.last, more.last), max(t.version, more.version)}
}

// New starts a fold. Free must follow.
func New(job Job) *Fold {
	f := &Fold{Job: job, rowTotals: noRows, recounted: map[event.Hash][]byte{}}
	for number := range uint32(1 + job.Helpers.Count) {
		f.lanes = append(f.lanes, &lane{Fold: f, number: number, earlier: job.Base.Runs.NewReader(job.Rules, job.Horizon)})
	}
	return f
}

// Free gives back the fold's memory.
func (f *Fold) Free() {
	for _, l := range f.lanes {
		l.free()
	}
	offheap.Free(f.copies.places)
	f.copies.places = nil
}

// Add takes rows of a log entry. They must not change until Free.
func (f *Fold) Add(index uint64, rows []byte) { f.AddJudged(index, rows, ids.Novelty{}, nil) }

// AddJudged is Add for rows on which the request path has given all its verdicts. The fold doesn't look again where that found no copy.
// clearOf is nil, or erasures that are known to have none of the rows' identifiers.
func (f *Fold) AddJudged(index uint64, rows []byte, novelty ids.Novelty, clearOf *event.Erasures) {
	isClear := clearOf != nil && clearOf == f.Rules.Erasures
	f.pieces, f.bytes = append(f.pieces, piece{index: index, rows: rows, novelty: novelty, isClear: isClear}), f.bytes+int64(len(rows))
}

// AddDoubted is Add, and has Misjudged check what AddJudged would trust.
func (f *Fold) AddDoubted(index uint64, rows []byte, novelty ids.Novelty, clearOf *event.Erasures) {
	f.AddJudged(index, rows, novelty, clearOf)
	f.pieces[len(f.pieces)-1].doubted = true
}

// Misjudged may be called once the fold has its result. It reports that trusting some doubted rows might have changed that.
func (f *Fold) Misjudged() bool { return f.misjudged.Load() }

// AddCopy is Add for rows that its caller won't keep. It fails if the job is to end.
func (f *Fold) AddCopy(index uint64, rows []byte) error {
	f.Add(index, append(f.own().copied.take(len(rows), rowsPage), rows...))
	return f.own().paceCopying(rows)
}

// Expect makes room for so many more calls of Add.
func (f *Fold) Expect(pieces int) { f.pieces = slices.Grow(f.pieces, pieces) }

var errTooLarge = errors.New("the entries have too many rows for one fold")

// AddLogged takes the log's entries after one and up to another. It reports false, and the fold is of no more use,
// if those before the last have over so many bytes.
func (f *Fold) AddLogged(after, through uint64, mostBytes int64) (fits bool, _ error) {
	var bytes atomic.Int64
	read := make([][]piece, len(f.lanes))
	err := f.divide(int(through-after), func(number, from, to int) error {
		return f.Log.Scan(after+uint64(from)+1, after+uint64(to), func(index uint64, rows []byte) (err error) {
			if index != through && bytes.Add(int64(len(rows))) > mostBytes {
				return errTooLarge
			}
			read[number], err = f.lanes[number].addCopy(read[number], index, rows)
			return err
		})
	})
	if errors.Is(err, errTooLarge) {
		return false, nil
	}
	f.pieces = slices.Concat(read...)
	for _, p := range f.pieces {
		f.bytes += int64(len(p.rows))
	}
	return true, err
}

// Rows returns how many rows the fold had. It is valid once the fold has its result.
func (f *Fold) Rows() int64 { return f.count }

// eachRow visits the rows of some pieces, with each one's piece, and its number and first byte there.
func (f *Fold) eachRow(from, to int, visit func(piece int, number, at uint32, row *event.Row)) error {
	var row event.Row
	var lines prefetch.List
	unpaced := 0
	for i := from; i < to; i++ {
		rows := f.pieces[i].rows
		if i+1 < to { // the stream's pieces lie apart
			next := f.pieces[i+1].rows
			lines.ReadBytes(next[:min(len(next), rowsPage)])
			lines.Issue()
		}
		for number, at := uint32(0), 0; at < len(rows); number++ {
			size, err := row.Decode(rows[at:])
			if err != nil {
				return err
			}
			visit(i, number, uint32(at), &row)
			at, unpaced = at+size, unpaced+1
		}
		if unpaced >= rowsPerStep {
			if err := f.Pace(); err != nil {
				return err
			}
			unpaced = 0
		}
	}
	return nil
}

// everyRow visits all the fold's rows.
func (f *Fold) everyRow(visit func(*event.Row)) error {
	return f.eachRow(0, len(f.pieces), func(_ int, _, _ uint32, row *event.Row) { visit(row) })
}

// deal gives the sorters all that the rows add, but for the members' moves.
func (f *Fold) deal() error {
	if err := f.findCopies(); err != nil {
		return err
	}
	f.startSorters(f.count, f.count*int64(len(f.Rules.Defs.Groups)))
	if err := f.divide(len(f.pieces), func(number, from, to int) error { return f.lanes[number].dealNew(from, to) }); err != nil {
		return err
	}
	f.collect()
	if err := f.judgeCopies(); err != nil {
		return err
	}
	f.collect()
	f.sortLosses()
	return nil
}

func (f *Fold) startSorters(rows, changes int64) {
	f.byListing, f.byMember, f.byKey = newSorter(rows), newSorter(rows), newSorter(changes)
	for _, l := range f.lanes {
		l.ids.start(f.byListing, len(f.lanes))
		l.members.start(f.byMember, len(f.lanes))
		l.keys.start(f.byKey, len(f.lanes))
	}
}

// collect takes what the lanes have dealt, in their order.
func (f *Fold) collect() {
	for _, l := range f.lanes {
		f.byListing.collect(&l.ids)
		f.byMember.collect(&l.members)
		f.byKey.collect(&l.keys)
		f.byKey.items, l.joined = f.byKey.items+l.joined, 0 // a run's filter is sized by that, as in every release
		f.longEntries, l.long = f.longEntries+l.long, 0
		f.departures = f.departures.With(l.departing)
	}
}
