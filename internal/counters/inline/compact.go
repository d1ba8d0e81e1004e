package inline

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/platform/offheap"
)

// A free place serves only records of its own class, so records that grow together leave their former places unused.
// Once those pass a share of the bytes in use, and leastUnused, the emptiest chunks are emptied and given back.
const (
	unusedShare = 4
	leastUnused = 2 * smallChunk
	// That takes a round of the table, at leastPace slots for each touch. At full speed it would double a worker's load,
	// so the pace rises only as far as the unused places go on growing: by one for each 1/pacesPerHeap of the bytes in use.
	leastPace, pacesPerHeap = 2, 512
)

// A place is a position among a table's slots.
type place struct{ round, part, slot int }

// next returns the first of some slots, and moves past them. The table must have keys.
func (at *place) next(t *table) (p *part, from, to int) {
	for at.slot >= len(t.parts[at.part].slots) || t.parts[at.part].keys == 0 {
		*at = place{round: at.round + (at.part+1)/len(t.parts), part: (at.part + 1) % len(t.parts)}
	}
	p, from = &t.parts[at.part], at.slot
	at.slot = min(from+slotsAtOnce, len(p.slots))
	return p, from, at.slot
}

func (c *chunk) fullness() float64 { return float64(c.used) / float64(len(c.memory)) }

// startEmptying picks chunks whose records are few enough to have twice for a while.
func (h *heap) startEmptying() {
	var chunks []ref
	for i, c := range h.chunks {
		if c.memory != nil && ref(i) != (h.end-1)>>chunkBits {
			chunks = append(chunks, ref(i))
		}
	}
	// Eviction leaves all about equally full. Among those the highest go first, so that whole huge pages come free.
	mean := float64(h.bytes) / float64(h.bytes+h.unused)
	roughly := func(fullness float64) float64 {
		if fullness < mean/2 || fullness > (mean+3)/4 {
			return fullness
		}
		return mean
	}
	slices.SortStableFunc(chunks, func(first, second ref) int {
		a, b := &h.chunks[first], &h.chunks[second]
		return cmp.Or(cmp.Compare(roughly(a.fullness()), roughly(b.fullness())), cmp.Compare(offheap.Height(b.memory), offheap.Height(a.memory)), cmp.Compare(a.fullness(), b.fullness()))
	})
	clear(h.free[:])
	h.vacated = 0
	var moved int64
	for _, number := range chunks {
		if moved > h.bytes/unusedShare {
			break
		}
		h.chunks[number].emptying, h.emptying, moved = true, h.emptying+1, moved+int64(h.chunks[number].used)
		h.freeIfEmptied(number)
	}
}

// waste returns the unused bytes beyond their share. The room dips during each merge or lap, whose filters exist twice.
// The places that such a dip frees are soon wanted again, so it goes by the most that has been in use, within a quarter.
func (h *heap) waste() int64 {
	usual := min(h.mostBytes, h.bytes+h.bytes/4)
	return h.bytes + h.unused - usual - usual/unusedShare
}

// pace returns how many slots compact looks at for each touch.
func (h *heap) pace() int {
	beyond := max(h.waste()-h.vacated, 0)
	return int(min(leastPace+pacesPerHeap*beyond/(h.bytes+1), slotsPerTouch))
}

// compact follows some touches, and moves records out of the chunks that are being emptied.
func (t *table) compact(touches int) {
	h := &t.heap
	h.mostBytes = max(h.mostBytes, h.bytes)
	if h.emptying == 0 && h.waste() > leastUnused {
		h.startEmptying()
	}
	if h.emptying == 0 {
		t.slotsDue = 0
		return
	}
	t.slotsDue += touches * h.pace()
	for t.slotsDue > 0 && h.emptying > 0 {
		p, from, to := t.compacted.next(t)
		t.moveOut(p, from, to)
		t.slotsDue -= to - from
	}
}

func (t *table) moveOut(p *part, from, to int) {
	lines := &t.lines
	moving := make([]int, 0, slotsAtOnce)
	for at := from; at < to; at++ {
		if r := p.slots[at].ref(); r != 0 && r < firstLarge && t.heap.chunks[r>>chunkBits].emptying {
			moving = append(moving, at)
			lines.Add(&t.heap.at(r)[0])
		}
	}
	lines.Issue()
	for _, at := range moving {
		t.move(t.spotAt(p, at))
	}
}

func (t *table) move(s spot) {
	c, paged := s.entry.class(), t.takePaged(s)
	from, to := s.ref(), t.heap.take(c)
	copy(t.heap.at(to), s.entry[:c.size()])
	*s.slot += slot(to) - slot(from)
	if t.heap.give(from, c); paged != nil {
		t.attach(to, paged)
	}
}
