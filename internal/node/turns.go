package node

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/replica"
)

// spareSettles is how long a replica that has returned gives values before a halt is left to it. Its first ones are slow.
const spareSettles = 10 * time.Second

// Turn says when the node may halt to collect garbage, so that its shards' other replicas hide that. It doesn't wait for the loop.
func (o Operator) Turn() machine.Turn {
	n := o.node
	numbers, of := numberTurns(n.Map())
	return machine.Turn{Number: numbers[n.config.ID], Of: of, Needed: n.config.Host.Now() < time.Duration(n.neededUntil.Load())}
}

// noteNeed passes over the control shard, for which no request waits.
func (n *Node) noteNeed() {
	if slices.ContainsFunc(n.startable(), func(r *replica.Replica) bool { return r.Shard() != cluster.Control && r.LacksSpare() }) {
		n.neededUntil.Store(int64(n.config.Host.Now() + spareSettles))
	}
}

// numberTurns gives each node the lowest number that no earlier one has with which it shares a shard.
func numberTurns(m *cluster.Map) (numbers map[cluster.NodeID]int, of int) {
	peers := map[cluster.NodeID][]cluster.NodeID{}
	for _, shard := range m.Shards {
		for _, id := range shard.Nodes() {
			peers[id] = append(peers[id], shard.Nodes()...)
		}
	}
	numbers = map[cluster.NodeID]int{}
	for _, node := range m.Nodes {
		taken := map[int]bool{}
		for _, peer := range peers[node.ID] {
			if number, has := numbers[peer]; has {
				taken[number] = true
			}
		}
		number := 0
		for taken[number] {
			number++
		}
		numbers[node.ID], of = number, max(of, number+1)
	}
	return numbers, of
}
