package runs

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// bitsPerKey has each table's filter wrong about one key in 70,000 and 4,000. Every fold asks a dozen filters for each of
// its members, and waits for each read. Only a cold key asks those of the keys.
var bitsPerKey = [tableCount]int64{Members: 32, Keys: 20}

// bitsInRAM leave the members' filter wrong about one in 8,000.
var bitsInRAM = [tableCount]int64{Members: 24, Keys: 20}

// lineWords are the words in each line of a stored filter.
const lineWords = prefetch.LineSize / 8

// A filter is a Bloom filter in which a key sets one bit in each word of one line. The lines are in the order of their keys,
// so sorted keys use it in sequence. Where RAM is short it has only the first words of each line, and errs about three times
// as often for each that it lacks.
type filter struct {
	bytes        []byte
	lines, words uint64
}

// newFilter returns an empty filter for a stored one of some size.
func newFilter(size int64, words uint64) filter {
	f := filter{lines: uint64(size) / prefetch.LineSize, words: words}
	if words > 0 {
		f.bytes = offheap.Zeroed[byte](offheap.ForJobs, int(8*words*f.lines))
	}
	return f
}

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

// A place is where a key lies in a file's range of keys, as a fraction of 2^64.
type place uint64

// among returns which of some equal parts of the range has the key.
func (p place) among(parts uint64) uint64 {
	part, _ := bits.Mul64(uint64(p), parts)
	return part
}

// keyBits are the bit that a key sets in each word of its line.
type keyBits struct {
	first  [4]uint64
	places uint64 // six bits for each word
}

// placesOf goes by those of the key's own bits that don't choose the line.
func placesOf(key event.Hash) uint64 { return (key.Hi<<32 | uint64(key.Lo)) * 0x9e3779b97f4a7c15 >> 16 }

func (b *keyBits) set(key event.Hash) {
	p := placesOf(key)
	b.first[0], b.first[1], b.first[2], b.first[3], b.places = 1<<(p&63), 1<<(p>>6&63), 1<<(p>>12&63), 1<<(p>>18&63), p
}

// lacking is zero if the first four words of a line have the bits.
func (b *keyBits) lacking(line *[32]byte) uint64 {
	order := binary.LittleEndian
	return b.first[0]&^order.Uint64(line[:]) | b.first[1]&^order.Uint64(line[8:]) | b.first[2]&^order.Uint64(line[16:]) | b.first[3]&^order.Uint64(line[24:])
}

func (f *filter) offset(p place) uint64 { return p.among(f.lines) * 8 * f.words }

// add needs a filter that has all its words.
func (f *filter) add(p place, key event.Hash) {
	line, places := (*[prefetch.LineSize]byte)(f.bytes[f.offset(p):]), placesOf(key)
	set := func(n int) {
		binary.LittleEndian.PutUint64(line[8*n:], binary.LittleEndian.Uint64(line[8*n:])|1<<(places>>(6*n)&63))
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

// mayHave asks four words together, which nearly always settles it with no branch that the CPU could guess wrong.
func (f *filter) mayHave(p place, set *keyBits) bool {
	line := f.bytes[f.offset(p):]
	if f.words >= 4 && set.lacking((*[32]byte)(line)) != 0 {
		return false
	}
	for n := range f.words {
		if binary.LittleEndian.Uint64(line[8*n:])>>(set.places>>(6*n)&63)&1 == 0 {
			return false
		}
	}
	return true
}

// prefetch takes both ends of the words that are asked first, since a thinned line may lie in two of the CPU's.
func (f *filter) prefetch(lines *prefetch.Burst, p place) {
	if at := f.offset(p); f.words > 0 {
		lines.Add(&f.bytes[at])
		lines.Add(&f.bytes[at+8*min(f.words, 4)-1])
	}
}

// take copies its words from the stored filter's bytes at some offset.
func (f *filter) take(stored []byte, offset int64) {
	size := int(8 * f.words)
	for to := f.bytes[int(offset/prefetch.LineSize)*size:]; len(stored) > 0; to, stored = to[size:], stored[prefetch.LineSize:] {
		copy(to[:size], stored)
	}
}

// fit joins pairs of lines, down to a fittedSize. It needs a filter that has all its words.
func (f *filter) fit(size int64) {
	for int64(len(f.bytes)) > size {
		half := newFilter(int64(len(f.bytes)/2), lineWords)
		for at := 0; at < len(half.bytes); at += 8 {
			pair := f.bytes[2*at-at%prefetch.LineSize:]
			binary.LittleEndian.PutUint64(half.bytes[at:], binary.LittleEndian.Uint64(pair)|binary.LittleEndian.Uint64(pair[prefetch.LineSize:]))
		}
		f.replace(half)
	}
}

func (f *filter) replace(with filter) {
	offheap.Free(f.bytes)
	*f = with
}
