package batch

import (
	"errors"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// A Job says how far to take the view.
type Job struct {
	Log
	To         uint64 // the last log entry to cover
	Horizon    int64  // what no read as of this moment or later needs is dropped
	SmallLimit int    // a key with more copies becomes large; it also sets the size of pages
	Copies     int    // about how many the new entries have, to size buffers
	MaxCopies  int    // if not zero, stop short of To, at the end of the entry that brings this many
}

// CopiesIn returns a MaxCopies that keeps a job within some bytes of memory.
func CopiesIn(bytes int64) int { return int(max(bytes/copySize, 1)) }

// A Result is a recompute's outcome.
type Result struct {
	Version   *Version // which the caller must release
	Corrected []Member // those whose latest bucket may differ from what the live views had
	Copies    int      // read from the log
}

// A Member is one of a key's, in a distinct feature.
type Member struct {
	Family    *feature.Family
	Feature   *feature.Feature
	Key, Hash event.Hash
}

// LatestIn returns a time in the member's latest bucket in a version, or tally.Never.
func (m *Member) LatestIn(version *Version) (int64, error) {
	var record Record
	if err := record.Load(version, m.Family, m.Key); err != nil {
		return tally.Never, err
	}
	return record.Latest(m.Feature, m.Hash)
}

// keysWarmed is how many keys' records are prefetched at a time.
const keysWarmed = 32

var errEnough = errors.New("enough copies for one step")

// A run is the state of one recompute. Its buffers are kept for the next, or lie off the heap.
type run struct {
	Job
	pacer
	base     *Version
	records  *coldstore.SortedReader
	entries  sortedSource // for large keys' entries, which ascend for each key
	families [feature.MaxFamilies]horizon

	inbox      inbox
	copiesRead int
	part       *spool  // of the inbox, being rewritten
	order      tagList // of the part
	out        output

	draft      // of the key at hand
	record     Record
	candidates []candidate
	ranking    []*candidate
	large      *largeKey
	unsure     []*largeKey
	corrected  []Member
}

type sortedSource struct {
	*coldstore.SortedReader
	marker event.Marker
}

func (s *sortedSource) Marker() event.Marker { return s.marker }

// A horizon is what a job's horizon means for a family.
type horizon struct {
	tally.Window
	keepFrom int64 // an earlier copy can neither count nor stop another from counting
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
	r.begin(base, job)
	if err := r.collect(); err != nil {
		return Result{}, err
	}
	w := v.NewWriter(job.Pace)
	defer w.Abort()
	if err := r.rewrite(w); err != nil {
		return Result{}, err
	}
	if err := w.Commit(encodeMeta(r.To, r.Horizon)); err != nil {
		return Result{}, err
	}
	version, err := v.Pin()
	return Result{version, r.corrected, r.copiesRead}, err
}

func (r *run) begin(base *Version, job Job) {
	job.Horizon = max(job.Horizon, base.Horizon)
	r.Job, r.pacer, r.base, r.records = job, pacer{pace: job.Pace}, base, base.NewSortedReader()
	r.entries = sortedSource{base.NewSortedReader(), base.marker}
	r.copiesRead, r.unsure, r.corrected = 0, nil, nil
	r.inbox.reset(max(job.Copies, job.MaxCopies))
	for _, family := range job.Defs.Families {
		window := tally.NewWindow(family, job.Horizon)
		r.families[family.Slot] = horizon{window, window.Earliest(tally.All(family)) - job.Defs.IDMemory}
	}
}

func (r *run) release() {
	r.inbox.free()
	r.out.free()
	r.Job, r.pacer, r.base, r.records, r.entries, r.record.source = Job{}, pacer{}, nil, nil, sortedSource{}, nil
	select {
	case spareRuns <- r:
	default:
	}
}

// collect reads the new entries' copies into the inbox.
func (r *run) collect() error {
	var last uint64
	var fact feature.Fact
	err := r.eachKey(r.base.Position+1, r.To, func(index uint64, family *feature.Family, e *event.Event) error {
		if index > last && r.MaxCopies != 0 && r.copiesRead >= r.MaxCopies {
			r.To = index - 1
			return errEnough
		}
		last, r.copiesRead = index, r.copiesRead+1
		if e.Time >= r.families[family.Slot].keepFrom {
			family.PutFact(&fact, e)
			r.inbox.add(family.Key(e), family.Slot, index, &fact)
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// rewrite writes the new values of one part of the inbox after another.
func (r *run) rewrite(w *coldstore.Writer) error {
	for i := range 1 << r.inbox.partBits {
		if err := r.rewritePart(&r.inbox.parts[i]); err != nil {
			return err
		}
		if len(r.unsure) > 0 { // a record is missing, so the rest must wait with it
			continue
		}
		if err := r.out.flush(w, r.inbox.partBits, &r.pacer); err != nil {
			return err
		}
	}
	if err := r.rescanExtremes(); err != nil {
		return err
	}
	return r.out.flush(w, 0, &r.pacer)
}

func (r *run) arrival(t tag) arrival { return r.part.at(t.item) }

// rewritePart rewrites the keys of one part of the inbox, in order, and frees it.
func (r *run) rewritePart(part *spool) error {
	defer part.free()
	r.part = part
	r.order.reset(part.items)
	for place, item := range part.all() {
		r.order.add(arrival(item).key(), place)
		r.skimmed(1)
	}
	r.order.sort(r.inbox.partBits, &r.pacer)
	var group [keysWarmed]arrivedKey
	for tags := r.order.tags; len(tags) > 0; {
		keys := group[:0]
		for len(tags) > 0 && len(keys) < keysWarmed {
			n := r.alike(tags)
			keys, tags = append(keys, arrivedKey{arrivals: tags[:n]}), tags[n:]
		}
		r.warmRecords(keys)
		for _, key := range keys {
			if err := r.rewriteKey(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// An arrivedKey is a key with copies in the inbox.
type arrivedKey struct {
	arrivals []tag
	mayExist bool // in the view
}

func (k *arrivedKey) hash() event.Hash { return k.arrivals[0].hash() }

// warmRecords sets mayExist, and loads the keys' arrivals and records into the CPU's cache, side by side.
func (r *run) warmRecords(keys []arrivedKey) {
	var lines prefetch.List
	for i := range keys {
		r.base.Prefetch(&lines, keys[i].hash())
		r.part.prefetch(&lines, keys[i].arrivals[:min(len(keys[i].arrivals), itemsWarmed)])
	}
	lines.Issue()
	for i := range keys {
		keys[i].mayExist = r.base.PrefetchSlot(&lines, keys[i].hash())
		if keys[i].mayExist {
			r.records.Expect(keys[i].hash())
		}
	}
	lines.Issue()
}

// forgottenAt returns the horizon from which a copy can neither count nor stop another from counting.
func (r *run) forgottenAt(family *feature.Family, time int64) int64 {
	return time + family.Longest + r.Defs.IDMemory
}
