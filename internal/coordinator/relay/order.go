package relay

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// preferred orders nodes for one caller: its zone first, then the gateways, and then by its seed, so that callers spread.
// Its spare links follow that order too, so after some doublings its hedges spread as widely as its calls.
func preferred(layout *cluster.Map, zone string, seed uint64, doublings int) []cluster.Node {
	isGateway := map[cluster.NodeID]bool{}
	for _, n := range gateways(layout, doublings) {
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
	return slices.SortedFunc(slices.Values(layout.Nodes), func(a, b cluster.Node) int { return cmp.Compare(rank(a), rank(b)) })
}

// draw is a caller's random number for a node. Of any nodes, it prefers the one with the least.
func draw(seed uint64, id cluster.NodeID) uint64 {
	return event.Hash{Hi: seed, Lo: uint32(id)}.Combine(event.Hash{}).Hi
}

// gateways returns the nodes over which callers spread at first, or after some doublings. They are only a third of the cluster,
// since each node that coordinates sends frames to all the others. Zones take turns, and each has one at least.
//
// On its turn a zone gives the node whose shards have the fewest gateways so far. A shard then outvotes a gateway that its callers
// have swamped. See journal/scaling.md.
func gateways(layout *cluster.Map, doublings int) []cluster.Node {
	turns, zones := inTurns(layout.Nodes)
	seated := map[cluster.NodeID][]int{} // the places of each node's shards
	for place, s := range layout.Shards {
		for _, id := range s.Seats {
			seated[id] = append(seated[id], place)
		}
	}
	shards, taken := make([][]int, len(turns)), make([]int, len(layout.Shards))
	for i, n := range turns {
		shards[i] = seated[n.ID]
	}
	crowding := func(i int) (sum int) {
		for _, place := range shards[i] {
			sum += taken[place]
		}
		return sum
	}
	count := min(max(2+len(turns)/3, zones)<<doublings, len(turns))
	for i := range count {
		best := i
		for j := i + 1; j < len(turns) && crowding(best) > 0; j++ {
			if turns[j].Zone == turns[i].Zone && crowding(j) < crowding(best) {
				best = j
			}
		}
		turns[i], turns[best], shards[i], shards[best] = turns[best], turns[i], shards[best], shards[i]
		for _, place := range shards[i] {
			taken[place]++
		}
	}
	return turns[:count]
}

// inTurns returns each zone's first node, then each one's second, and so on.
func inTurns(nodes []cluster.Node) (_ []cluster.Node, zones int) {
	turn, inZone := map[cluster.NodeID]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n.ID] = inZone[n.Zone]
		inZone[n.Zone]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(turn[a.ID], turn[b.ID]) }), len(inZone)
}
