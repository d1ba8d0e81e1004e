package batch

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

const mostSamples = 16

// ErrExpired refuses a moment whose windows reach back before what the view still holds.
var ErrExpired = errors.New("the windows at that time have expired")

// A Scope is the buckets that an audit or export covers: those that are closed and still in their window.
type Scope struct {
	Log
	AsOf, CloseAfter int64
	Memory           func() int64        // about how many bytes to use just now
	Keys             map[event.Hash]bool // unless nil, the only ones to export
}

func (s *Scope) covers(f *feature.Feature, start int64) bool {
	return !f.Hidden && !f.AwaitsBackfill() && start+f.Bucket+s.CloseAfter <= s.AsOf && start >= f.WindowStart(s.AsOf)
}

// An AuditResult says how a version compares with a recount of the log.
type AuditResult struct {
	Position    uint64           `json:"position"`          // the last log entry covered
	Compared    map[string]int64 `json:"compared"`          // buckets, by feature
	Differences int64            `json:"differences"`       // buckets that differ
	Samples     []Difference     `json:"samples,omitempty"` // the first few of them
	Digest      uint64           `json:"digest,string"`     // of the stored buckets; equal on replicas at one position
}

// A Difference is a bucket whose stored value isn't the recounted one. A side that lacks the bucket has zero.
type Difference struct {
	Feature   string `json:"feature"`
	Key       string `json:"key"` // the hash that the key is stored under
	Start     int64  `json:"start"`
	Stored    int64  `json:"stored"`
	Recounted int64  `json:"recounted"`
}

// eachRecord visits, in order of key, the records of the families that are defined.
func (v *Version) eachRecord(s *Scope, visit func(record *Record, value []byte) error) error {
	if s.AsOf < v.Horizon {
		return ErrExpired
	}
	var record Record
	p := pacer{pace: s.Pace}
	return v.Scan(func(key event.Hash, value []byte) error {
		p.did(1)
		if len(value) > 0 && (value[0] == kindPage || value[0] == kindMember || value[0] == kindIndex) {
			return nil
		}
		in := codec.NewReader(value)
		record.read(&in)
		record.key, record.family = key, s.Defs.Family(record.slot)
		if in.Err() != nil || record.family == nil || record.family.Since != record.since {
			return checked(&in, key)
		}
		if err := record.decode(value); err != nil {
			return err
		}
		return visit(&record, value)
	})
}

// eachBucket visits the record's buckets that are in scope.
func (r *Record) eachBucket(s *Scope, visit func(f *feature.Feature, b Bucket) error) (err error) {
	var list buckets
	for _, f := range r.family.Features {
		if list, err = r.buckets(list[:0], f, f.WindowStart(s.AsOf)); err != nil {
			return err
		}
		for _, b := range slices.Backward(list) {
			if !s.covers(f, b.Start) {
				continue
			}
			if err := visit(f, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// Audit recounts the log up to the version's position, and compares every bucket in scope. It repairs nothing.
func (v *Version) Audit(s Scope) (AuditResult, error) {
	a := audit{recount: recount{Scope: s, pacer: pacer{pace: s.Pace}, position: v.Position}}
	defer a.held.Free()
	a.result = AuditResult{Position: v.Position, Compared: map[string]int64{}}
	for _, f := range s.Defs.Features {
		a.result.Compared[f.Name] = 0
	}
	err := v.eachRecord(&s, func(record *Record, _ []byte) error {
		if err := a.compareMissing(&record.key); err != nil {
			return err
		}
		return a.compare(record)
	})
	if err == nil {
		err = a.compareMissing(nil)
	}
	return a.result, err
}

type audit struct {
	recount
	result AuditResult
}

// compareMissing takes the logged keys before a stored one, or all that are left. The view has no record of them.
func (a *audit) compareMissing(before *event.Hash) error {
	for {
		next, err := a.peek()
		if next == nil || before != nil && !next.key.Less(*before) {
			return err
		}
		if err := a.compare(&Record{key: next.key, family: a.Defs.Family(next.slot)}); err != nil {
			return err
		}
	}
}

func (a *audit) compare(record *Record) error {
	recounted, err := a.countKey(record.family, record.key)
	if err != nil {
		return err
	}
	err = record.eachBucket(&a.Scope, func(f *feature.Feature, b Bucket) error {
		id := bucketID{f.Bit, b.Start}
		total, found := recounted[id]
		delete(recounted, id)
		a.note(f, record.key, b, total, found && total == b.Total)
		a.result.Digest += bucketDigest(record.key, f, b)
		return nil
	})
	if len(recounted) == 0 {
		return err
	}
	for _, id := range slices.SortedFunc(maps.Keys(recounted), func(a, b bucketID) int {
		return cmp.Or(cmp.Compare(a.bit, b.bit), cmp.Compare(a.start, b.start))
	}) {
		a.note(record.family.Features[id.bit], record.key, Bucket{Start: id.start}, recounted[id], false)
	}
	return err
}

func (a *audit) note(f *feature.Feature, key event.Hash, stored Bucket, recounted tally.Total, equal bool) {
	a.result.Compared[f.Name]++
	if equal {
		return
	}
	a.result.Differences++
	if len(a.result.Samples) < mostSamples {
		a.result.Samples = append(a.result.Samples, Difference{f.Name, key.String(), stored.Start, stored.Total.Lo, recounted.Lo})
	}
}
