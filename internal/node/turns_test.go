package node

import (
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/cluster"
)

func TestNodesThatShareAShardHaveDifferentTurnsInAShortRound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []struct{ nodes, shards, seats, longestRound int }{{1, 1, 1, 1}, {3, 1, 3, 3}, {5, 4, 5, 5}, {100, 100, 3, 8}} {
		m := new(cluster.Map)
		for id := range size.nodes {
			m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(id + 1)})
		}
		for range size.shards {
			var shard cluster.Shard
			order := random.Perm(size.nodes)
			for _, at := range order[:size.seats] {
				shard.Seats = append(shard.Seats, m.Nodes[at].ID)
			}
			if size.nodes > size.seats && random.IntN(4) == 0 {
				shard.Move = &cluster.Move{To: m.Nodes[order[size.seats]].ID}
			}
			m.Shards = append(m.Shards, shard)
		}
		numbers, of := numberTurns(m)
		if of > size.longestRound {
			t.Errorf("%+v: a round has %d turns", size, of)
		}
		for _, shard := range m.Shards {
			taken := map[int]bool{}
			for _, id := range shard.Nodes() {
				if taken[numbers[id]] || numbers[id] >= of {
					t.Fatalf("%+v: of the nodes %v, %d has turn %d of %d", size, shard.Nodes(), id, numbers[id], of)
				}
				taken[numbers[id]] = true
			}
		}
	}
}
