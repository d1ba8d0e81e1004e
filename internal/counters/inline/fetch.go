package inline

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
)

// A table brings many keys into the CPU's cache in four steps: their slots, the search among those, the starts of their entries,
// and the rest. Each step's loop is short and reads the lines itself, so that the CPU has many misses under way at once.

// A hint is what those steps have found: a key's slot, or the free one where it would go. The zero value is none.
type hint struct {
	slot   *slot
	layout uint32 // the table's at the time
	found  bool
}

// fetchedFirst is how far into an entry fetchEntries reaches.
const fetchedFirst = prefetch.LineSize - unit

// fetchSlot reads where the search for a key begins, and where it has usually ended.
func (t *table) fetchSlot(key event.Hash) {
	if p := t.partOf(key); len(p.slots) > 0 {
		home := p.home(tagOf(key))
		t.fetched += byte(p.slots[home] + p.slots[min(home+6, len(p.slots)-1)])
	}
}

// fetchEntry follows fetchSlot, for a key without a target.
func (t *table) fetchEntry(key event.Hash) {
	if p, tag := t.partOf(key), tagOf(key); len(p.slots) > 0 {
		if s := p.slots[p.seek(p.home(tag), tag)]; s != 0 {
			t.fetched += t.heap.at(s.ref())[0]
		}
	}
}

// seek gives a target its hint. It goes by the tag, so the entry that it finds may be another key's.
func (t *table) seek(x *target) {
	if p, tag := t.partOf(x.key), tagOf(x.key); len(p.slots) > 0 {
		s := &p.slots[p.seek(p.home(tag), tag)]
		x.slot, x.layout, x.found = s, t.layout, *s != 0
	} else {
		x.hint = hint{}
	}
}

func (t *table) fetchEntries(found []*target) {
	var sum byte
	for _, x := range found {
		e := t.heap.at(x.slot.ref())
		sum += e[0] + e[min(fetchedFirst, len(e)-1)]
	}
	t.fetched += sum
}

// fetchRest also drops the hints that name other keys' entries, and marks such a target as one to load if it is absent.
func (t *table) fetchRest(found []*target) {
	const most = 16 * prefetch.LineSize
	var sum byte
	for _, x := range found {
		e := entry(t.heap.at(x.slot.ref()))
		if !e.isOf(x.key) {
			x.hint, x.loads = hint{}, t.find(x.key).entry == nil
			continue
		}
		for at := min(e.class().size(), most, len(e)) - 1; at > fetchedFirst; at -= prefetch.LineSize {
			sum += e[at]
		}
	}
	t.fetched += sum
}

// findTarget is find for a target that has no hint, or one that has been through all four steps.
func (t *table) findTarget(x *target) spot {
	switch {
	case x.slot == nil || x.layout != t.layout:
	case x.found:
		return spot{x.slot, t.heap.at(x.slot.ref())}
	case *x.slot == 0:
		return spot{slot: x.slot}
	}
	return t.find(x.key)
}
