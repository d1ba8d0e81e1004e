package inline

import (
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// Offer makes records resident that nobody has asked for yet, where there is room, and then calls done. Each share goes on
// through the shipment up to some byte. The records are from runs that went through some entry, so it passes over every key
// that may have changed since.
func (c *WorkerPool) Offer(under *Setting, from *Shipment, upTo int, through uint64, done func()) {
	c.onEachShare(under, func(s *share) {
		taken, expected := &from.taken[s.number].keys, from.perPart(s.number)
		*taken = from.keys[s.number].unload(*taken, upTo, func(some []shipped) {
			if s.sweeper.overfull() {
				return
			}
			s.table.expect(some[0].key, expected)
			for _, r := range some {
				s.table.fetchSlot(r.key)
			}
			for _, r := range some {
				if at := s.table.find(r.key); at.entry == nil && s.cold.unchangedSince(r.key, through) {
					s.put(at, r.key, r.record, s.stamp()|asLoaded).seenAgain()
				}
			}
		})
	}, done)
}

// unchangedSince reports that an absent key is in no run after an entry, and isn't being loaded.
func (c *coldKeys) unchangedSince(key event.Hash, index uint64) bool {
	var x runs.Sought
	c.seek(&x, runs.Keys, key)
	return x.Through <= index && !c.isLoading(key)
}

// Add adds what some later runs have to those of their keys and members that are resident, and then calls done.
// Each share goes on through the shipment up to some byte. Each resident record must be the sum of the runs before those.
func (c *WorkerPool) Add(under *Setting, later *Shipment, upTo int, done func()) {
	c.onEachShare(under, func(s *share) {
		add := func(some []shipped) {
			for _, r := range some {
				s.table.fetchSlot(r.key)
			}
			for _, r := range some {
				s.table.fetchEntry(r.key)
			}
			for _, r := range some {
				s.add(r)
			}
		}
		taken := &later.taken[s.number]
		taken.keys = later.keys[s.number].unload(taken.keys, upTo, add)
		taken.members = later.members.unload(taken.members, upTo, add)
	}, done)
}

func (rs *residents) add(later shipped) {
	s := rs.table.find(later.key)
	if s.entry == nil {
		return
	}
	earlier := s.record()
	if p := rs.table.paged(s); p != nil {
		rs.member = rs.editor.Join(rs.member[:0], p, rs.Horizon)
		earlier = rs.member
	}
	rs.edited = rs.editor.Merge(rs.edited[:0], earlier, later.record, rs.Rules.ShapeOf(later.record), rs.Horizon)
	rs.put(s, later.key, rs.edited, rs.stamp()|asLoaded).seenAgain()
}
