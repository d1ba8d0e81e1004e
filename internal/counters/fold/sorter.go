package fold

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// A part of itemsPerPart is sorted within a core's own cache. More than 1<<mostPartBits can't be filled side by side.
	itemsPerPart = 1 << 12
	mostPartBits = 10
	itemsPerPage = 1 << 7
	// itemsPerStep take about 100 µs.
	itemsPerStep = 1 << 10
	// pagesPerSlab is the most that an arena takes at once.
	pagesPerSlab = 1 << 8
	// A part has sparePages more than usual: the open ones, and some for chance.
	sparePages = 4
)

// An arena hands out memory that is all given back at once.
type arena[T any] struct {
	slabs [][]T
	used  int // of the last
}

// take returns no items, with room for n.
func (a *arena[T]) take(n, page int) []T {
	if !a.hasRoom(n) {
		size := max(n, page*min(1<<min(len(a.slabs), 20), pagesPerSlab))
		a.slabs, a.used = append(a.slabs, offheap.Make[T](offheap.ForJobs, size)), 0
	}
	return a.extend(0, n)
}

func (a *arena[T]) hasRoom(n int) bool {
	return len(a.slabs) > 0 && a.used+n <= len(a.slabs[len(a.slabs)-1])
}

// extend returns the last items that were taken, with room for n more. The arena must have that room.
func (a *arena[T]) extend(last, n int) []T {
	items := a.slabs[len(a.slabs)-1][a.used-last : a.used : a.used+n]
	a.used += n
	return items
}

func (a *arena[T]) free() {
	for _, slab := range a.slabs {
		offheap.Free(slab)
	}
	*a = arena[T]{}
}

// A dealer is one lane's way into a sorter. It deals items into parts by their keys' first bits.
type dealer struct {
	arena    arena[item]
	partBits uint8
	open     []openPage // each part's last
	full     [][][]item
	lines    prefetch.List
}

// An openPage has room for more items. It takes fewer instructions to fill than a slice.
type openPage struct {
	items      *[itemsPerPage]item
	from, next uint32 // the items between them have yet to be collected
}

func (d *dealer) newPage() openPage {
	return openPage{items: (*[itemsPerPage]item)(d.arena.take(itemsPerPage, itemsPerPage)[:itemsPerPage])}
}

// start readies the dealer for a sorter, which has so many dealers.
func (d *dealer) start(s *sorter, dealers int) {
	d.partBits, d.open, d.full = s.partBits, make([]openPage, len(s.parts)), make([][][]item, len(s.parts))
	pages := s.usualPages/dealers + sparePages
	lists := make([][]item, len(s.parts)*pages)
	for part := range d.open {
		d.open[part], d.full[part] = d.newPage(), lists[part*pages:][:0:pages]
	}
}

// free ends the items that it has dealt.
func (d *dealer) free() {
	d.arena.free()
	*d = dealer{}
}

// add asks for the line that the part fills next, since too many are open for the CPU to foresee that.
func (d *dealer) add(key event.Hash, h head, wide uint64, narrow uint32) {
	part := key.Hi >> 1 >> ((63 - d.partBits) & 63)
	page := &d.open[part]
	it := &page.items[page.next%itemsPerPage]
	it.hi, it.lo, it.narrow, it.wide, it.head = key.Hi, key.Lo, narrow, wide, h
	if page.next++; page.next == itemsPerPage {
		d.turnPage(part)
		return
	}
	d.lines.Write(prefetch.Address(it) + unsafe.Sizeof(*it))
}

func (d *dealer) turnPage(part uint64) {
	page := &d.open[part]
	d.full[part], *page = append(d.full[part], page.items[page.from:]), d.newPage()
}

// A sorter groups items by key. Its parts are ranges of keys, in order, and each is sorted by itself.
type sorter struct {
	partBits   uint8
	parts      [][][]item // in pages
	usualPages int        // of a part
	items      int64
}

// newSorter returns one for about so many items.
func newSorter(items int64) *sorter {
	partBits := uint8(min(bits.Len64(uint64(items/itemsPerPart)), mostPartBits))
	return &sorter{partBits: partBits, parts: make([][][]item, 1<<partBits), usualPages: int(items >> partBits / itemsPerPage)}
}

