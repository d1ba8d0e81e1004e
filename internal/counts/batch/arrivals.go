package batch

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// copiesPerPart is few enough to stay in the CPU's cache.
const copiesPerPart = 2048

// An arrival is a copy from the new part of the log: key (12) | family slot (1) | log index (7) | the stored copy.
type arrival []byte

const arrivalHead = event.HashSize + 8

func (a arrival) key() event.Hash { return event.ReadHash(a) }
func (a arrival) slot() uint8     { return a[event.HashSize] }
func (a arrival) index() uint64   { return binary.LittleEndian.Uint64(a[event.HashSize:]) >> 8 }
func (a arrival) copy() stored    { return stored(a[arrivalHead:]) }

// An inbox holds a recompute's arrivals, in parts by the top bits of their keys, and within those in log order.
type inbox struct {
	parts    [1 << sharedBits]spool
	partBits uint
	lines    prefetch.List
}

// reset readies an empty inbox for about so many copies.
func (b *inbox) reset(copies int) {
	b.partBits = uint(min(bits.Len(uint(copies/copiesPerPart)), sharedBits))
}

func (b *inbox) add(key event.Hash, slot uint8, index uint64, fact *feature.Fact) {
	_, item := b.parts[key.Hi>>(64-b.partBits)].add(arrivalHead + storedSize(fact))
	appendCopy(binary.LittleEndian.AppendUint64(key.Append(item[:0]), index<<8|uint64(slot)), fact, fact.Counts)
	b.lines.Write(prefetch.Address(&item[0]) + 3*prefetch.LineSize) // the CPU can't follow so many streams by itself
}

func (b *inbox) free() {
	for i := range b.parts {
		b.parts[i].free()
	}
}
