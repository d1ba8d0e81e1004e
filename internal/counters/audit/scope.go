// Package audit checks a snapshot of the counters against the log, sums it up, and lists its buckets.
//
// The recount is a second opinion, so it shares no deduplication or bucket arithmetic with the paths that it checks.
// The snapshots stay their callers' to release.
package audit

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// OpenBucketsToo is a closeAfter with which every bucket counts as closed.
const OpenBucketsToo = -400 * feature.Day

// ErrExpired refuses a moment whose windows reach back before what the runs still hold.
var ErrExpired = errors.New("the windows at that time have expired")

const (
	// rowsTogether have their cache misses overlapped.
	rowsTogether = 32
	// rowsPerStep take about 100 µs.
	rowsPerStep = 256
)

// A scope is the buckets of a snapshot that a job covers: those that are closed and still in their window.
type scope struct {
	*counters.Snapshot
	asOf   int64
	groups [feature.MaxGroups]groupScope // by slot
	slots  event.GroupMask               // those with any feature that is covered
}

type groupScope struct {
	features uint8 // those that are covered
	// A feature's covered buckets have the times from first, and before end.
	first, end [feature.GroupSize]int64
	earliest   int64 // no older copy has any effect on them
}

// shown reports whether replies rest on the feature.
func shown(f *feature.Feature) bool {
	f = cmp.Or(f.Clears, f)
	return !f.Hidden && !f.AwaitsBackfill()
}

func newScope(snapshot *counters.Snapshot, asOf, closeAfter int64, wanted func(*feature.Feature) bool) *scope {
	s := &scope{Snapshot: snapshot, asOf: asOf}
	for _, group := range s.Rules.Defs.Groups {
		fs := &s.groups[group.Slot]
		fs.earliest = math.MaxInt64
		for _, f := range group.Features {
			if wanted(f) {
				s.slots, fs.features = s.slots|1<<group.Slot, fs.features|1<<f.Bit
				fs.first[f.Bit], fs.end[f.Bit] = f.WindowStart(asOf), f.BucketStart(asOf-closeAfter)
				if f.IsLifetime { // its one bucket never closes
					fs.end[f.Bit] = math.MaxInt64
				}
				fs.earliest = min(fs.earliest, fs.first[f.Bit]-f.IDMemory)
			}
		}
	}
	return s
}

// Overtaken reports whether a log that has let the events before some time go may lack one that an audit as of a moment needs.
func Overtaken(snapshot *counters.Snapshot, asOf, expiredBefore int64) bool {
	s := newScope(snapshot, asOf, OpenBucketsToo, shown)
	return slices.ContainsFunc(s.groups[:], func(fs groupScope) bool { return fs.features != 0 && fs.earliest < expiredBefore })
}

// covers reports whether a time is in one of a feature's covered buckets.
func (s *scope) covers(f *feature.Feature, time int64) bool {
	fs := &s.groups[f.Slot]
	return fs.first[f.Bit] <= time && time < fs.end[f.Bit]
}

// A bucketReader decodes records. What it returns is valid until its next call.
type bucketReader struct {
	editor  record.Editor
	buckets []record.Bucket
}

func (r *bucketReader) covered(s *scope, stored []byte, shape *record.Shape) []record.Bucket {
	r.buckets = r.editor.AppendBuckets(r.buckets[:0], stored, shape, s.asOf)
	kept := r.buckets[:0]
	for i := range r.buckets {
		if b := &r.buckets[i]; s.covers(b.Feature, b.Start) {
			kept = append(kept, *b)
		}
	}
	return kept
}

// eachStored visits the covered buckets that the exact runs have in some parts of the keys or members, in their order.
func (s *scope) eachStored(t runs.Table, in span, visit func(key event.Hash, b *record.Bucket)) error {
	var reader bucketReader
	scan := s.Scan
	scan.From = firstOf(in.from)
	return ignoreEnough(s.Runs.Exact().EachRecord(&scan, t, func(key event.Hash, shape *record.Shape, stored []byte) error {
		if !in.has(key) {
			return errEnough
		}
		buckets := reader.covered(s, stored, shape)
		for i := range buckets {
			visit(key, &buckets[i])
		}
		return nil
	}))
}

// errEnough ends a scan early.
var errEnough = errors.New("enough has been read")

func ignoreEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// eachRows visits the rows that the exact runs cover, a few at a time.
func (s *scope) eachRows(visit func([]event.Row) error) error {
	return s.eachRowsAt(func(_ uint64, rows []event.Row) error { return visit(rows) })
}

// eachRowsAt also gives their entry.
func (s *scope) eachRowsAt(visit func(index uint64, rows []event.Row) error) error {
	if s.Position == 0 {
		return nil
	}
	rows, unpaced := make([]event.Row, rowsTogether), 0
	return s.Log.Scan(1, s.Position, func(index uint64, data []byte) error {
		for len(data) > 0 {
			n := 0
			for ; n < len(rows) && len(data) > 0; n++ {
				size, err := rows[n].Decode(data)
				if err != nil {
					return err
				}
				data = data[size:]
			}
			err := visit(index, rows[:n])
			if unpaced += n; err == nil && unpaced >= rowsPerStep {
				unpaced, err = 0, s.Pace()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
