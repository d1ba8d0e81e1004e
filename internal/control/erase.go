package control

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// MaxTombstones keeps the map and each shard's state small, since every erasure has them stored and sent again.
const MaxTombstones = 8000

// Erase returns the map that adds some tombstones, or nil if m has them already.
func Erase(m *cluster.Map, added event.TombstoneList) (*cluster.Map, error) {
	next := m.Next()
	next.Tombstones = slices.Concat(m.Tombstones, added.Without(m.Tombstones))
	switch total := next.Tombstones.Len(); {
	case total == m.Tombstones.Len():
		return nil, nil
	case total > MaxTombstones:
		return nil, refuse("a cluster keeps at most %d tombstones, and this one has %d", MaxTombstones, m.Tombstones.Len())
	}
	return next, nil
}
