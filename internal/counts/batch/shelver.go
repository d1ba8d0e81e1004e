package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
)

// Sizes on a shelf, as multiples of a job's SmallLimit.
const (
	pageCopies  = 3 // a page ends once it is as long as so many of the shortest copies
	recordSlots = 8 // the most ids of an index that is in the record
	partSlots   = 2 // the mean ids of a part of a longer one
)

// mostParts keeps a part wider than one fingerprint.
const mostParts = pageWord/2 - 1

// agesPerLifetime is how many steps a key's pages expire in, for its index.
const agesPerLifetime = 8

// A shelver changes a large key's shelf.
type shelver struct {
	shelf
	expired uint32 // pages
	byAge   []age  // the pages after those, oldest first
	edits   tagList

	old, slots         []slot
	agesBuf, recordBuf []byte
}

// An age is a run of pages that are taken to expire together.
type age struct {
	end    uint32 // the page after them
	ids    uint64
	newest int64 // the key's latest event time when the last of them was written
}

// An edit of the index is a tag with an id's top bits, one of these, and a page.
const (
	addSlot = iota
	dropSlot
	splitPart
)

func (s *shelver) edit(id event.Hash, what, page uint32) {
	s.edits.add(event.Hash{Hi: id.Hi, Lo: what}, page)
}

// openShelf readies the shelf of the key at hand. One whose pages have all expired starts again.
func (r *run) openShelf() error {
	s, had := &r.large.shelver, &r.record.shelf
	s.edits.reset(r.arrivals + r.arrivals/(partSlots*r.SmallLimit) + r.unshelved)
	in := codec.NewReader(had.ages)
	s.expired, s.byAge = 0, s.byAge[:0]
	for in.Len() > 0 {
		if a := (age{uint32(in.Uvarint()), in.Uvarint(), in.Varint()}); a.newest >= r.horizon.keepFrom {
			s.byAge = append(s.byAge, a)
		} else {
			s.expired = a.end
		}
	}
	if len(s.byAge) == 0 {
		*had, s.expired = shelf{begun: r.To}, 0
	}
	s.shelf = *had
	return checked(&in, r.record.key)
}

// shelve writes copies as the next page of the key at hand.
func (r *run) shelve(copies stored) {
	if len(copies) == 0 {
		return
	}
	k, newest, ids := r.large, int64(tally.Never), uint64(0)
	for c, previous := copies, stored(nil); len(c) > 0; c, previous = c.rest(), c {
		if previous == nil || c.id() != previous.id() {
			k.edit(c.id(), addSlot, k.pages)
			ids++
		}
		newest = max(newest, c.time())
		r.unshelved--
	}
	r.out.value = append(append(r.out.value, kindPage), copies...)
	r.out.end(k.entry(k.key, kindPage, k.pages), r.forgottenAt(k.family, newest), true)
	k.pages++

	step := r.forgottenAt(k.family, 0) / agesPerLifetime
	if last := len(k.byAge) - 1; last >= 0 && k.byAge[last].newest/step == r.newest/step {
		k.byAge, ids = k.byAge[:last], ids+k.byAge[last].ids
	}
	k.byAge = append(k.byAge, age{k.pages, ids, r.newest})
}

// closeShelf brings the index up to date. Afterwards the shelf no longer shares memory with the record.
func (r *run) closeShelf() error {
	s, ids := &r.large.shelver, uint64(0)
	s.agesBuf = s.agesBuf[:0]
	for _, a := range s.byAge {
		ids += a.ids
	}
	for _, a := range s.withExpired() {
		s.agesBuf = binary.AppendVarint(codec.AppendUvarints(s.agesBuf, uint64(a.end), a.ids), a.newest)
	}
	s.recordBuf = append(s.recordBuf[:0], s.index...)
	s.ages, s.index = s.agesBuf, s.recordBuf
	if s.indexParts > 0 || ids > uint64(recordSlots*r.SmallLimit) {
		s.growIndex(uint32(min(ids/uint64(partSlots*r.SmallLimit), mostParts)))
	}
	s.edits.sort(0, &r.pacer)
	for edits := s.edits.tags; len(edits) > 0; {
		var err error
		if edits, err = r.rewriteIndexPart(edits); err != nil {
			return err
		}
	}
	return nil
}

// withExpired returns the ages, behind one that stands for all the expired pages.
func (s *shelver) withExpired() []age {
	if s.expired > 0 {
		s.byAge = slices.Insert(s.byAge, 0, age{end: s.expired, newest: tally.Never})
	}
	return s.byAge
}

// growIndex raises the number of parts, and lists those that are halved for it.
func (s *shelver) growIndex(parts uint32) {
	had := max(s.indexParts, 1)
	for node := had; node < min(parts, 2*had); node++ {
		first := uint64(node) << (65 - bits.Len32(node)) // without the bit that gives its depth
		s.edit(event.Hash{Hi: first}, splitPart, 0)
	}
	s.indexParts, s.index = max(had, parts), nil
}

// rewriteIndexPart rewrites the old part that the first edit is about, as one part or more, and returns the later edits.
func (r *run) rewriteIndexPart(edits []tag) ([]tag, error) {
	k := r.large
	first, width := r.record.shelf.partOf(fingerprint(edits[0].hash()))
	old, err := r.record.indexFor(first)
	if err != nil {
		return nil, err
	}
	k.old = k.old[:0]
	old.each(func(s slot) {
		if s.page >= k.expired {
			k.old = append(k.old, s)
		}
	})
	for end := first + width; first < end; first += width {
		_, width = k.partOf(first)
		edits = k.fillPart(first, width, edits)
		if k.indexParts == 0 {
			k.recordBuf = appendIndex(k.recordBuf[:0], k.slots)
			k.index = k.recordBuf
		} else {
			r.out.value = appendIndex(append(r.out.value, kindIndex), k.slots)
			r.out.end(k.entry(k.key, kindIndex, first), r.forgottenAt(k.family, k.newest), false)
		}
		r.did(2)
	}
	return edits, nil
}

// fillPart sets slots to those of a range of fingerprints, from the old ones and the first edits. It returns the rest.
func (s *shelver) fillPart(first, width uint32, edits []tag) []tag {
	s.slots = s.slots[:0]
	for _, old := range s.old {
		if old.fingerprint-first < width {
			s.slots = append(s.slots, old)
		}
	}
	for ; len(edits) > 0 && fingerprint(edits[0].hash())-first < width; edits = edits[1:] {
		switch edited := (slot{fingerprint(edits[0].hash()), edits[0].item}); edits[0].lo {
		case addSlot:
			s.slots = append(s.slots, edited)
		case dropSlot:
			if i := slices.Index(s.slots, edited); i >= 0 {
				s.slots = slices.Delete(s.slots, i, i+1)
			}
		}
	}
	return edits
}
