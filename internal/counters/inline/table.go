package inline

import (
	"encoding/binary"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const partBits = 11

// A slot is the middle 32 bits of a key, and the ref of its entry. Zero is free.
type slot uint64

func (s slot) tag() uint32 { return uint32(s >> 32) }
func (s slot) ref() ref    { return ref(s) }

// An entry is the rest of a key (8), its place's class (1), a stamp (2), and the record with whatever follows it.
type entry []byte

const (
	classAt, stampAt, recordAt = 8, 9, 11
	// A stamp's low bits are the Epoch in which its record was last changed or loaded.
	epochMask = 1<<epochBits - 1
	// seenAgain marks a stamp whose key has been touched more than once.
	seenAgain = 1 << epochBits
	// asLoaded marks one whose record hasn't changed since it came from the runs.
	asLoaded = seenAgain << 1
)

func keyRest(key event.Hash) uint64 { return key.Hi>>32<<32 | uint64(key.Lo) }

func (e entry) class() class          { return class(e[classAt]) }
func (e entry) stamp() uint16         { return binary.LittleEndian.Uint16(e[stampAt:]) }
func (e entry) setStamp(stamp uint16) { binary.LittleEndian.PutUint16(e[stampAt:], stamp) }

// record returns nil for no entry.
func (e entry) record() []byte {
	if e == nil {
		return nil
	}
	return e[recordAt:]
}

// A table holds the resident records of one worker. Its index is in many parts, so that growing one takes no time.
type table struct {
	parts      [1 << partBits]part
	heap       heap
	long       longRecords
	compacted  place // how far compacting has come
	slotBytes  int64
	keys, once int // once counts the keys that aren't seenAgain
}

type part struct {
	slots []slot // linear probing
	keys  int
}

// A spot is where a key is, or would go. It is valid until a key is added or removed.
type spot struct {
	part  *part
	at    int
	entry entry // nil if the key is absent
}

// bytes returns the memory that the table has.
func (t *table) bytes() int64 { return t.heap.bytes + t.heap.unused + t.long.bytes + t.slotBytes }

// needs returns the most that its records can come to. Unlike bytes, that falls as soon as one is removed.
func (t *table) needs() int64 {
	return t.heap.bytes + t.heap.bytes/unusedShare + t.long.bytes + t.slotBytes
}

func (t *table) partOf(key event.Hash) *part { return &t.parts[key.Hi>>(64-partBits)] }

func (p *part) home(tag uint32) int { return int(uint64(tag) * uint64(len(p.slots)) >> 32) }

func (p *part) after(i int) int {
	if i++; i == len(p.slots) {
		return 0
	}
	return i
}

// prefetchPart is the first of three steps that bring a key into the CPU's cache.
func (t *table) prefetchPart(lines *prefetch.List, key event.Hash) {
	lines.Read(prefetch.Address(t.partOf(key)))
}

// prefetchSlot is the second.
func (t *table) prefetchSlot(lines *prefetch.List, key event.Hash) {
	if p := t.partOf(key); p.slots != nil {
		address := prefetch.Address(&p.slots[0]) + 8*uintptr(p.home(uint32(key.Hi)))
		lines.Write(address)
		lines.Read(address + 48)
	}
}

// prefetchEntry is the third. It reports whether the key seems to be resident.
func (t *table) prefetchEntry(lines *prefetch.List, key event.Hash) bool {
	p := t.partOf(key)
	if p.slots == nil {
		return false
	}
	for i := p.home(uint32(key.Hi)); p.slots[i] != 0; i = p.after(i) {
		if s := p.slots[i]; s.tag() == uint32(key.Hi) {
			address := prefetch.Address(&t.heap.at(s.ref())[0])
			lines.Write(address)
			lines.Write(address + prefetch.LineSize)
			return true
		}
	}
	return false
}

func (t *table) find(key event.Hash) spot {
	p := t.partOf(key)
	if p.slots == nil {
		return spot{part: p}
	}
	for i := p.home(uint32(key.Hi)); ; i = p.after(i) {
		s := p.slots[i]
		if s == 0 {
			return spot{p, i, nil}
		}
		if s.tag() == uint32(key.Hi) {
			if e := t.heap.at(s.ref()); binary.LittleEndian.Uint64(e) == keyRest(key) {
				return spot{p, i, e}
			}
		}
	}
}

// put stores a key's record. It moves only when it has outgrown its place, or uses under half of it.
func (t *table) put(s spot, key event.Hash, record []byte, stamp uint16) {
	size := recordAt + len(record)
	t.takePaged(s)
	if s.entry == nil {
		if s.part.keys++; 4*s.part.keys > 3*len(s.part.slots) {
			t.grow(s.part, key.Hi>>(64-partBits))
			s = t.find(key)
		}
		t.keys++
	} else if t.forget(s.entry); size > s.entry.class().size() || 2*size < s.entry.class().size() {
		t.heap.give(s.part.slots[s.at].ref(), s.entry.class())
		s.entry = nil
	}
	if s.entry == nil {
		r := t.heap.take(classFor(size))
		s.entry, s.part.slots[s.at] = t.heap.at(r), slot(key.Hi<<32|uint64(r))
		binary.LittleEndian.PutUint64(s.entry, keyRest(key))
		s.entry[classAt] = byte(classFor(size))
	}
	if s.entry.setStamp(stamp); stamp&seenAgain == 0 {
		t.once++
	}
	copy(s.entry[recordAt:], record)
}

// forget takes an entry's stamp out of the counts.
func (t *table) forget(e entry) {
	if e.stamp()&seenAgain == 0 {
		t.once--
	}
}

// grow gives each part its own sizes, so that they don't all fill at once.
func (t *table) grow(p *part, number uint64) {
	old := p.slots
	p.slots = offheap.Zeroed[slot](offheap.ForRequests, len(old)*3/2+8+int(number%5)+int(number)*min(len(old), 64)>>(partBits+1))
	for _, s := range old {
		if s != 0 {
			i := p.home(s.tag())
			for p.slots[i] != 0 {
				i = p.after(i)
			}
			p.slots[i] = s
		}
	}
	t.slotBytes += 8 * int64(len(p.slots)-len(old))
	offheap.Free(old)
}

// remove takes a key out, and moves back those that had been pushed past it.
func (t *table) remove(s spot) {
	p, hole := s.part, s.at
	t.takePaged(s)
	t.forget(s.entry)
	t.heap.give(p.slots[hole].ref(), s.entry.class())
	t.keys, p.keys = t.keys-1, p.keys-1
	for i := p.after(hole); p.slots[i] != 0; i = p.after(i) {
		if n := len(p.slots); (i-p.home(p.slots[i].tag())+n)%n >= (i-hole+n)%n {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = 0
}

// removeIf looks at the keys in a few slots of a part.
func (t *table) removeIf(p *part, from, to int, goes func(slot, entry) bool) {
	var lines prefetch.List
	for _, each := range p.slots[from:to] {
		if each != 0 {
			lines.Read(prefetch.Address(&t.heap.at(each.ref())[0]))
		}
	}
	lines.Issue()
	for at := from; at < to; {
		if each := p.slots[at]; each != 0 && goes(each, t.heap.at(each.ref())) {
			t.remove(spot{p, at, t.heap.at(each.ref())}) // another key may take the slot
		} else {
			at++
		}
	}
}

func (t *table) release() {
	for i := range t.parts {
		offheap.Free(t.parts[i].slots)
	}
	t.heap.release()
	*t = table{}
}
