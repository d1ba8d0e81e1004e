package coldstore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/event"
)

const (
	setSize  = 33 * lineSize // an odd number of lines spreads the headers over the CPU's cache
	setSlots = 31
	setBytes = setSize - 2*lineSize

	// maxCachedValue keeps one value from emptying a set. Longer ones are left to the page cache.
	maxCachedValue = 1000

	maxUses = 3
	// agingPeriod is the number of evictions from a set that cost each of its records one use. It lets
	// a value that was read once more outlive a flood four times as large as the cache.
	agingPeriod = 128
)

// A cacheKey names a key of one store.
type cacheKey struct {
	hash  event.Hash
	owner uint32
}

// A record is a value in the cache, behind its key, owner, commit and expiry.
type record []byte

const recordHeaderSize = event.HashSize + 12

func (r record) key() cacheKey {
	return cacheKey{event.ReadHash(r), binary.LittleEndian.Uint32(r[event.HashSize:])}
}
func (r record) commit() uint32  { return binary.LittleEndian.Uint32(r[event.HashSize+4:]) }
func (r record) expires() expiry { return expiry(binary.LittleEndian.Uint32(r[event.HashSize+8:])) }
func (r record) value() []byte   { return r[recordHeaderSize:] }

func (r record) fill(e *entry, owner, commit uint32) {
	b := binary.LittleEndian.AppendUint32(e.key.Append(r[:0]), owner)
	binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, commit), uint32(e.expires))
	copy(r.value(), e.value)
}

// A set holds the records of the keys that hash to it, packed, oldest first. A miss touches only its first line.
type set struct {
	count     uint8
	evictions uint8
	tags      [setSlots]uint8 // a byte of each key's digest
	uses      [setSlots]uint8
	starts    [setSlots + 1]uint16
	data      [setBytes]byte
}

func (s *set) empty() { s.count, s.evictions, s.starts[0] = 0, 0, 0 }

func (s *set) record(slot int) record { return s.data[s.starts[slot]:s.starts[slot+1]] }

func (s *set) find(key cacheKey, d digest) (slot int, found bool) {
	for tags := s.tags[:s.count]; ; slot++ {
		skip := bytes.IndexByte(tags[slot:], uint8(d))
		if skip < 0 {
			return 0, false
		}
		slot += skip
		if s.record(slot).key() == key {
			return slot, true
		}
	}
}

func (s *set) fits(size int) bool {
	return s.count < setSlots && int(s.starts[s.count])+size <= setBytes
}

// add returns room for a record, which must fit.
func (s *set) add(d digest, size int, uses uint8) record {
	slot := int(s.count)
	s.count++
	s.tags[slot], s.uses[slot], s.starts[slot+1] = uint8(d), uses, s.starts[slot]+uint16(size)
	return s.record(slot)
}

func (s *set) remove(slot int) {
	count, size := int(s.count), uint16(len(s.record(slot)))
	copy(s.data[s.starts[slot]:], s.data[s.starts[slot+1]:s.starts[count]])
	for i := slot + 1; i < count; i++ {
		s.tags[i-1], s.uses[i-1], s.starts[i] = s.tags[i], s.uses[i], s.starts[i+1]-size
	}
	s.count--
}

// evict removes the oldest of the least used records, so keys seen once displace only each other.
func (s *set) evict() {
	uses := s.uses[:s.count]
	least := slices.Min(uses)
	victim := bytes.IndexByte(uses, least)
	s.evictions++
	if least > 0 || s.evictions%agingPeriod == 0 {
		for i, n := range uses {
			uses[i] = max(n, 1) - 1
		}
	}
	s.remove(victim)
}
