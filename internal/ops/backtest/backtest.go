// Package backtest works out the replies that past events would have had, with the request path's own counting.
//
// It sorts on disk, so that a worker needs only one key in memory: the rows by id, to find copies; those by id and key,
// to judge them; all touches by key, to count them; and the figures by the place of their row, to write them.
package backtest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/importer"
)

const (
	mostWorkers = 16
	// allRunsBytes are shared by the workers' runs of one sorter.
	allRunsBytes, mostRunBytes = 128 << 20, 16 << 20
)

// A Backtest is run once.
type Backtest struct {
	Features *feature.Set
	Windows  []Window
	Files    []string
	Reading  importer.Reading
	Format   Format
	TempDir  string

	runBytes int // zero but in tests
	workers  int
	rules    *record.Rules
	step     atomic.Pointer[step]

	firstArrivals []int64 // of the rows that each worker has read
	lastCarried   []int64 // likewise, the latest time of a carried copy
	imported      atomic.Int64
	unsupported   atomic.Int64
}

// Imported returns how many rows got no values, as they were imported.
func (b *Backtest) Imported() int64 { return b.imported.Load() }

// Unsupported returns how many other rows got no values, as the export may lack events that had arrived before them.
func (b *Backtest) Unsupported() int64 { return b.unsupported.Load() }

// A step is a part of the work, and how far that has come.
type step struct {
	name  string
	total int64
	done  atomic.Int64
}

// Progress may be called from any goroutine. The share is that of the step, and 0 while a pipe is read.
func (b *Backtest) Progress() (step string, share float64) {
	s := b.step.Load()
	if s == nil {
		return "starting", 0
	}
	return s.name, float64(s.done.Load()) / float64(max(s.total, 1))
}

func (b *Backtest) begin(name string, total int64) *step {
	s := &step{name: name, total: total}
	b.step.Store(s)
	return s
}

// Run writes a row for each of the input's.
func (b *Backtest) Run(ctx context.Context, out io.Writer) (report importer.Report, _ error) {
	output, err := newOutput(b.Format, b.Features, b.Windows, b.Reading.Source.Keep, out)
	if err != nil {
		return report, err
	}
	hasher := event.NewHasher(nil) // hashes break some ties, and every run must break them alike
	b.workers = min(runtime.GOMAXPROCS(0), mostWorkers)
	var copies, lifetimes, repeats, touches, figures, packs sorter
	for _, s := range []*sorter{&copies, &lifetimes, &repeats, &touches, &figures, &packs} {
		if err := s.open(b.TempDir, cmp.Or(b.runBytes, min(allRunsBytes/b.workers, mostRunBytes))); err != nil {
			return report, err
		}
		defer s.close()
	}
	if report, err = b.read(ctx, hasher, &copies); err != nil {
		return report, err
	}
	defs, err := b.Features.WithCalendarsFrom(slices.Min(b.firstArrivals))
	if err != nil {
		return report, err
	}
	b.rules = record.NewRules(defs, nil, hasher.Marker())
	places := newSpread(copies.lastPlace)
	err = b.pass(ctx, "2/6 matching ids", &copies, func() stage {
		return &splitter{
			rules: b.rules, places: places, lastCarried: slices.Max(b.lastCarried),
			wholeUntil: cmp.Or(report.WholeUntil, math.MaxInt64), unsupported: &b.unsupported,
			lifetimes: lifetimes.inlet(), repeats: repeats.inlet(), touches: touches.inlet(), heads: figures.inlet(),
		}
	})
	if err != nil {
		return report, err
	}
	err = b.pass(ctx, "2/6 matching carried copies", &lifetimes, func() stage { return &matcher{rules: b.rules, repeats: repeats.inlet()} })
	if err != nil {
		return report, err
	}
	err = b.pass(ctx, "3/6 comparing copies", &repeats, func() stage { return &judge{rules: b.rules, touches: touches.inlet()} })
	if err != nil {
		return report, err
	}
	err = b.pass(ctx, "4/6 counting", &touches, func() stage { return newCounter(b.rules, b.Windows, places, &figures) })
	if err != nil {
		return report, err
	}
	err = b.pass(ctx, "5/6 ordering", &figures, func() stage { return &packer{packs: packs.inlet()} })
	if err != nil {
		return report, err
	}
	return report, b.write(ctx, &packs, output)
}

// read sorts the rows by id. Each is the bits of the features that its reply has, its kept values, and its event.
func (b *Backtest) read(ctx context.Context, hasher *event.Hasher, copies *sorter) (importer.Report, error) {
	const whole = 1000
	scan := importer.Scan{Files: b.Files, Reading: b.Reading, Features: b.Features, Hasher: hasher}
	scan.Progress = func(t importer.Totals, share float64) {
		b.begin(fmt.Sprintf("1/6 reading, %d rows", t.Rows), whole).done.Store(int64(share * whole))
	}
	var inlets []*inlet
	b.firstArrivals = slices.Repeat([]int64{math.MaxInt64}, b.workers)
	b.lastCarried = make([]int64, b.workers)
	for worker := range b.workers {
		in := copies.inlet()
		var body []byte
		recent := new(recentIDs)
		inlets, scan.Takers = append(inlets, in), append(scan.Takers, func(row *importer.Scanned) error {
			if row.Arrived < b.firstArrivals[worker] {
				b.firstArrivals[worker] = row.Arrived
			}
			if row.Carried {
				b.lastCarried[worker] = max(b.lastCarried[worker], row.Time)
			}
			body = append(appendKept(row.AppendServed(body[:0]), row.Kept), row.Encoded...)
			if row.Imported {
				b.imported.Add(1)
				clear(body[:servedSize(b.Features)])
			}
			return in.add(recent.scatter(order{event.ReadHash(row.Encoded), row.Arrived, row.Place}), body)
		})
	}
	report, err := scan.Run(ctx)
	if err != nil {
		return report, err
	}
	var group errgroup.Group
	for _, in := range inlets {
		group.Go(in.flush)
	}
	return report, group.Wait()
}

// A stage is one worker's share of a pass. It takes the items of some parts, each in order.
type stage interface {
	take(order, []byte) error
	finish() error
}

// pass empties a sorter.
func (b *Backtest) pass(ctx context.Context, name string, from *sorter, newStage func() stage) error {
	defer from.close()
	progress := b.begin(name, from.items)
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	turns := from.largestFirst()
	for range b.workers {
		group.Go(func() error {
			s, m := newStage(), merger{sorter: from, progress: &progress.done}
			for turn := taken.Add(1) - 1; turn < parts; turn = taken.Add(1) - 1 {
				var err error
				if part := turns[turn]; from.sizeOf(part) > from.size/int64(b.workers) { // the other workers will end first
					err = m.eachAhead(ctx, part, s)
				} else {
					err = m.each(ctx, part, s.take)
				}
				if err != nil {
					return err
				}
			}
			return s.finish()
		})
	}
	return group.Wait()
}

// A spread deals the places of rows evenly over a sorter's parts, in their order.
type spread uint64

func newSpread(lastPlace uint64) spread { return spread(math.MaxUint64 / (lastPlace + 1)) }

// head is the order of a row's id and times, which come before its figures.
func (s spread) head(place uint64) order { return order{group: event.Hash{Hi: place * uint64(s)}} }

func (s spread) figures(place uint64) order {
	return order{group: event.Hash{Hi: place * uint64(s), Lo: 1}}
}

func servedSize(defs *feature.Set) int { return (len(defs.Features) + 7) / 8 }
