package coldstore

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/machine/offheap"
)

// A presence filter is built with about 10 bits a key, which lets 2% of absent keys through to the segments' filters.
// It is built again when its keys have grown by half, and it lets 5% through, or when a fifth of them have gone.
const (
	keysPerWord        = 6.4
	mostKeysPerWord    = keysPerWord * 1.5
	fewestKeysPerWord  = keysPerWord * 0.8
	leastPresenceWords = 64

	markSize     = 4
	marksPerPace = 1024
)

// A mark is the part of a digest that the presence filter needs. Segments list them, so it is built without their blocks.
type mark uint32

func (d digest) mark() mark { return mark(d >> 32) }

func (m mark) bits() uint64 {
	x := uint64(m) * 0x9e3779b97f4a7c15
	return 1<<(x>>58) | 1<<(x>>52&63) | 1<<(x>>46&63) | 1<<(x>>40&63)
}

// A presence is a Bloom filter of the keys in all segments, with each key's bits in one word. Versions share it,
// and a commit adds its keys in place, which costs earlier versions only time. Without words, it lets every key through.
type presence struct {
	words []uint64
	keys  *keyCount // the words' memory lasts as long as this does
}

// A keyCount is about how many keys have been added.
type keyCount struct {
	atomic.Int64
	_ *byte // the runtime may never clean up a small object without pointers
}

func (p *presence) word(m mark) *uint64 { return &p.words[scale(uint32(m), len(p.words))] }

func (p *presence) mayHold(d digest) bool {
	return p.words == nil || d.mark().bits()&^atomic.LoadUint64(p.word(d.mark())) == 0
}

func (p *presence) bytes() int64 { return int64(8 * len(p.words)) }

// suits reports whether the filter is of the right size for a store that has about so many keys.
func (p *presence) suits(keys int64) bool {
	if p.words == nil {
		return keys == 0
	}
	words := float64(len(p.words))
	return float64(p.keys.Load()) <= mostKeysPerWord*words &&
		(float64(keys) >= fewestKeysPerWord*words || words == leastPresenceWords)
}

// buildPresence returns a filter for the keys of some segments, of which there are about so many.
func buildPresence(segments []*segment, keys int64, pace func()) (presence, error) {
	p := presence{offheap.Zeroed[uint64](max(int(float64(keys)/keysPerWord), leastPresenceWords)), new(keyCount)}
	runtime.AddCleanup(p.keys, offheap.Free[uint64], p.words)
	p.keys.Store(keys)
	return p, eachMarks(segments, pace, func(marks []byte) {
		for ; len(marks) >= markSize; marks = marks[markSize:] {
			m := mark(binary.LittleEndian.Uint32(marks))
			*p.word(m) |= m.bits()
		}
	})
}

// add takes in the keys of more segments, while others read the filter.
func (p *presence) add(segments []*segment, pace func()) error {
	if p.words == nil || len(segments) == 0 {
		return nil
	}
	return eachMarks(segments, pace, p.addMarks)
}

// addMarks looks for the new marks first: loads overlap with each other, but not with atomic changes.
func (p *presence) addMarks(marks []byte) {
	var fresh [256]mark
	for len(marks) > 0 {
		n := 0
		for ; n < len(fresh) && len(marks) > 0; marks = marks[markSize:] {
			m := mark(binary.LittleEndian.Uint32(marks))
			fresh[n] = m
			n += int(min(m.bits()&^atomic.LoadUint64(p.word(m)), 1))
		}
		for _, m := range fresh[:n] {
			atomic.OrUint64(p.word(m), m.bits())
		}
		p.keys.Add(int64(n))
	}
}

// eachMarks visits the encoded marks of some segments, about a thousand at a time.
func eachMarks(segments []*segment, pace func(), visit func(marks []byte)) error {
	buf := offheap.Reserve[byte](sectionEntries*markSize + checksumSize)
	defer offheap.Free(buf)
	for _, seg := range segments {
		for _, sec := range seg.sections {
			marks, err := seg.load(sec.marks, buf)
			if err != nil {
				return err
			}
			for some := range slices.Chunk(marks, marksPerPace*markSize) {
				visit(some)
				pace()
			}
		}
	}
	return nil
}
