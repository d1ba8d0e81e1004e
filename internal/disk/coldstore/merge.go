package coldstore

import (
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
	sources := make([]*iterator, 0, len(segments))
	for _, seg := range segments {
		it := &iterator{window: window{seg: seg}}
		if _, err := it.advance(); err != nil { // no segment is empty
			return err
		}
		sources = append(sources, it)
	}
	var last event.Hash
	for started := false; len(sources) > 0; started = true {
		at := lowest(sources)
		it := sources[at]
		if !started || it.key != last {
			if err := visit(&it.entry); err != nil {
				return err
			}
			last = it.key
		}
		if more, err := it.advance(); err != nil {
			return err
		} else if !more {
			sources = slices.Delete(sources, at, at+1)
		}
	}
	return nil
}

// lowest returns the first source that is at the lowest key. There are too few for a heap to pay,
// and any branch on uniform keys would be mispredicted, so it selects with masks.
func lowest(sources []*iterator) (at int) {
	hi, lo := sources[0].key.Hi, uint64(sources[0].key.Lo)
	for i := 1; i < len(sources); i++ {
		key := sources[i].key
		_, less := bits.Sub64(uint64(key.Lo), lo, 0)
		_, less = bits.Sub64(key.Hi, hi, less)
		hi ^= (hi ^ key.Hi) & -less
		lo ^= (lo ^ uint64(key.Lo)) & -less
		at ^= (at ^ i) & -int(less)
	}
	return at
}
