package audit

import (
	"cmp"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

const mostSamples = 16

// A Result says how the counters compare with a recount of the log.
type Result struct {
	Position    uint64           `json:"position"`           // the last log entry covered
	Definitions uint32           `json:"definitions"`        // their version, which may be later than that entry's
	Erasures    int              `json:"erasures,omitempty"` // how many tombstones the buckets are counted with
	Compared    map[string]int64 `json:"compared"`           // closed buckets, by feature
	Differences int64            `json:"differences"`        // buckets that differ
	Resident    int64            `json:"resident,omitempty"` // those of them that are in resident records
	Samples     []Difference     `json:"samples,omitempty"`  // the first few of them
	Digest      uint64           `json:"digest,string"`      // of the stored buckets; equal on replicas with the same Position, Definitions and Erasures
}

// A Difference is a bucket whose stored value isn't the recounted one. A side that lacks the bucket has zero.
type Difference struct {
	Feature   string `json:"feature"`
	Key       string `json:"key"` // the hash that the key is stored under
	Start     int64  `json:"start"`
	Stored    int64  `json:"stored"`
	Recounted int64  `json:"recounted"`
	// Resident says that Stored is a resident record's value, and Recounted that of the runs.
	Resident bool `json:"resident,omitempty"`
	// Members says that the records of some of the feature's distinct members or steps differ. It comes with no key or bucket.
	Members bool `json:"members,omitempty"`
}

func difference(f *feature.Feature, at place, stored, recounted figure) Difference {
	return Difference{Feature: f.Name, Key: at.key.String(), Start: at.start, Stored: int64(stored.low), Recounted: int64(recounted.low)}
}

// Note counts a difference.
func (r *Result) Note(d Difference) {
	if r.Differences++; len(r.Samples) < mostSamples {
		r.Samples = append(r.Samples, d)
	}
}

// Check compares the exact runs with a recount of the log, and the resident records with all the runs.
// The log must keep the identifiers of the erasures that those runs haven't been amended for.
// It repairs nothing. It may be called from any thread, works in jobs of the store's host, and calls done on the loop.
func Check(h host.Host, snapshot *counters.Snapshot, asOf, closeAfter int64, done func(Result, error)) {
	if asOf < snapshot.Horizon {
		h.After(0, func() { done(Result{}, ErrExpired) })
		return
	}
	c := &check{host: h, done: done, closedBy: asOf - closeAfter, residents: residentCheck{host: h, Snapshot: snapshot}, running: 3}
	rest := *snapshot
	rest.Memory, rest.Rules = rest.Memory-c.residents.memory(), rest.Rules.WithErasures(rest.Amended)
	c.scope = newScope(&rest, asOf, OpenBucketsToo, shown)
	c.start(c.sumLog, c.join)
	c.start(c.sumRuns, c.join)
	c.residents.start(c.join)
}

// A check sums up the log and the runs side by side, and then compares the buckets of only those parts of the keys whose
// checksums differ.
type check struct {
	*scope
	host    host.Host
	done    func(Result, error)
	running int
	err     error

	residents residentCheck
	recounted checksumLedger
	members   memberSums // as recounted
	stored    storedSums
	closedBy  int64
	compared  [feature.MaxGroups][feature.GroupSize]int64
	result    Result
}

func (c *check) start(job func() error, then func(error)) {
	c.host.Go(c.Priority, func() {
		err := job()
		c.host.After(0, func() { then(err) })
	})
}

func (c *check) join(err error) {
	switch c.err, c.running = cmp.Or(c.err, err), c.running-1; {
	case c.running > 0:
	case c.err == nil && c.stored.keys != c.recounted.totals:
		c.start(c.findDifferences, c.finish)
	default:
		c.finish(c.err)
	}
}

func (c *check) finish(err error) {
	if err != nil {
		c.done(Result{}, err)
		return
	}
	r, residents := c.result, c.residents.found
	for _, f := range c.Rules.Defs.Features {
		if c.result.Differences == 0 && c.stored.members[f.Slot][f.Bit] != c.members[f.Slot][f.Bit] { // or the buckets have said more
			r.Note(Difference{Feature: f.Name, Members: true})
		}
	}
	r.Position, r.Definitions, r.Erasures = c.Position, c.Rules.Defs.Version, c.Amended.Through()
	r.Digest, r.Compared = c.stored.digest(), map[string]int64{}
	for _, f := range c.Rules.Defs.Features {
		r.Compared[f.Name] = c.compared[f.Slot][f.Bit]
	}
	r.Differences, r.Resident = r.Differences+residents.Differences, residents.Differences
	r.Samples = append(r.Samples, residents.Samples[:min(len(residents.Samples), mostSamples-len(r.Samples))]...)
	c.done(r, nil)
}

func (c *check) sumLog() error {
	r := newRecount(c.scope)
	defer r.free()
	err := r.run(&c.recounted, &c.recounted.totals)
	c.members = r.members
	return err
}

func (c *check) sumRuns() error {
	return c.stored.addAll(c.scope, func(b *record.Bucket) { c.noteCompared(b.Feature, b.Start) })
}

func (c *check) noteCompared(f *feature.Feature, start int64) {
	if start+f.Bucket <= c.closedBy {
		c.compared[f.Slot][f.Bit]++
	}
}

func (c *check) findDifferences() error {
	r := newRecount(c.scope)
	defer r.free()
	buckets := &bucketLedger{wanted: func(key event.Hash) bool { return c.stored.keys[partOf(key)] != c.recounted.totals[partOf(key)] }}
	buckets.settled = func(keys span) error { return c.compareBuckets(buckets, keys) }
	return r.run(buckets, nil)
}

func (c *check) compareBuckets(buckets *bucketLedger, keys span) error {
	err := c.eachStored(runs.Keys, keys, func(key event.Hash, b *record.Bucket) {
		if !buckets.wants(key) {
			return
		}
		at := placeOf(key, b.Feature, b.Start)
		if stored, right := figureOf(b), buckets.takeOut(at); stored != right {
			c.result.Note(difference(b.Feature, at, stored, right))
		}
	})
	if err != nil {
		return err
	}
	return buckets.each(keys, c.Pace, func(missing recounted) error {
		if missing.figure != (figure{}) {
			c.noteCompared(missing.feature(c.Rules.Defs), missing.start)
			c.result.Note(difference(missing.feature(c.Rules.Defs), missing.place, figure{}, missing.figure))
		}
		return nil
	})
}
