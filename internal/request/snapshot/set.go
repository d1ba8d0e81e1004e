package snapshot

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A hashSet keeps its items side by side in order of arrival, so that a merge touches little memory.
type hashSet struct {
	slots []uint32 // open-addressed: 0, or one more than a position in items; a power of two, at most half used
	items []setItem
}

type setItem struct {
	hash           event.Hash
	oldest, newest int64
	members        [feature.MaxOperands]uint64 // of an id's copies, in part
	position       uint32                      // in items
	mask, counted  uint8                       // the features on which it is accounted for, and on which an id is in the figure
}

// reset empties the set, and makes room for so many items.
func (s *hashSet) reset(room int) {
	s.items = s.items[:0]
	s.index(room)
}

func (s *hashSet) index(room int) {
	size := 2 << bits.Len(uint(room))
	s.slots = slices.Grow(s.slots[:0], size)[:size]
	clear(s.slots)
	for i := range s.items {
		*s.slot(s.items[i].hash) = uint32(i + 1)
	}
}

func (s *hashSet) slot(hash event.Hash) *uint32 {
	for at := hash.Hi; ; at++ {
		if slot := &s.slots[at&uint64(len(s.slots)-1)]; *slot == 0 || s.items[*slot-1].hash == hash {
			return slot
		}
	}
}

// get finds or adds an item. The pointer is valid until the next call.
func (s *hashSet) get(hash event.Hash) *setItem {
	if 2*len(s.items) >= len(s.slots) {
		s.index(len(s.items))
	}
	slot := s.slot(hash)
	if *slot == 0 {
		s.items = append(s.items, setItem{hash: hash, position: uint32(len(s.items)), oldest: math.MaxInt64, newest: math.MinInt64})
		*slot = uint32(len(s.items))
	}
	return &s.items[*slot-1]
}

// find returns an item, or nil.
func (s *hashSet) find(hash event.Hash) *setItem {
	if slot := s.slot(hash); *slot != 0 {
		return &s.items[*slot-1]
	}
	return nil
}
