package coldstore

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
)

// Scan visits each key's newest value in ascending order, from the disk and not the cache.
// The value is valid only during the visit. Scan stops at the first error and returns it.
func (v *Version) Scan(visit func(key event.Hash, value []byte) error) error {
	return merge(v.segments, func(e *entry) error { return visit(e.key, e.value) })
}

// An iterator walks through a segment's entries.
type iterator struct {
	entry
	rest []byte // the entries after entry in its block
	window
	section, nextBlock int
}

// advance moves to the next entry and reports whether there is one.
func (it *iterator) advance() (ok bool, err error) {
	if len(it.rest) == 0 {
		if it.nextBlock == it.seg.sections[it.section].blocks() {
			it.section, it.nextBlock = it.section+1, 0
			if it.section == len(it.seg.sections) {
				return false, nil
			}
		}
		if it.rest, err = it.nextEntries(); err != nil {
			return false, err
		}
	}
	if it.rest, ok = it.decode(it.rest); !ok {
		return false, it.seg.damaged(it.lastEnd)
	}
	return true, nil
}

func (it *iterator) nextEntries() ([]byte, error) {
	sec := it.seg.sections[it.section]
	if it.nextBlock == 0 {
		if err := it.seg.loadIndex(sec); err != nil {
			return nil, err
		}
	}
	it.nextBlock++
	return it.block(sec.block(it.nextBlock - 1))
}

// merge visits each key's entry in the first of the segments that has it, in ascending order.
func merge(segments []*segment, visit func(*entry) error) error {
	sources, heads := make([]iterator, len(segments)), newTournament(len(segments))
	for i, seg := range segments {
		sources[i].seg = seg
		if _, err := sources[i].advance(); err != nil { // no segment is empty
			return err
		}
		heads.set(i, headOf(sources[i].key, i))
	}
	var last event.Hash
	for started := false; heads.winner() != ended; started = true {
		at := heads.winner().source()
		it := &sources[at]
		if !started || it.key != last {
			if err := visit(&it.entry); err != nil {
				return err
			}
			last = it.key
		}
		if more, err := it.advance(); err != nil {
			return err
		} else if more {
			heads.set(at, headOf(it.key, at))
		} else {
			heads.set(at, ended)
		}
	}
	return nil
}

// A head is a source's next key followed by the source's number, as one number of 128 bits.
type head struct{ hi, lo uint64 }

var ended = head{math.MaxUint64, math.MaxUint64}

func headOf(key event.Hash, source int) head {
	return head{key.Hi, uint64(key.Lo)<<32 | uint64(source)}
}

func (h head) source() int { return int(uint32(h.lo)) }

// A tournament is a binary tree whose leaves are the sources' heads, and whose other nodes are the lower of their children.
type tournament []head

func newTournament(sources int) tournament {
	return slices.Repeat(tournament{ended}, 2*max(sources, 1))
}

func (t tournament) winner() head { return t[1] }

// set selects with masks, because any branch on uniform keys would be mispredicted.
func (t tournament) set(source int, h head) {
	at := len(t)/2 + source
	for t[at] = h; at > 1; at /= 2 {
		rival := t[at^1]
		_, less := bits.Sub64(rival.lo, h.lo, 0)
		_, less = bits.Sub64(rival.hi, h.hi, less)
		h = head{h.hi ^ (h.hi^rival.hi)&-less, h.lo ^ (h.lo^rival.lo)&-less}
		t[at/2] = h
	}
}
