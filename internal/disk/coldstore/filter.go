package coldstore

import (
	"encoding/binary"

	"example.com/velocity/internal/event"
)

const (
	lineSize    = 64 // a CPU cache line, and part of the format
	keysPerLine = 46 // 11 bits a key
	// falseMatchRate is the share of absent keys that a filter lets through.
	falseMatchRate = 0.006
)

// A digest is a key mixed into 64 bits. A store's keys share their top bits, because shards are ranges of the hash.
type digest uint64

func digestOf(key event.Hash) digest {
	x := key.Hi + uint64(key.Lo)*0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return digest(x ^ x>>32)
}

// scale maps x evenly to 0..n-1.
func scale(x uint32, n int) int { return int(uint64(x) * uint64(n) >> 32) }

// A filter is a blocked Bloom filter: all of a key's bits are in one line.
type filter []byte

func filterLines(keys int) int { return (keys + keysPerLine - 1) / keysPerLine }

// A line is eight words, of which a key sets one bit each.
type line [lineSize]byte

func (f filter) line(d digest) *line {
	at := scale(uint32(d>>32), len(f)/lineSize) * lineSize
	return (*line)(f[at : at+lineSize])
}

func (l *line) word(i int) uint64 { return binary.LittleEndian.Uint64(l[i*8 : i*8+8]) }

func (d digest) bit(word int) uint64 { return 1 << (d >> (word * 6) & 63) }

func (f filter) add(d digest) {
	l := f.line(d)
	for i := 0; i < lineSize; i, d = i+8, d>>6 {
		l[i+int(d>>3&7)] |= 1 << (d & 7)
	}
}

// firstMatch returns the first filter that may hold a key, or their number.
// Half of a line rules out 93% of absent keys, so the branch on it is seldom mispredicted.
func firstMatch(filters []filter, d digest) int {
	b0, b1, b2, b3 := d.bit(0), d.bit(1), d.bit(2), d.bit(3)
	for i, f := range filters {
		l := f.line(d)
		if b0&^l.word(0)|b1&^l.word(1)|b2&^l.word(2)|b3&^l.word(3) == 0 &&
			d.bit(4)&^l.word(4)|d.bit(5)&^l.word(5)|d.bit(6)&^l.word(6)|d.bit(7)&^l.word(7) == 0 {
			return i
		}
	}
	return len(filters)
}
