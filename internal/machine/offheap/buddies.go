package offheap

import "math/bits"

// topOrder is that of the longest run: 2^9 pages.
const topOrder = 9

// buddies keeps free pages in aligned runs of a power of two, and joins two halves as soon as both are free.
type buddies struct {
	firsts [topOrder + 1][]int // of the free runs, by order
	places map[run]int         // where each is in firsts
}

type run struct{ first, order int }

// take cuts pages from the start of the shortest run that has them.
func (b *buddies) take(pages int) (first int, found bool) {
	for order := bits.Len(uint(pages - 1)); order <= topOrder; order++ {
		if firsts := b.firsts[order]; len(firsts) > 0 {
			first = firsts[len(firsts)-1]
			b.remove(run{first, order})
			b.give(first+pages, 1<<order-pages)
			return first, true
		}
	}
	return 0, false
}

// give frees any range of pages.
func (b *buddies) give(first, pages int) {
	for pages > 0 {
		order := min(bits.TrailingZeros(uint(first)), bits.Len(uint(pages))-1, topOrder)
		b.add(run{first, order})
		first, pages = first+1<<order, pages-1<<order
	}
}

func (b *buddies) add(r run) {
	for r.order < topOrder && b.remove(run{r.first ^ 1<<r.order, r.order}) {
		r = run{r.first &^ (1 << r.order), r.order + 1}
	}
	if b.places == nil {
		b.places = map[run]int{}
	}
	b.places[r] = len(b.firsts[r.order])
	b.firsts[r.order] = append(b.firsts[r.order], r.first)
}

func (b *buddies) remove(r run) (wasFree bool) {
	place, wasFree := b.places[r]
	if wasFree {
		firsts := b.firsts[r.order]
		last := firsts[len(firsts)-1]
		firsts[place], b.places[run{last, r.order}] = last, place
		b.firsts[r.order] = firsts[:len(firsts)-1]
		delete(b.places, r)
	}
	return wasFree
}
