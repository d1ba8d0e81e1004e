package control

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/placement"
	"example.com/velocity/internal/storage/space"
)

// A node copies at most maxIncoming shards at once, and at most maxOutgoing of its own are being copied.
const (
	maxIncoming = 2
	maxOutgoing = 4
)

// A planner translates between a map and package placement, and throttles the moves.
type planner struct {
	m        *cluster.Map
	health   Health
	outage   bool
	nodes    []placement.Node
	position map[cluster.NodeID]int

	incoming, outgoing map[cluster.NodeID]int
}

func startMoves(m *cluster.Map, health Health) (changed bool) {
	p := &planner{
		m: m, health: health, outage: Outage(m, health), incoming: map[cluster.NodeID]int{}, outgoing: map[cluster.NodeID]int{},
	}
	p.nodes, p.position = candidates(m, health)
	var counting []cluster.ShardID
	retiring := Retiring(m)
	for id, s := range m.AllShards() {
		goesSoon := slices.Contains(retiring, id) && allUp(health, s.Seats) // so its seats stay, and count as free
		if id != cluster.Control && !goesSoon {
			counting = append(counting, id)
		}
		if s.Move != nil {
			p.count(s)
		}
	}
	control := p.improve([]cluster.ShardID{cluster.Control}) // apart, since it adds nothing to a node's load
	return p.improve(counting) || control
}

// candidates describes a map's nodes to package placement, which knows them by position.
func candidates(m *cluster.Map, health Health) (nodes []placement.Node, position map[cluster.NodeID]int) {
	nodes, position = make([]placement.Node, len(m.Nodes)), make(map[cluster.NodeID]int, len(m.Nodes))
	for i, n := range m.Nodes {
		position[n.ID] = i
	}
	for i, n := range m.Nodes {
		nodes[i] = placement.Node{Zone: n.Zone, Role: roleOf(n, health.Presence(n.ID))}
		if heir, known := position[n.Heir]; known {
			nodes[i].Heirs = []int{heir}
		}
		free, known := health.FreeBytes(n.ID)
		nodes[i].Room, nodes[i].Limited = free-space.Reserve, known
	}
	for _, s := range m.Shards {
		if s.Move != nil { // in full, since nobody says how much has arrived
			nodes[position[s.Move.To]].Room -= health.ShardBytes(s.ID)
		}
	}
	return nodes, position
}

func positionsOf(seats []cluster.NodeID, position map[cluster.NodeID]int) (positions []int) {
	for _, node := range seats {
		positions = append(positions, position[node])
	}
	return positions
}

func roleOf(n cluster.Node, presence Presence) placement.Role {
	switch {
	case n.Leaving != cluster.Staying:
		return placement.Leaving
	case presence == Dead:
		return placement.Dead
	case presence != Up:
		return placement.Away
	}
	return placement.Open
}

// improve starts the first step for each of some shards, as far as the throttle allows.
func (p *planner) improve(ids []cluster.ShardID) (changed bool) {
	wanted, holders, whole := make([][]cluster.NodeID, len(ids)), make([][]int, len(ids)), make([]bool, len(ids))
	bytes := make([]int64, len(ids))
	for i, id := range ids {
		wanted[i], whole[i] = p.m.Shard(id).WantedSeats(), p.whole(id)
		holders[i], bytes[i] = positionsOf(wanted[i], p.position), p.bytesOf(id)
	}
	considered := make([]bool, len(ids))
	for _, step := range placement.Improve(p.nodes, holders, bytes, placement.Freedom{
		Seat:  func(shard, seat int) bool { return canSpare(p.health, ids[shard], wanted[shard], seat) },
		Shard: func(shard int) bool { return whole[shard] },
	}) {
		s, to := p.m.Shard(ids[step.Shard]), p.m.Nodes[step.To].ID
		if !considered[step.Shard] && s.Move == nil && p.underThrottle(s, to) && p.nodes[step.To].HasRoom(bytes[step.Shard]) {
			s.Move, changed = &cluster.Move{Seat: step.Seat, To: to}, true
			p.nodes[step.To].Room -= bytes[step.Shard]
			p.count(s)
		}
		considered[step.Shard] = true
	}
	return changed
}

// whole reports whether a shard may be moved for the sake of balance.
func (p *planner) whole(id cluster.ShardID) bool {
	s := p.m.Shard(id)
	return !p.outage && len(s.Seats) >= leastSeatsToMove && s.Move == nil &&
		!slices.ContainsFunc(s.Seats, func(node cluster.NodeID) bool { return p.health.Condition(node, id) != Settled })
}

// bytesOf leaves the control shard out, which is small.
func (p *planner) bytesOf(id cluster.ShardID) int64 {
	if id == cluster.Control {
		return 0
	}
	return p.health.ShardBytes(id)
}

func (p *planner) underThrottle(s *cluster.Shard, to cluster.NodeID) bool {
	return p.incoming[to] < maxIncoming && !slices.ContainsFunc(s.Seats, func(node cluster.NodeID) bool {
		return p.outgoing[node] >= maxOutgoing && p.health.Presence(node) == Up
	})
}

func (p *planner) count(moving *cluster.Shard) {
	p.incoming[moving.Move.To]++
	for _, node := range moving.Seats {
		p.outgoing[node]++
	}
}
