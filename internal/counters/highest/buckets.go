package highest

import (
	"math"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
)

// A Bucket is a key's figure for one step of the window, as in an explanation.
type Bucket struct {
	Start int64 `json:"start_ms"`
	Value int64 `json:"value"`
}

// Buckets returns those of a key from a Page, oldest first. It leaves out any that is empty, or has no sure figure of 64 bits.
func (s *Search) Buckets(key Key) (buckets []Bucket, _ error) {
	stored, err := s.reader.Record(runs.Keys, key.Hash)
	if err != nil {
		return nil, err
	}
	stored = slices.Clone(s.sum(&s.room[0], stored, s.keys.find(key.Hash), s.shape)) // the reader's next look-up would overwrite it
	reset, err := s.read(key.Hash, stored, math.MinInt64)
	if err != nil {
		return nil, err
	}
	f := s.feature
	parts := slices.DeleteFunc(s.editor.AppendBuckets(nil, stored, s.shape, s.asOf), func(b record.Bucket) bool {
		return b.Feature != f || b.Overflow || b.Unsure || reset != 0 && b.Start <= reset
	})
	if reset != 0 { // the step that has the reset holds what the later ones leave of the value
		rest := record.Bucket{Start: reset, Value: key.Value}
		for _, later := range parts {
			rest.Value -= later.Value
		}
		if rest.Value != 0 {
			parts = slices.Insert(parts, 0, rest)
		}
	}
	for _, part := range parts {
		start := f.BucketStart(part.Start)
		if last := len(buckets) - 1; last >= 0 && buckets[last].Start == start { // a feature with resets has several steps in a bucket
			buckets[last].Value += part.Value
		} else {
			buckets = append(buckets, Bucket{start, f.Kind.Served(part.Value, s.asOf)})
		}
	}
	return buckets, nil
}
