package inline

import (
	"errors"
	"math/bits"
	"unsafe"
)

// An entry's place has an even number of ones, so any one bit that flips while it rests is found at its next use.
// journal/bad-ram.md has what that costs and what it misses.

// evenBit is the bit of a stamp that makes up the number.
const evenBit = inPages << 1

// errFlipped stops the process, since nothing else in such memory can be trusted either. A restart loads the records again.
var errFlipped = errors.New("a record in RAM has changed by itself: test this machine's memory")

// ones returns the parity of the entry's place. One whose class has flipped may seem to reach past its chunk.
func (e entry) ones() uint8 {
	const wordsAtOnce = 4
	words := unsafe.Slice((*uint64)(unsafe.Pointer(&e[0])), uint(min(e.class().size(), len(e)))/unit) // places are aligned
	var all uint64
	for ; len(words) > wordsAtOnce; words = words[wordsAtOnce:] {
		all ^= words[0] ^ words[1] ^ words[2] ^ words[3]
	}
	for _, word := range words {
		all ^= word
	}
	return uint8(bits.OnesCount64(all) & 1)
}

// seal must follow any change of the entry.
func (e entry) seal() { e[stampAt+1] ^= e.ones() * (evenBit >> 8) }

// record returns the spot's for counting or reading, or nil.
func (s spot) record() []byte {
	if s.entry != nil {
		s.entry.check()
	}
	return s.entry.record()
}

func (e entry) check() {
	if e.ones() != 0 {
		panic(errFlipped)
	}
}
