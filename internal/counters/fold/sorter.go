package fold

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	partBits = 8
	pageSize = 4 << 10
	// mostItem is the longest item, with its key and its length.
	mostItem    = 64
	itemHead    = 1 + event.HashSize
	largestSlab = 1 << 20
	itemsAhead  = 16
)

// An arena hands out memory that is all given back at once.
type arena struct {
	slabs [][]byte
	room  []byte
}

func (a *arena) take(size int) []byte {
	if size > len(a.room) {
		a.room = offheap.Make[byte](offheap.ForJobs, max(size, min(pageSize<<min(len(a.slabs), 20), largestSlab)))
		a.slabs = append(a.slabs, a.room)
	}
	taken := a.room[:0:size]
	a.room = a.room[size:]
	return taken
}

func (a *arena) free() {
	for _, slab := range a.slabs {
		offheap.Free(slab)
	}
	*a = arena{}
}

// A sorter groups small items by key. It appends each to one of many parts, and later sorts a part at a time in the CPU's cache.
type sorter struct {
	arena arena
	open  [1 << partBits][]byte // each part's last page
	full  [1 << partBits][][]byte
	items int64
}

// begin returns room for an item's body, which end must be given.
func (s *sorter) begin(key event.Hash) []byte {
	page := &s.open[key.Hi>>(64-partBits)]
	if cap(*page)-len(*page) < mostItem {
		full := &s.full[key.Hi>>(64-partBits)]
		if len(*page) > 0 {
			*full = append(*full, *page)
		}
		*page = s.arena.take(min(2*mostItem<<min(len(*full), 8), pageSize))
	}
	item := (*page)[len(*page):][:itemHead]
	binary.LittleEndian.PutUint64(item[1:], key.Hi)
	binary.LittleEndian.PutUint32(item[9:], key.Lo)
	return item
}

func (s *sorter) end(key event.Hash, item []byte) {
	item[0] = byte(len(item))
	page := &s.open[key.Hi>>(64-partBits)]
	*page = (*page)[:len(*page)+len(item)]
	s.items++
}

// A place is a key, and where one of its items lies in a part.
type place struct {
	hi     uint64
	lo, at uint32
}

func (p place) compare(q place) int { return cmp.Or(cmp.Compare(p.hi, q.hi), cmp.Compare(p.lo, q.lo)) }

// A group is the items of one key.
type group struct {
	key    event.Hash
	pages  [][]byte
	places []place
}

func (g *group) body(i int) []byte {
	at := g.places[i].at
	item := g.pages[at/pageSize][at%pageSize:]
	return item[itemHead:item[0]]
}

// prefetch asks for the first few items, and returns the rest.
func (g *group) prefetch(places []place) []place {
	var lines prefetch.List
	count := min(len(places), itemsAhead)
	for _, p := range places[:count] {
		lines.Read(prefetch.Address(&g.pages[p.at/pageSize][p.at%pageSize]))
	}
	lines.Issue()
	return places[count:]
}

// each visits the groups in the order of their keys, and calls pace between parts.
func (s *sorter) each(pace func() error, visit func(*group) error) error {
	var found, sorted []place
	var starts []uint32
	var g group
	for part := range s.open {
		g.pages, found = append(append(g.pages[:0], s.full[part]...), s.open[part]), found[:0]
		for number, page := range g.pages {
			for at := 0; at < len(page); at += int(page[at]) {
				found = append(found, place{binary.LittleEndian.Uint64(page[at+1:]), binary.LittleEndian.Uint32(page[at+9:]), uint32(number*pageSize + at)})
			}
		}
		sorted, starts = sortPlaces(sorted, found, starts)
		ahead := sorted
		for rest := sorted; len(rest) > 0; rest = rest[len(g.places):] {
			if len(ahead) > 0 && len(ahead)+itemsAhead > len(rest) {
				ahead = g.prefetch(ahead)
			}
			n := 1
			for n < len(rest) && rest[n].hi == rest[0].hi && rest[n].lo == rest[0].lo {
				n++
			}
			g.key, g.places = event.Hash{Hi: rest[0].hi, Lo: rest[0].lo}, rest[:n]
			if err := visit(&g); err != nil {
				return err
			}
		}
		if len(sorted) >= rowsPerStep || part == 0 {
			if err := pace(); err != nil {
				return err
			}
		}
	}
	return nil
}

// sortPlaces counts on the keys being uniform: it deals them into about as many piles, and sorts the few that share one.
func sortPlaces(dst, places []place, starts []uint32) (_ []place, scratch []uint32) {
	width := bits.Len(uint(len(places)))
	pile := func(p place) uint64 { return p.hi << partBits >> 1 >> (63 - width) }
	starts = slices.Grow(starts[:0], 1<<width+1)[:1<<width+1]
	clear(starts)
	for _, p := range places {
		starts[pile(p)+1]++
	}
	for i := range 1 << width {
		starts[i+1] += starts[i]
	}
	dst = slices.Grow(dst[:0], len(places))[:len(places)]
	for _, p := range places {
		next := &starts[pile(p)]
		dst[*next] = p
		*next++
	}
	from := uint32(0)
	for _, to := range starts[:1<<width] {
		switch shared := dst[from:to]; {
		case len(shared) > 2:
			slices.SortFunc(shared, place.compare)
		case len(shared) == 2 && (shared[0].hi > shared[1].hi || shared[0].hi == shared[1].hi && shared[0].lo > shared[1].lo):
			shared[0], shared[1] = shared[1], shared[0]
		}
		from = to
	}
	return dst, starts
}
