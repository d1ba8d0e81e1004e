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
	operands       [feature.MaxOperands]event.Hash // of an id's first copy
	mixed          bool                            // another copy has other operands
	mask, added    uint8                           // the features on which it is accounted for, and on which that added to the totals
}

// reset empties the set, which must then be given no more than so many items.
func (s *hashSet) reset(most int) {
	size := 2 << bits.Len(uint(most))
	s.slots, s.items = slices.Grow(s.slots[:0], size)[:size], s.items[:0]
	clear(s.slots)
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
	slot := s.slot(hash)
	if *slot == 0 {
		s.items = append(s.items, setItem{hash: hash, oldest: math.MaxInt64, newest: math.MinInt64})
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
