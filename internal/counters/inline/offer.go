package inline

import (
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
)

// Stored is the sum of a key's records in the runs.
type Stored struct {
	Key    event.Hash
	Record []byte
}

// RoomFor returns about how much of a Setting's Memory a record takes.
func RoomFor(record []byte) int64 {
	const inIndex = 12
	place := int64(classFor(recordAt + len(record)).size())
	return place + place/unusedShare + inIndex
}

// Offer makes records resident that nobody has asked for yet, where there is room, and then calls done. They are from runs
// that went through some entry, so it passes over every key that may have changed since.
func (c *WorkerPool) Offer(under *Setting, records []Stored, through uint64, done func()) {
	c.onEachShare(under, func(s *share) {
		var lines prefetch.Burst
		for _, r := range records {
			if s.owns(r.Key) {
				s.table.fetchSlot(r.Key)
				s.evicted.prefetchCell(&lines, r.Key)
			}
		}
		lines.Issue()
		for _, r := range records {
			if s.owns(r.Key) && !s.sweeper.overfull() && s.cold.absentSince(r.Key, through) {
				s.put(s.table.find(r.Key), r.Key, r.Record, s.stamp()|asLoaded).seenAgain()
			}
		}
	}, done)
}

func (c *coldKeys) absentSince(key event.Hash, index uint64) bool {
	return !c.isLoading(key) && c.residents.table.find(key).entry == nil && c.sought(runs.Keys, key).Through <= index
}
