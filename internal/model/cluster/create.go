package cluster

import (
	"cmp"
	"fmt"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/placement"
	"example.com/velocity/internal/model/version"
)

const (
	// DefaultSeats is how many a shard has, if there are as many nodes.
	DefaultSeats = 3
	// MaxShards is the most shards that a cluster can have, the control shard included.
	MaxShards = 4096
	// largeCluster is the size from which the control shard has five seats.
	largeCluster = 9

	// MaxBytes is the most that an operator's change may take a map's JSON to. The cluster's own changes can double that,
	// by announcing the definitions again, and it must still fit in a shard's state.
	MaxBytes      = 3 << 20
	maxFirstBytes = 1 << 20
)

// NewMap lays out a new cluster. Every node computes the same map from the same settings.
// Zero seats or shards select the defaults.
func NewMap(name, fingerprint string, nodes []Node, seats, shards int, defs *feature.Set) (*Map, error) {
	seats = min(cmp.Or(seats, DefaultSeats), len(nodes))
	if seats < 1 || seats > MaxSeats || shards < 0 || shards >= MaxShards {
		return nil, fmt.Errorf("a cluster needs 1 to %d seats and 1 to %d shards", MaxSeats, MaxShards-1)
	}
	controlSeats := min(DefaultSeats, len(nodes))
	if seats == MaxSeats || len(nodes) >= largeCluster {
		controlSeats = MaxSeats
	}
	m := &Map{
		Cluster: name, Version: 1, Fingerprint: fingerprint, Nodes: nodes, LastNode: nodes[len(nodes)-1].ID,
		Shards: layOut(nodes, cmp.Or(shards, ShardsFor(len(nodes), seats)), seats), FixedShards: shards,
		Control: layOut(nodes, 1, controlSeats)[0], Features: defs,
		Active: version.Oldest().Cluster, // the node may belong to a cluster that is being upgraded
	}
	m.NumberShards()
	if size := len(m.Encode()); size > maxFirstBytes {
		return nil, fmt.Errorf("the features and nodes would make a cluster map of %d KiB, and the limit is %d; shorten the where lists",
			size>>10, maxFirstBytes>>10)
	}
	return m, nil
}

// ShardsFor returns the default number of shards. Each one that an event touches costs it an id check and a row, so a node has
// one seat, and any nodes that are left over stand by.
func ShardsFor(nodes, seats int) int { return min(max(nodes/max(seats, 1), 1), MaxShards-1) }

// NumberShards makes the map's shards those that its cluster was made with, and gives them their ids.
func (m *Map) NumberShards() {
	m.FirstShards, m.LastShard, m.Control.ID = len(m.Shards), ShardID(len(m.Shards)-1), Control
	for i := range m.Shards {
		m.Shards[i].ID = ShardID(i)
	}
}

func layOut(nodes []Node, count, seats int) []Shard {
	candidates := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		candidates[i].Zone = n.Zone
	}
	shards := make([]Shard, count)
	for shard, holders := range placement.Fresh(candidates, count, seats) {
		for _, holder := range holders {
			shards[shard].Seats = append(shards[shard].Seats, nodes[holder].ID)
		}
	}
	return shards
}
