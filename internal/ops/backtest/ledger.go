package backtest

import (
	"container/heap"
	"maps"
	"math/bits"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/feature"
)

// A ledger has every value in one key's extremes. A record ranks only the best few of a bucket, and once copies
// have displaced those, a replica finds the next in its log. The ledger stands in for that.
type ledger struct {
	buckets   map[bucket]*values
	displaced map[bucket]bool // those that have lost a value since they were last ranked
	kept      int             // the buckets that the last sweep left
}

type bucket struct {
	feature *feature.Feature
	start   int64
}

func (b bucket) expired(asOf int64) bool { return b.start < b.feature.WindowStart(asOf) }

// values are those that were added, less those that were taken back.
type values struct{ added, takenBack bestFirst }

func newLedger() *ledger {
	return &ledger{buckets: map[bucket]*values{}, displaced: map[bucket]bool{}}
}

func (l *ledger) enter(c *record.Change, asOf int64) {
	for m := c.Features & c.Shape.Extremes &^ c.Shape.Before(c.Time, asOf); m != 0; m &= m - 1 {
		f := c.Shape.Group.Features[bits.TrailingZeros8(m)]
		at, value := bucket{f, f.BucketStart(c.Time)}, c.Time
		if f.Kind.Input() == feature.OfAmounts {
			value = int64(c.Operands[f.Operand].Hi)
		}
		v := l.buckets[at]
		if v == nil {
			none := bestFirst{least: f.Kind.KeepsLeast()}
			v = &values{none, none}
			l.buckets[at] = v
		}
		if c.Undo {
			l.displaced[at] = true
			heap.Push(&v.takenBack, value)
		} else {
			heap.Push(&v.added, value)
		}
	}
	if len(l.buckets) > 2*l.kept {
		maps.DeleteFunc(l.buckets, func(b bucket, _ *values) bool { return b.expired(asOf) })
		maps.DeleteFunc(l.displaced, func(b bucket, _ bool) bool { return b.expired(asOf) })
		l.kept = len(l.buckets)
	}
}

func (l *ledger) rank(worker *inline.Alone, asOf int64) {
	for b := range l.displaced {
		if !b.expired(asOf) {
			worker.Rank(b.feature.Bit, b.start, l.buckets[b].fill)
		}
	}
	clear(l.displaced)
}

// fill adds the best values, and one that doesn't fit, which tells the ranking that there are more.
func (v *values) fill(r *record.Ranking) {
	var best []int64
	for full := false; !full && v.added.Len() > 0; {
		value := v.added.values[0]
		heap.Pop(&v.added)
		if v.takenBack.Len() > 0 && v.takenBack.values[0] == value {
			heap.Pop(&v.takenBack)
			continue
		}
		full, best = r.Shuts(value), append(best, value)
		r.Add(value)
	}
	for _, value := range best {
		heap.Push(&v.added, value)
	}
}

// bestFirst is a heap.
type bestFirst struct {
	values []int64
	least  bool
}

func (h *bestFirst) Len() int      { return len(h.values) }
func (h *bestFirst) Swap(i, j int) { h.values[i], h.values[j] = h.values[j], h.values[i] }
func (h *bestFirst) Push(v any)    { h.values = append(h.values, v.(int64)) }

func (h *bestFirst) Less(i, j int) bool {
	if h.least {
		return h.values[i] < h.values[j]
	}
	return h.values[i] > h.values[j]
}

func (h *bestFirst) Pop() any {
	h.values = h.values[:len(h.values)-1]
	return nil // callers look at the best beforehand
}
