package inspect

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Sample is a key, and the features that it has.
type Sample struct {
	Key      event.Hash
	Query    event.Event // has its fields
	Features []string
}

// These bound the reads for a sample, on a log with few keys.
const drawsPerKey, entriesPerDraw = 8, 32

// Sample draws up to so many keys that the log's index can find. Each is from an event in the window of some feature,
// so that short windows are seldom empty.
func (v View) Sample(ctx context.Context, count int, asOf int64) (samples []Sample, _ error) {
	features := slices.DeleteFunc(slices.Clone(v.snapshot.Rules.Defs.Features), func(f *feature.Feature) bool { return f.AwaitsBackfill() })
	var windows []uint64 // for each, the entry after which it lies
	for _, f := range features {
		windows = append(windows, max(v.open.LastBefore(f.WindowStart(asOf), 0, v.through), v.open.Log.First()-1))
	}
	random, drawn := rand.New(rand.NewPCG(uint64(asOf), 0)), map[event.Hash]bool{}
	for draw := 0; len(features) > 0 && len(samples) < count && draw < drawsPerKey*(count+len(features)); draw++ {
		i := random.IntN(len(features))
		if windows[i] >= v.through {
			continue
		}
		found, err := v.keysNear(windows[i], random.Uint64N(v.through-windows[i]), features[i].Group, drawn)
		if err = cmp.Or(err, v.pace(ctx)); err != nil {
			return nil, err
		}
		if len(found) == 0 {
			continue
		}
		sample := found[random.IntN(len(found))]
		for _, f := range features {
			if f.Group == features[i].Group {
				sample.Features = append(sample.Features, f.Name)
			}
		}
		samples, drawn[sample.Key] = append(samples, sample), true
	}
	return samples, nil
}

// keysNear returns a group's keys in one of the entries after an index, but for those that have been drawn.
// It starts so many further on, and passes over entries without rows, which are most on a quiet shard.
func (v View) keysNear(after, start uint64, group *feature.Group, drawn map[event.Hash]bool) (found []Sample, err error) {
	entries, hasRows := v.through-after, false
	for step := uint64(0); step < min(entries, entriesPerDraw) && !hasRows && err == nil; step++ {
		index := after + 1 + (start+step)%entries
		err = v.open.Rows(index, index, func(_ uint64, row *event.Row) error {
			e := &row.Event
			if hasRows = true; !countsOn(row, group) || e.Identifiers&group.ByMask == 0 || drawn[group.Key(e)] {
				return nil
			}
			found = append(found, Sample{Key: group.Key(e)})
			return found[len(found)-1].Query.Decode(bytes.Clone(e.Bytes()))
		})
	}
	return found, err
}
