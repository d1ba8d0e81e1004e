package inline

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

const (
	// hotFor is about how far back the counts of hot keys go.
	hotFor = 30 * time.Second
	// A key with no more copies than this isn't worth showing.
	ordinaryCopies = 8
)

// A HotKey is a key that has had many copies lately.
type HotKey struct {
	Family *feature.Family
	Key    event.Hash    // the hash that it is stored under
	Copies int           // since it was noticed
	Over   time.Duration // the time in which they came
}

// hotKeys finds the busiest keys in constant space: keys that share a cell wear each other down, and a busy one outlasts the rest.
type hotKeys struct {
	cells [1 << 9]struct {
		key          event.Hash
		lead, copies uint32
		shape        *record.Shape
	}
	since    time.Duration
	previous []HotKey
}

func (h *hotKeys) note(shape *record.Shape, key event.Hash) {
	switch c := &h.cells[key.Hi%uint64(len(h.cells))]; {
	case c.key == key:
		c.lead, c.copies = c.lead+1, c.copies+1
	case c.lead > 0:
		c.lead--
	default:
		c.key, c.lead, c.copies, c.shape = key, 1, 1, shape
	}
}

func (h *hotKeys) current(now time.Duration) (keys []HotKey) {
	for i := range h.cells {
		if c := &h.cells[i]; c.copies > ordinaryCopies {
			keys = append(keys, HotKey{c.shape.Family, c.key, int(c.copies), now - h.since})
		}
	}
	return keys
}

// renew starts counting afresh every so often, and keeps the last result until the new one has had some time.
func (h *hotKeys) renew(now time.Duration) {
	switch age := now - h.since; {
	case h.since == 0 || age > 2*hotFor:
		*h = hotKeys{since: now}
	case age > hotFor:
		*h = hotKeys{since: now, previous: h.current(now)}
	case age > hotFor/10:
		h.previous = nil
	}
}

// HotKeys calls done with the n busiest keys, busiest first.
func (c *Crew) HotKeys(s *Setting, n int, done func([]HotKey)) {
	found := make([][]HotKey, len(c.workers))
	c.onEach(s, func(w *worker) {
		w.hot.renew(w.host.Now())
		if found[w.number] = w.hot.previous; w.hot.previous == nil {
			found[w.number] = w.hot.current(w.host.Now())
		}
	}, func() {
		all := slices.Concat(found...)
		slices.SortStableFunc(all, func(a, b HotKey) int { return cmp.Compare(b.Copies, a.Copies) })
		done(all[:min(n, len(all))])
	})
}
