package runs

import (
	"math"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/space"
)

const (
	// mergedAtOnce trades the bytes that are written again against the filters that a look-up asks.
	mergedAtOnce = 6
	manyRuns     = 3 * mergedAtOnce
	// A run spans at most this share of the log's retention, since it leaves the disk whole.
	spansPerRetention = 8
)

// Mergeable returns some consecutive runs that are worth merging, or nil. None is over a quarter of them, or the largest
// would be written again for little. Among many runs, half will do. Their merge leaves the disk its reserve.
func (s Set) Mergeable(retention int64) Set {
	share := int64(4)
	if len(s) > manyRuns {
		share = 2
	}
	for end := len(s); end >= mergedAtOnce; end-- {
		some := s[end-mergedAtOnce : end]
		first, last, total := some[0], some[len(some)-1], some.Sizes().Disk
		balanced := !slices.ContainsFunc(some, func(r *Run) bool { return share*r.size > total })
		if balanced && last.Made-first.Made <= retention/spansPerRetention && first.folder.Space.Fits(total, space.Reserve) {
			return some
		}
	}
	return nil
}

// Merge writes the runs as one. It reads each once, in sequence, and blocks.
// It leaves out only what had expired for the last, so that the runs after them can be made again just as they were.
func (s Set) Merge(scan Scan) (*Run, error) {
	last := s[len(s)-1]
	info := Info{After: s[0].After, Through: last.Through, Exact: last.Exact, Made: s[0].Made, Horizon: last.Horizon, First: math.MaxInt64}
	scan.Horizon = info.Horizon
	var counts [tableCount]int64
	for _, r := range s {
		info.First, info.Last, info.Displaced = min(info.First, r.First), max(info.Last, r.Last), append(info.Displaced, r.Displaced...)
		for t := range r.tables {
			if r.tables[t].until > scan.Horizon {
				counts[t] += r.tables[t].count
			}
		}
	}
	w := s[0].folder.NewWriter(scan.Priority, info, s.Sizes().Disk)
	if w.Pace = scan.Pace; info.Exact {
		w.grain = max(scan.Grain, 1)
	}
	var indexes []uint64
	var value []byte
	w.Begin(IDs, counts[IDs])
	err := s.each(&scan, IDs, func(id event.Hash, at []*cursor) error {
		indexes = indexes[:0]
		for _, c := range at {
			indexes = decodeIndexes(indexes, c.run.After, c.value)
		}
		if len(at) > 1 { // each may say ids.ByKey
			slices.Sort(indexes)
			indexes = slices.Compact(indexes)
		}
		value = AppendIndexes(value[:0], info.After, indexes)
		w.Add(id, value, math.MaxInt64)
		return w.err
	})
	for t := Members; t <= Keys && err == nil; t++ {
		w.Begin(t, counts[t])
		err = s.EachRecord(&scan, t, func(key event.Hash, shape *record.Shape, sum []byte) error {
			w.Add(key, sum, shape.Until(record.Newest(sum)))
			return w.err
		})
	}
	return w.Finish(err)
}
