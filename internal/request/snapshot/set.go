package snapshot

import (
	"math"

	"example.com/velocity/internal/event"
)

const smallestSet = 64

// A hashSet is an open-addressed table that is emptied in constant time, since most merges put little in it.
type hashSet struct {
	items []setItem // a power of two, at most half used
	used  int
	round uint64 // items of other rounds are free
}

type setItem struct {
	hash           event.Hash
	round          uint64
	oldest, newest int64
	mask           uint8
}

func (s *hashSet) reset() { s.round, s.used = s.round+1, 0 }

// get finds or adds an item. The pointer is valid until the next call.
func (s *hashSet) get(hash event.Hash) *setItem {
	if 2*s.used >= len(s.items) {
		s.grow()
	}
	for at := hash.Hi; ; at++ {
		item := &s.items[at&uint64(len(s.items)-1)]
		if item.round != s.round {
			*item = setItem{hash: hash, round: s.round, oldest: math.MaxInt64, newest: math.MinInt64}
			s.used++
		}
		if item.hash == hash {
			return item
		}
	}
}

func (s *hashSet) grow() {
	old := s.items
	s.items, s.used = make([]setItem, max(smallestSet, 2*len(old))), 0
	for _, item := range old {
		if item.round == s.round {
			*s.get(item.hash) = item
		}
	}
}
