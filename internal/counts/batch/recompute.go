package batch

import (
	"errors"
	"slices"
	"unsafe"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// A Job says how far to take the view.
type Job struct {
	Log
	To         uint64 // the last log entry to cover
	Horizon    int64  // what no read as of this moment or later needs is dropped
	SmallLimit int    // a key with more copies becomes large
	Copies     int    // about how many the new entries have, to size buffers
	MaxCopies  int    // if not zero, stop short of To, at the end of the entry that brings this many
}

// A Result is a recompute's outcome.
type Result struct {
	Version   *Version     // which the caller must release
	Corrected []event.Hash // the keys whose distinct members may differ from what the live views had
	Copies    int          // read from the log
}

// arrivalsWarmed is how many arrivals are prefetched at a time, and how far ahead at least.
const arrivalsWarmed = 16

var errEnough = errors.New("enough copies for one step")

// A run is the state of one recompute. Its buffers are large, so they are kept for the next, or off the heap.
type run struct {
	Job
	pacer
	base    *Version
	windows tally.Windows

	arrivals table.Arena[arrival]
	byKey    tagList
	out      output

	record    Record
	copies    []candidate // of the key at hand
	ranking   []*candidate
	large     *largeKey
	unsure    []*largeKey
	corrected []event.Hash
}

// An arrival is a copy read from the new part of the log.
type arrival struct {
	fact  feature.Fact
	index uint64
	slot  uint8
}

// spareRuns keeps the buffers of as many runs as overlap. A sync.Pool would lose them between recomputes, and
// touching fresh memory costs more than filling it.
var spareRuns = make(chan *run, 3)

func takeRun() *run {
	select {
	case r := <-spareRuns:
		return r
	default:
		return new(run)
	}
}

// Recompute reads the log after base, which must be the view's newest version, and commits the next version.
// It reads and rewrites only the keys that those entries touch.
func (v *View) Recompute(base *Version, job Job) (Result, error) {
	r := takeRun()
	defer r.release()
	job.Horizon = max(job.Horizon, base.Horizon)
	r.Job, r.pacer, r.base, r.unsure, r.corrected = job, pacer{pace: job.Pace}, base, nil, nil
	r.out.reset(job.Copies + job.Copies/4)
	if err := r.collect(); err != nil {
		return Result{}, err
	}
	if err := r.rewriteKeys(); err != nil {
		return Result{}, err
	}
	if err := r.rescanExtremes(); err != nil {
		return Result{}, err
	}
	if err := r.out.commit(v, encodeMeta(r.To, r.Horizon), &r.pacer); err != nil {
		return Result{}, err
	}
	version, err := v.Pin()
	return Result{version, r.corrected, int(r.arrivals.Last())}, err
}

func (r *run) release() {
	r.arrivals.Free()
	r.out.free()
	r.Job, r.pacer, r.base, r.record.source = Job{}, pacer{}, nil, nil
	select {
	case spareRuns <- r:
	default:
	}
}

func (r *run) arrival(t tag) *arrival { return r.arrivals.At(table.Ref(t.item)) }

// collect reads the new entries' copies, and sorts them by key.
func (r *run) collect() error {
	r.byKey.reset(r.Copies)
	err := r.eachKey(r.base.Position+1, r.To, func(index uint64, family *feature.Family, e *event.Event) error {
		if n := r.arrivals.Last(); r.MaxCopies != 0 && int(n) >= r.MaxCopies && index > r.arrivals.At(n).index {
			r.To = index - 1
			return errEnough
		}
		n, a := r.arrivals.New()
		*a, r.byKey.tags = arrival{family.Fact(e), index, family.Slot}, append(r.byKey.tags, newTag(family.Key(e), int(n)))
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	r.byKey.sort(&r.pacer)
	return nil
}

func (r *run) rewriteKeys() error {
	records := r.base.NewSortedReader()
	for tags, warmed := r.byKey.tags, 0; len(tags) > 0; {
		if warmed < arrivalsWarmed {
			warmed += r.warmArrivals(tags[warmed:])
			r.warmRecords(tags[:min(warmed, arrivalsWarmed)])
		}
		n := leading(tags, func(a, b *tag) bool { return a.hash() == b.hash() })
		family := r.Defs.Family(r.arrival(tags[0]).slot)
		if err := r.record.Load(records, family, tags[0].hash()); err != nil {
			return err
		}
		r.record.source = r.base // a large key's entries are not in order
		if err := r.rewriteKey(tags[:n]); err != nil {
			return err
		}
		r.did(n)
		tags, warmed = tags[n:], max(warmed-n, 0)
	}
	return nil
}

// warmArrivals loads the next arrivals, and what their keys' look-ups touch, into the CPU's cache, side by side,
// and returns how many.
func (r *run) warmArrivals(tags []tag) int {
	tags = tags[:min(len(tags), arrivalsWarmed)]
	var lines prefetch.List
	for _, t := range tags {
		lines.ReadAll(prefetch.Address(r.arrival(t)), unsafe.Sizeof(arrival{}))
		r.base.Prefetch(&lines, t.hash())
	}
	lines.Issue()
	return len(tags)
}

// warmRecords goes on from warmArrivals to the keys' records in the cache.
func (r *run) warmRecords(tags []tag) {
	var lines prefetch.List
	var stored [arrivalsWarmed]bool
	for i, t := range tags {
		stored[i] = r.base.PrefetchSlot(&lines, t.hash())
	}
	lines.Issue()
	for i, t := range tags {
		if stored[i] {
			r.base.PrefetchValue(&lines, t.hash())
		}
	}
	lines.Issue()
}

// rewriteKey merges arrivals into the loaded record.
func (r *run) rewriteKey(arrivals []tag) error {
	record := &r.record
	horizon := r.windows.At(record.family, r.Horizon)
	keepFrom := horizon.Earliest(tally.All(record.family)) - r.Defs.IDMemory
	r.copies = appendKept(r.copies[:0], record.copies, keepFrom)
	for _, t := range arrivals {
		if a := r.arrival(t); a.fact.Time >= keepFrom {
			r.copies = append(r.copies, candidate{stored: stored{Copy: tally.Copy{Fact: a.fact}}, index: a.index, order: t.item})
		}
	}
	if len(r.copies) == 0 {
		return nil
	}
	r.copies = sortCopies(r.copies)
	record.slot, record.since = record.family.Slot, record.family.Since
	if r.Horizon >= record.correction.until {
		record.correction = correction{}
	}
	before := record.correction
	var err error
	if record.Large() || len(r.copies) > r.SmallLimit {
		err = r.rewriteLarge(horizon, keepFrom)
	} else {
		r.rewriteSmall(horizon)
	}
	if record.correction != before {
		r.corrected = append(r.corrected, record.key)
	}
	return err
}

func (r *run) rewriteSmall(horizon *tally.Window) {
	for rest := r.copies; len(rest) > 0; {
		n := leading(rest, sameID)
		r.chooseWinners(rest[:n])
		rest = rest[n:]
	}
	for i := range r.copies {
		c := &r.copies[i]
		c.tallied = c.Wins & horizon.Holds(c.Time)
		for m := c.tallied & horizon.Distinct; m != 0; m &= m - 1 {
			keepLatest(r.copies[:i], c, tally.First(horizon.Family, m))
		}
	}
	r.out.value = r.record.append(r.out.value)
	r.emitCopies(r.record.key, r.copies, r.record.Empty())
}

// keepLatest leaves a member tallied only on the later of c and the one copy in earlier that tallies it.
func keepLatest(earlier []candidate, c *candidate, f *feature.Feature) {
	bit := uint8(1) << f.Bit
	i := slices.IndexFunc(earlier, func(e candidate) bool { return e.tallied&bit != 0 && e.Member(f) == c.Member(f) })
	if i >= 0 && earlier[i].Time < c.Time {
		earlier[i].tallied &^= bit
	} else if i >= 0 {
		c.tallied &^= bit
	}
}

// emitCopies ends a value with a list of copies, and returns the newest one's time.
func (r *run) emitCopies(key event.Hash, copies []candidate, isNew bool) (newest int64) {
	previous, newest := int64(0), copies[0].Time
	for i := range copies {
		c := &copies[i]
		r.out.value = c.append(r.out.value, r.record.family, previous)
		previous, newest = c.Time, max(newest, c.Time)
	}
	r.out.end(key, r.forgottenAt(r.record.family, newest), isNew && len(copies) == 1)
	return newest
}

// forgottenAt returns the horizon from which a copy can neither count nor stop another from counting.
func (r *run) forgottenAt(family *feature.Family, time int64) int64 {
	return time + family.Longest + r.Defs.IDMemory
}
