package ids

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// A slot is a fingerprint of an id, a kind, and the low bits of a row's position. Zero is a slot that was never used.
type slot uint64

const (
	positionBits    = 36
	kindBits        = 2
	fingerprintBits = 64 - kindBits - positionBits
	partBits        = 10
)

// The kinds of slot.
const (
	sole        = iota // no other copy is within the id memory, but for equal ones of the same call
	soleShared         // likewise, but another call has brought an equal one
	plural             // one of a few copies, each with a slot
	withHistory        // the id has a history, and the position is only that of its last use
)

func fingerprint(id event.Hash) uint64 { return max(id.Hi%(1<<fingerprintBits), 1) }

func newSlot(id event.Hash, kind int, position uint64) slot {
	return slot((fingerprint(id)<<kindBits|uint64(kind))<<positionBits | position%(1<<positionBits))
}

func (s slot) fingerprint() uint64 { return uint64(s) >> (kindBits + positionBits) }
func (s slot) kind() int           { return int(s >> positionBits % (1 << kindBits)) }

// A table finds the rows that may have an id. A slot whose row has been dropped is free, so nothing is ever deleted.
// It is in many parts, so that growing one takes no time.
type table struct {
	parts       [1 << partBits]part
	oldest, end uint64 // the positions that are held
	bytes       int64
	use         offheap.Use
}

type part struct {
	slots []slot // linear probing
	used  int    // slots that aren't zero
}

func (t *table) partOf(id event.Hash) *part { return &t.parts[id.Hi>>(64-partBits)] }

func (p *part) home(fingerprint uint64) int {
	return int(fingerprint * uint64(len(p.slots)) >> fingerprintBits)
}

func (t *table) position(s slot) (position uint64, held bool) {
	position = t.oldest + (uint64(s)-t.oldest)%(1<<positionBits)
	return position, position <= t.end
}

// prefetch asks for some ids' parts, which another core may have changed, and then for their slots.
func (t *table) prefetch(ids []Probe) {
	var lines prefetch.List
	for i := range ids {
		lines.Write(prefetch.Address(t.partOf(ids[i].ID)))
	}
	lines.Issue()
	for i := range ids {
		if p := t.partOf(ids[i].ID); p.slots != nil {
			lines.Write(prefetch.Address(&p.slots[p.home(fingerprint(ids[i].ID))]))
		}
	}
	lines.Issue()
}

// find appends the slots that may be the id's, and returns a free one for take. They are valid until the next find.
func (t *table) find(dst []*slot, id event.Hash) (_ []*slot, free *slot) {
	p, wanted := t.partOf(id), fingerprint(id)
	if 4*p.used >= 3*len(p.slots) {
		t.rebuild(p, id.Hi>>(64-partBits))
	}
	for i := p.home(wanted); ; i++ {
		if i == len(p.slots) {
			i = 0
		}
		s := &p.slots[i]
		_, held := t.position(*s)
		if free == nil && (*s == 0 || !held) {
			free = s
		}
		if *s == 0 {
			return dst, free
		}
		if s.fingerprint() == wanted && held {
			dst = append(dst, s)
		}
	}
}

func (t *table) take(free *slot, id event.Hash, kind int, position uint64) {
	if *free == 0 {
		t.partOf(id).used++
	}
	*free = newSlot(id, kind, position)
}

// rebuild leaves out the free slots. Parts get different shares of room, so that they don't all fill at once.
func (t *table) rebuild(p *part, number uint64) {
	old, held := p.slots, 0
	for _, s := range old {
		if _, ok := t.position(s); ok && s != 0 {
			old[held] = s
			held++
		}
	}
	*p = part{slots: offheap.Zeroed[slot](t.use, 8+2*held+held*int(number)>>partBits), used: held}
	for _, s := range old[:held] {
		i := p.home(s.fingerprint())
		for p.slots[i] != 0 {
			if i++; i == len(p.slots) {
				i = 0
			}
		}
		p.slots[i] = s
	}
	t.bytes += 8 * int64(len(p.slots)-len(old))
	offheap.Free(old)
}

func (t *table) free() {
	for i := range t.parts {
		offheap.Free(t.parts[i].slots)
		t.parts[i] = part{}
	}
	t.bytes = 0
}