// collect takes what has been dealt so far.
func (s *sorter) collect(d *dealer) {
	for part := range d.open {
		page := &d.open[part]
		s.items += int64(page.next - page.from)
		for _, full := range d.full[part] {
			s.items += int64(len(full))
		}
		if s.parts[part] == nil { // it takes the list over
			s.parts[part], d.full[part] = d.full[part], nil
		}
		s.parts[part] = append(append(s.parts[part], d.full[part]...), page.items[page.from:page.next])
		d.full[part], page.from = d.full[part][:0], page.next
	}
}

// A table is where a lane sorts a part.
type table struct {
	sorted []item
	ends   []uint32
	lines  prefetch.List
}

func (t *table) makeRoom(items int) {
	if items < len(t.sorted) {
		return
	}
	t.free()
	items += items/4 + 1
	t.sorted, t.ends = offheap.Make[item](offheap.ForJobs, items), offheap.Make[uint32](offheap.ForJobs, 2*items)
}

func (t *table) free() {
	offheap.Free(t.sorted)
	offheap.Free(t.ends)
	*t = table{}
}

// eachIn visits the items of each key in a part, in the order of the keys, and those of one key in the order in which they were collected.
func (s *sorter) eachIn(part int, on *table, pace func() error, visit func(sameKey []item) error) error {
	return eachKey(s.sort(on, s.parts[part]), pace, visit)
}

// eachKey visits the items of each key among some that are sorted.
func eachKey(sorted []item, pace func() error, visit func(sameKey []item) error) error {
	for from, paceAt := 0, 0; from < len(sorted); {
		to := from + 1
		for to < len(sorted) && sorted[to].hi == sorted[from].hi && sorted[to].lo == sorted[from].lo {
			to++
		}
		err := visit(sorted[from:to])
		if from = to; err == nil && to >= paceAt {
			paceAt, err = to+itemsPerStep, pace()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sameKeyCount counts the first items, as far as they have one key.
func sameKeyCount(items []item) int {
	n := 1
	for n < len(items) && items[n].hi == items[0].hi && items[n].lo == items[0].lo {
		n++
	}
	return n
}

// sort counts on the keys being uniform: it deals them into more piles than there are items, and sorts the few that share one.
func (s *sorter) sort(on *table, pages [][]item) []item {
	count := 0
	for _, page := range pages {
		count += len(page)
	}
	width := uint8(bits.Len(uint(count)))
	left, right := s.partBits&63, (64-max(width, 1))&63
	on.makeRoom(count)
	dst, ends := on.sorted[:count], on.ends[:max(1<<width, 2)]
	clear(ends)
	for n, page := range pages {
		if n+1 < len(pages) {
			on.lines.ReadSpan(prefetch.Elements(pages[n+1]))
		}
		for i := range page {
			ends[page[i].hi<<left>>right]++
		}
	}
	var start uint32
	for i, size := range ends {
		ends[i], start = start, start+size
	}
	for _, page := range pages {
		for i := range page {
			end := &ends[page[i].hi<<left>>right]
			dst[*end] = page[i]
			*end++
		}
	}
	for i := 1; i < len(dst); i++ {
		if dst[i].hi <= dst[i-1].hi && dst[i].before(&dst[i-1]) {
			pile, from := dst[i].hi<<left>>right, uint32(0)
			if pile > 0 {
				from = ends[pile-1]
			}
			sortPile(dst[from:ends[pile]])
			i = int(ends[pile]) - 1
		}
	}
	return dst
}

func sortPile(pile []item) {
	const few = 16
	if len(pile) > few {
		slices.SortStableFunc(pile, func(a, b item) int { return cmp.Or(cmp.Compare(a.hi, b.hi), cmp.Compare(a.lo, b.lo)) })
		return
	}
	for i := 1; i < len(pile); i++ {
		for at := i; at > 0 && pile[at].before(&pile[at-1]); at-- {
			pile[at], pile[at-1] = pile[at-1], pile[at]
		}
	}
}
