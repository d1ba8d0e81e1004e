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

// Add adds what some later runs have to those of their keys and members that are resident, and then calls done.
// Each resident record must be the sum of the runs before those.
func (c *WorkerPool) Add(under *Setting, later []Stored, done func()) {
	c.onEachShare(under, func(s *share) { // a member's hash doesn't say whose it is
		for _, r := range later {
			s.table.fetchSlot(r.Key)
		}
		for _, r := range later {
			s.add(r)
		}
	}, done)
}

func (rs *residents) add(later Stored) {
	s := rs.table.find(later.Key)
	if s.entry == nil {
		return
	}
	earlier := s.record()
	if p := rs.table.paged(s); p != nil {
		rs.member = rs.editor.Join(rs.member[:0], p, rs.Horizon)
		earlier = rs.member
	}
	rs.edited = rs.editor.Merge(rs.edited[:0], earlier, later.Record, rs.Rules.ShapeOf(later.Record), rs.Horizon)
	rs.put(s, later.Key, rs.edited, rs.stamp()|asLoaded).seenAgain()
}
