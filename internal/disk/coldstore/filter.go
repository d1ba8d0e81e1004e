package coldstore

import (
	"encoding/binary"

	"example.com/velocity/internal/event"
)

const (
	lineSize    = 64 // a CPU cache line
	keysPerLine = 32 // 16 bits a key, which lets about 0.09% of absent keys through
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

// A filter is a blocked Bloom filter: a key sets one bit in each of the eight words of one line.
type filter []byte

func filterSize(keys int) int { return (keys + keysPerLine - 1) / keysPerLine * lineSize }

func (f filter) line(d digest) *[lineSize]byte {
	return (*[lineSize]byte)(f[scale(uint32(d>>32), len(f)/lineSize)*lineSize:])
}

func (f filter) add(d digest) {
	line := f.line(d)
	for at := 0; at <= lineSize-8; at, d = at+8, d>>6 {
		word := line[at : at+8]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(d&63))
	}
}

// mayHold has no branch on the line's bits, so that the cache misses of several filters overlap.
func (f filter) mayHold(d digest) bool {
	line := f.line(d)
	bit := func(word int) uint64 { return binary.LittleEndian.Uint64(line[word*8:]) >> (d >> (word * 6) & 63) }
	return bit(0)&bit(1)&bit(2)&bit(3)&bit(4)&bit(5)&bit(6)&bit(7)&1 != 0
}
