package counters

import (
	"math/bits"

	"example.com/velocity/internal/model/event"
)

// bytesPerSuspectID is what one takes in a map, with a name.
const bytesPerSuspectID = 128

// suspectIDs have had a copy that was erased, so the member of another may count in its place.
// Those that don't fit go into a Bloom filter. Its errors only have a few more records corrected.
type suspectIDs struct {
	named  map[event.Hash][]event.Hash // each with its names on the suspect keys
	memory int64                       // for the map, and as much for the filter. Zero is no bound

	filter     []uint64
	unsearched bool // the filter has some whose copies haven't been sought in the log
}

func (s *suspectIDs) add(id, name event.Hash) {
	if s.named[id] = append(s.named[id], name); s.memory == 0 || int64(len(s.named))*bytesPerSuspectID < s.memory {
		return
	}
	if s.unsearched = true; s.filter == nil {
		s.filter = make([]uint64, s.memory/8+1)
	}
	for id := range s.named {
		word, mask := s.bitsOf(id)
		*word |= mask
	}
	clear(s.named)
}

func (s *suspectIDs) bitsOf(id event.Hash) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(id.Hi, uint64(len(s.filter)))
	return &s.filter[at], 1<<(id.Lo%64) | 1<<(id.Lo>>6%64) | 1<<(id.Lo>>12%64) | 1<<(id.Lo>>18%64)
}

func (s *suspectIDs) mayHave(id event.Hash) bool {
	if s.filter != nil {
		if word, mask := s.bitsOf(id); *word&mask == mask {
			return true
		}
	}
	return s.named[id] != nil
}
