package check

import (
	"slices"

	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/spin"
)

// A total is what a bucket or a window holds of the events that were sent, and of those that were acknowledged.
// An event is sent in the bucket of its latest copy and acknowledged in that of its earliest, since either may win.
type total struct{ sent, acked int64 }

func (t *total) add(other total) {
	t.sent += other.sent
	t.acked += other.acked
}

// A bucket is a link in a counter's list, which runs from the newest to the oldest.
type bucket struct {
	total
	number int64
	next   int32 // 0 ends the list
}

// sums are a counter's totals from the bucket first on, and from the one after it on.
type sums struct {
	first        int64
	window, next total
}

func (s *sums) add(number int64, change total) {
	if number >= s.first {
		s.window.add(change)
	}
	if number > s.first {
		s.next.add(change)
	}
}

// A counter is one feature of one key. Its latest sums are kept, so that a hot key's list isn't walked each time.
type counter struct {
	sums
	newest int32 // its first bucket
}

// A ledger is the record of some keys. Its tables hold no pointers, so the garbage collector doesn't scan them.
type ledger struct {
	spin.Mutex
	keys     table[int32] // the position of each one's first counter
	counters []counter
	buckets  []bucket // the first is unused
	free     int32
}

func (l *ledger) init(counters int) {
	l.keys = newTable[int32](counters / 2)
	l.counters, l.buckets = touched[counter](0, counters), touched[bucket](1, 1+counters)
}

// touched makes a slice whose page faults are taken before the run.
func touched[T any](length, capacity int) []T {
	s := make([]T, capacity)
	clear(s)
	return s[:length]
}

// place finds a key's counters, or makes so many.
func (l *ledger) place(key uint64, counters int) int32 {
	first, found := l.keys.add(key)
	if !found {
		*first, l.counters = int32(len(l.counters)), slices.Grow(l.counters, counters)[:len(l.counters)+counters]
	}
	return *first
}

// warm fetches a key's counters side by side, and then their newest buckets. Another core is likely to have them.
func (l *ledger) warm(first int32, count int) {
	var lines prefetch.List
	counters := l.counters[first:][:count]
	lines.WriteSpan(prefetch.Elements(counters))
	lines.Issue()
	for i := range counters {
		lines.Write(prefetch.Address(&l.buckets[counters[i].newest]))
	}
	lines.Issue()
}

// add changes one bucket of a counter.
func (l *ledger) add(c *counter, number int64, change total) {
	var before int32
	at := c.newest
	for at != 0 && l.buckets[at].number > number {
		before, at = at, l.buckets[at].next
	}
	if at == 0 || l.buckets[at].number != number {
		at = l.newBucket(bucket{number: number, next: at})
		if before == 0 {
			c.newest = at
		} else {
			l.buckets[before].next = at
		}
	}
	l.buckets[at].add(change)
	c.add(number, change)
}

func (l *ledger) newBucket(b bucket) int32 {
	at := l.free
	if at == 0 {
		l.buckets = append(l.buckets, b)
		return int32(len(l.buckets) - 1)
	}
	l.free, l.buckets[at] = l.buckets[at].next, b
	return at
}

// sum adds up a counter from the bucket first on. On the way it frees buckets that are older than keep.
func (l *ledger) sum(c *counter, first, keep int64) *sums {
	if c.first == first {
		return &c.sums
	}
	c.sums = sums{first: first}
	for at := c.newest; at != 0; at = l.buckets[at].next {
		b := &l.buckets[at]
		c.add(b.number, b.total)
		for old := b.next; old != 0 && l.buckets[old].number < keep; old = b.next {
			b.next, l.buckets[old].next, l.free = l.buckets[old].next, l.free, old
		}
	}
	return &c.sums
}

// raise moves a member of a counter up to the given buckets, where they are later than its own.
func (l *ledger) raise(c *counter, m, to member) {
	if to.sent > m.sent {
		l.move(c, m.sent, to.sent, total{sent: 1})
	}
	if to.acked > m.acked {
		l.move(c, m.acked, to.acked, total{acked: 1})
	}
}

// move takes an amount out of one bucket, unless that is 0, and puts it in another.
func (l *ledger) move(c *counter, from, to int64, amount total) {
	if from != 0 {
		l.add(c, from, total{-amount.sent, -amount.acked})
	}
	l.add(c, to, amount)
}
