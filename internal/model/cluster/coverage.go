package cluster

import (
	"bytes"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A Coverage compares a shard's tombstones with a map's. After an accepted risk, neither list need begin with the other.
type Coverage struct {
	Missing event.TombstoneList // only the map has them
	Extra   event.TombstoneList // only the shard has

	shared int // the lists agree this far
	// needs[i] is how many more of the shard's it takes to have i+1 more of the map's.
	needs []int
}

// Cover compares a shard's tombstones with the map's.
func (m *Map) Cover(logged event.TombstoneList) (c Coverage) {
	if size := min(len(logged), len(m.Tombstones)); bytes.Equal(logged[:size], m.Tombstones[:size]) {
		c.shared = logged[:size].Len()
	}
	wanted, logged := m.Tombstones.From(c.shared), logged.From(c.shared)
	c.Missing, c.Extra = wanted.Without(logged), logged.Without(wanted)
	positions, needed := logged.Positions(), 0
	for i := range wanted.Len() {
		position, found := positions[wanted.Get(i)]
		if !found {
			break
		}
		needed = max(needed, position+1)
		c.needs = append(c.needs, needed)
	}
	return c
}

// Count returns how many of the map's tombstones, from the oldest, are all among the shard's first n.
func (c *Coverage) Count(n int) int {
	more, _ := slices.BinarySearch(c.needs, n-c.shared+1)
	return min(n, c.shared) + more
}
