package audit

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

const mostSamples = 16

// A Result says how the counters compare with a recount of the log.
type Result struct {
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
	// Resident says that Stored is a resident record's value, and Recounted that of the runs.
	Resident bool `json:"resident,omitempty"`
}

func difference(f *feature.Feature, at place, stored, recounted figure) Difference {
	return Difference{Feature: f.Name, Key: at.key.String(), Start: at.start, Stored: int64(stored.low), Recounted: int64(recounted.low)}
}

func (r *Result) note(d Difference) {
	if r.Differences++; len(r.Samples) < mostSamples {
		r.Samples = append(r.Samples, d)
	}
}

// Check compares the exact runs' closed buckets with a recount of the log, and the resident records with all the runs.
// It repairs nothing. It may be called from any thread, works in jobs of the store's host, and calls done on the loop.
func Check(h host.Host, snapshot *counters.Snapshot, asOf, closeAfter int64, done func(Result, error)) {
	if asOf < snapshot.Horizon {
		h.After(0, func() { done(Result{}, ErrExpired) })
		return
	}
	var result Result
	var err error
	residents, running := &residentCheck{host: h, Snapshot: snapshot}, 2
	finish := func(cause error) {
		if err, running = cmp.Or(err, cause), running-1; running > 0 {
			return
		}
		result.Differences += residents.found.Differences
		result.Samples = append(result.Samples, residents.found.Samples...)
		result.Samples = result.Samples[:min(len(result.Samples), mostSamples)]
		done(result, err)
	}
	residents.start(finish)
	h.Go(snapshot.Priority, func() {
		rest := *snapshot
		rest.Memory -= residents.memory()
		cause := checkRuns(newScope(&rest, asOf, closeAfter, shown), &result)
		h.After(0, func() { finish(cause) })
	})
}

// checkRuns compares checksums first, and then the buckets of only those parts of the keys in which they differ.
func checkRuns(s *scope, result *Result) error {
	var compared [feature.MaxFamilies][feature.FamilySize]int64
	defer func() {
		result.Position, result.Compared = s.Position, map[string]int64{}
		for _, f := range s.Rules.Defs.Features {
			result.Compared[f.Name] = compared[f.Slot][f.Bit]
		}
	}()
	sums, r := new(checksumLedger), newRecount(s)
	defer r.free()
	err := s.eachStored(everything, func(key event.Hash, b *record.Bucket) {
		compared[b.Feature.Slot][b.Feature.Bit]++
		sums.stored.add(placeOf(key, b.Feature, b.Start), figureOf(b))
	})
	if result.Digest = sums.stored.digest(); err == nil {
		err = r.run(sums, &sums.totals)
	}
	if err != nil || !slices.Contains(sums.wrong[:], true) {
		return err
	}
	buckets := &bucketLedger{wanted: func(key event.Hash) bool { return sums.wrong[partOf(key)] }}
	buckets.settled = func(keys span) error {
		err := s.eachStored(keys, func(key event.Hash, b *record.Bucket) {
			at, stored := placeOf(key, b.Feature, b.Start), figureOf(b)
			if right := buckets.takeOut(at); buckets.wants(key) && right != stored {
				result.note(difference(b.Feature, at, stored, right))
			}
		})
		if err != nil {
			return err
		}
		return buckets.each(keys, s.Pace, func(missing recounted) error {
			if missing.figure != (figure{}) {
				compared[missing.slot][missing.bit]++
				result.note(difference(missing.feature(s.Rules.Defs), missing.place, figure{}, missing.figure))
			}
			return nil
		})
	}
	return r.run(buckets, nil)
}
