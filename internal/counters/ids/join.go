package ids

import "slices"

const (
	// Join waits for joinEvery new batches, since it moves those that the log lacks.
	joinEvery = 16
	// It passes over a batch that the log still lacks when mostUnjoined have come after it. It takes as many at a time, in about 100 µs.
	mostUnjoined = 2048
)

// Join puts batches of its own in the place of the logged ones: one for all that follow each other in memory, and are in the same entry.
// Every collection of garbage would otherwise follow the pointers of each recent frame. See journal/short-collections.md.
func (x *Index) Join() {
	if x.added < joinEvery {
		return
	}
	x.added = 0
	kept, next := x.joined, x.joined
	for ; next < min(len(x.batches), x.joined+mostUnjoined); next++ {
		b := x.batches[next]
		entry := b.Entry()
		if entry == 0 && len(x.batches)-next <= mostUnjoined {
			break
		}
		if entry != 0 {
			if kept > 0 && x.batches[kept-1].absorb(b, entry) {
				continue
			}
			b = &Batch{Rows: b.Rows, Index: entry, HeldAt: b.HeldAt, Follows: b.Follows, Extra: b.Extra, position: b.position, erasures: b.erasures, joins: true}
		}
		x.batches[kept], x.starts[kept] = b, b.position
		kept++
	}
	x.batches, x.starts, x.joined = slices.Delete(x.batches, kept, next), slices.Delete(x.starts, kept, next), kept
}

// absorb extends a batch by the next one, and reports false if it can't.
func (b *Batch) absorb(next *Batch, entry uint64) bool {
	after := b.Rows[len(b.Rows):cap(b.Rows)]
	if !b.joins || b.Index != entry || b.erasures != next.erasures ||
		len(next.Rows) == 0 || len(after) < len(next.Rows) || &after[0] != &next.Rows[0] {
		return false
	}
	b.Rows, b.HeldAt = b.Rows[:len(b.Rows)+len(next.Rows)], next.HeldAt
	b.Follows, b.Extra = min(b.Follows, next.Follows), b.Extra+next.Extra
	return true
}
