package counts

import (
	"slices"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// mostWarmed bounds the keys that wait to be warmed, and warmStep is how many are loaded side by side.
const (
	mostWarmed = 4096
	warmStep   = 32
)

// A warmer gathers the keys that are about to be used. Reading a key follows a chain of cache misses; following
// many chains side by side costs little more than following one.
type warmer struct {
	keys    []event.Hash
	scratch table.Warmer
}

// Prefetch says that a key will be used soon. It pays when done for a batch of keys before the first is used.
func (s *Store) Prefetch(key event.Hash) {
	if len(s.warmer.keys) < mostWarmed {
		s.warmer.keys = append(s.warmer.keys, key)
	}
}

type purpose bool

const (
	forRequests purpose = true
	forApplying purpose = false
)

func (s *Store) warm(p purpose) {
	if len(s.warmer.keys) > 0 {
		s.warmGathered(p)
	}
}

func (s *Store) warmGathered(p purpose) {
	w := &s.warmer.scratch
	for keys := range slices.Chunk(s.warmer.keys, warmStep) {
		if p == forRequests {
			var lines prefetch.List
			for _, key := range keys {
				s.batch.Prefetch(&lines, key)
			}
			lines.Issue()
		}
		if len(keys) == 1 {
			break // there is nothing to load beside it
		}
		s.pending.Warm(w, keys)
		for _, g := range s.generations {
			found := g.inline.Warm(w, keys)
			if p == forRequests {
				g.stream.Warm(w, found)
			}
		}
	}
	s.warmer.keys = s.warmer.keys[:0]
}
