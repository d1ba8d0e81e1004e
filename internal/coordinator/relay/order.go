package relay

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// preferred orders nodes for one caller: its zone first, then the gateways, and then by its seed, so that callers spread.
func preferred(nodes []cluster.Node, zone string, seed uint64) []cluster.Node {
	isGateway := map[cluster.NodeID]bool{}
	for _, n := range gateways(nodes, 0) {
		isGateway[n.ID] = true
	}
	rank := func(n cluster.Node) uint64 {
		rank := draw(seed, n.ID) >> 2
		if zone == "" || n.Zone != zone {
			rank |= 1 << 63
		}
		if !isGateway[n.ID] {
			rank |= 1 << 62
		}
		return rank
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(rank(a), rank(b)) })
}

// draw is a caller's random number for a node. Of any nodes, it prefers the one with the least.
func draw(seed uint64, id cluster.NodeID) uint64 {
	return event.Hash{Hi: seed, Lo: uint32(id)}.Combine(event.Hash{}).Hi
}

// gateways returns the nodes over which callers spread at first, or after some doublings. They are only a third of the cluster,
// since each node that coordinates sends frames to all the others. Zones take turns, and each has one at least.
func gateways(nodes []cluster.Node, doublings int) []cluster.Node {
	turn, inZone := map[cluster.NodeID]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n.ID] = inZone[n.Zone]
		inZone[n.Zone]++
	}
	inTurns := slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(turn[a.ID], turn[b.ID]) })
	return inTurns[:min(max(2+len(nodes)/3, len(inZone))<<doublings, len(nodes))]
}
