package runs

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// bitsPerKey has each table's filter wrong about one key in 25,000, 70,000 and 4,000. Every event asks a dozen filters
// for its id and its members, and so does every fold, and each error is a read. Only a cold key asks those of the keys.
var bitsPerKey = [tableCount]int64{IDs: 27, Members: 32, Keys: 20}

// A filter is a Bloom filter in which a key sets one bit in each word of one cache line.
// The lines are in the order of their keys, so sorted keys use it in sequence.
type filter []byte

func linesFor(t Table, keys int64) int { return int(keys*bitsPerKey[t]/(8*prefetch.LineSize)) + 1 }

// filterSize has room for some keys, and can be halved a few times if there turn out to be fewer.
func filterSize(t Table, mostKeys int64) int64 {
	const halvings = 6
	lines := linesFor(t, mostKeys)
	unit := 1 << min(halvings, bits.Len(uint(lines))/2)
	return int64((lines + unit - 1) / unit * unit * prefetch.LineSize)
}

// fittedSize halves a size for as long as that leaves room for some keys.
func fittedSize(t Table, size, keys int64) int64 {
	for size%(2*prefetch.LineSize) == 0 && size/2 >= int64(linesFor(t, keys)*prefetch.LineSize) {
		size /= 2
	}
	return size
}

// lineAt returns where a key's line is in a filter of some size.
func lineAt(key event.Hash, size int64) uint64 {
	line, _ := bits.Mul64(key.Hi, uint64(size)/prefetch.LineSize)
	return line * prefetch.LineSize
}

func (f filter) offset(key event.Hash) uint64 { return lineAt(key, int64(len(f))) }

// pattern gives six bits for each word, from those of the key that don't choose the line.
func pattern(key event.Hash) uint64 { return (key.Hi<<32 | uint64(key.Lo)) * 0x9e3779b97f4a7c15 >> 16 }

func (f filter) add(key event.Hash) {
	line, p := (*[prefetch.LineSize]byte)(f[f.offset(key):]), pattern(key)
	set := func(n uint) {
		binary.LittleEndian.PutUint64(line[8*n:], binary.LittleEndian.Uint64(line[8*n:])|1<<(p>>(6*n)&63))
	}
	set(0)
	set(1)
	set(2)
	set(3)
	set(4)
	set(5)
	set(6)
	set(7)
}

func (f filter) mayHave(key event.Hash) bool {
	line, p := f[f.offset(key):][:prefetch.LineSize], pattern(key)
	word := func(n uint) uint64 { return binary.LittleEndian.Uint64(line[8*n:]) >> (p >> (6 * n) & 63) }
	return word(0)&word(1)&word(2)&word(3)&1 != 0 && word(4)&word(5)&word(6)&word(7)&1 != 0
}

func (f filter) prefetch(lines *prefetch.List, key event.Hash) {
	lines.Read(prefetch.Address(&f[0]) + uintptr(f.offset(key)))
}

// fitted returns the filter with pairs of lines joined, down to its fittedSize.
func (f filter) fitted(size int64) filter {
	for int64(len(f)) > size {
		half := filter(offheap.Make[byte](offheap.ForJobs, len(f)/2))
		for at := 0; at < len(half); at += 8 {
			from := 2*at - at%prefetch.LineSize
			binary.LittleEndian.PutUint64(half[at:], binary.LittleEndian.Uint64(f[from:])|binary.LittleEndian.Uint64(f[from+prefetch.LineSize:]))
		}
		offheap.Free(f)
		f = half
	}
	return f
}
