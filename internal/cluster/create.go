package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/velocity/internal/feature"
)

const (
	defaultSeats = 3
	// leastShards lets a small cluster grow to 30 nodes with three replicas each.
	leastShards = 32
	// MaxShards is the most shards that a cluster can have, the control shard included.
	MaxShards = 4096
)

// NewMap lays out a new cluster. Every node computes the same map from the same settings.
// Zero seats or shards select the defaults.
func NewMap(name, fingerprint string, nodes []Node, seats, shards int, defs *feature.Set) (*Map, error) {
	if seats == 0 {
		seats = defaultSeats
	}
	seats = min(seats, len(nodes))
	if shards == 0 {
		shards = max(leastShards, 2*len(nodes))
	}
	if seats < 1 || seats > MaxSeats || shards < 1 || shards >= MaxShards {
		return nil, fmt.Errorf("a cluster needs 1 to %d seats and 1 to %d shards", MaxSeats, MaxShards-1)
	}
	ring := alternateZones(nodes)
	place := func(first int) (s Shard) {
		for seat := range seats {
			s.Seats = append(s.Seats, ring[(first+seat)%len(ring)].ID)
		}
		return s
	}
	m := &Map{Cluster: name, Version: 1, Fingerprint: fingerprint, Nodes: nodes, Control: place(0), Features: defs}
	for shard := range shards {
		m.Shards = append(m.Shards, place(shard*seats))
	}
	return m, nil
}

// alternateZones orders nodes so that neighbours are in different zones.
func alternateZones(nodes []Node) []Node {
	rank, seen := map[NodeID]int{}, map[string]int{}
	for _, n := range nodes {
		rank[n.ID] = seen[n.Zone]
		seen[n.Zone]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(rank[a.ID], rank[b.ID]), cmp.Compare(a.Zone, b.Zone))
	})
}
