package counters

import (
	"math/bits"

	"example.com/velocity/internal/model/event"
)

// A bloom is a Bloom filter of hashes. The nil one has none.
type bloom []uint64

func newBloom(bytes int64) bloom { return make(bloom, bytes/8+1) }

func (b bloom) bitsOf(h event.Hash) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(h.Hi, uint64(len(b)))
	return &b[at], 1<<(h.Lo%64) | 1<<(h.Lo>>6%64) | 1<<(h.Lo>>12%64) | 1<<(h.Lo>>18%64)
}

func (b bloom) add(h event.Hash) {
	word, mask := b.bitsOf(h)
	*word |= mask
}

func (b bloom) mayHave(h event.Hash) bool {
	if b == nil {
		return false
	}
	word, mask := b.bitsOf(h)
	return *word&mask == mask
}
