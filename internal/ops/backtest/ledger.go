package backtest

import (
	"cmp"
	"container/heap"
	"maps"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/feature"
)

// A ledger has every event of one key's features that keep only a shortlist. Once copies have displaced the events on one,
// a replica finds the next in its log. The ledger stands in for that.
type ledger struct {
	buckets   map[bucket]*values
	displaced map[bucket]bool // those that have lost an event since they were last ranked
	kept      int             // the buckets that the last sweep left
}

// A bucket is the stretch of a shortlist. A last or a same has only one, whose start is zero.
type bucket struct {
	feature *feature.Feature
	start   int64
}

func (b bucket) expired(asOf int64) bool {
	return !b.feature.Kind.IsRecent() && b.start < b.feature.WindowStart(asOf)
}

// values are those that were added, less those that were taken back.
type values struct{ added, takenBack bestFirst }

func newLedger() *ledger {
	return &ledger{buckets: map[bucket]*values{}, displaced: map[bucket]bool{}}
}

func (l *ledger) enter(c *record.Change, asOf int64) {
	var e record.Edit
	e.Set(c)
	e.Features &^= c.Shape.Before(c.Time, asOf)
	c.Shape.EachEntry(&e, func(bit uint8, entry record.Entry) {
		at := bucket{feature: c.Shape.Group.Features[bit]}
		if !at.feature.Kind.IsRecent() {
			at.start = at.feature.BucketStart(c.Time)
		}
		v := l.buckets[at]
		if v == nil {
			none := bestFirst{of: at.feature}
			v = &values{none, none}
			l.buckets[at] = v
		}
		if c.Undo {
			l.displaced[at] = true
			heap.Push(&v.takenBack, entry)
		} else {
			heap.Push(&v.added, entry)
		}
	})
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

// fill adds the best events, and one that doesn't fit, which tells the list that there are more.
func (v *values) fill(list *record.Shortlist) {
	var best []record.Entry
	for full := false; !full && v.added.Len() > 0; {
		e := v.added.entries[0]
		heap.Pop(&v.added)
		if v.takenBack.Len() > 0 && v.takenBack.entries[0] == e {
			heap.Pop(&v.takenBack)
			continue
		}
		full, best = list.Shuts(e), append(best, e)
		list.Add(e)
	}
	for _, e := range best {
		heap.Push(&v.added, e)
	}
}

// bestFirst is a heap. Only equal entries have the same place in its order.
type bestFirst struct {
	entries []record.Entry
	of      *feature.Feature
}

func (h *bestFirst) Len() int      { return len(h.entries) }
func (h *bestFirst) Swap(i, j int) { h.entries[i], h.entries[j] = h.entries[j], h.entries[i] }
func (h *bestFirst) Push(e any)    { h.entries = append(h.entries, e.(record.Entry)) }

func (h *bestFirst) Less(i, j int) bool {
	a, b := h.entries[i], h.entries[j]
	return cmp.Or(record.Order(h.of, a, b), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Value, b.Value)) < 0
}

func (h *bestFirst) Pop() any {
	h.entries = h.entries[:len(h.entries)-1]
	return nil // callers look at the best beforehand
}
