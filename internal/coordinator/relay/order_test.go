package relay

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestCallersSpreadOverAFewNodesOfEveryZone(t *testing.T) {
	for _, c := range []struct {
		zones, own string
		want       []cluster.NodeID
	}{
		{"aaa", "", []cluster.NodeID{1, 2, 3}},
		{"aaabbbccc", "", []cluster.NodeID{1, 2, 4, 5, 7}},
		{"aaabbbccc", "b", []cluster.NodeID{4, 5}},
		{"abcde", "elsewhere", []cluster.NodeID{1, 2, 3, 4, 5}},
	} {
		var nodes []cluster.Node
		for i, zone := range c.zones {
			nodes = append(nodes, cluster.Node{ID: cluster.NodeID(i + 1), Zone: string(zone)})
		}
		callers := map[cluster.NodeID]int{}
		for seed := range uint64(1000) {
			callers[preferred(&cluster.Map{Nodes: nodes}, c.own, seed, 0)[0].ID]++
		}
		if !slices.Equal(slices.Sorted(maps.Keys(callers)), c.want) || slices.Max(slices.Collect(maps.Values(callers))) > 1200/len(c.want) {
			t.Errorf("with the zones %s, callers in %q go to %v", c.zones, c.own, callers)
		}
	}
}

func TestNoShardHasASecondGatewayUntilEachHasOne(t *testing.T) {
	for _, zones := range []string{"a", "abc"} {
		nodes := make([]cluster.Node, 36)
		for i := range nodes {
			id := cluster.NodeID(i + 1)
			nodes[i] = cluster.Node{ID: id, Name: fmt.Sprint("n", id), Addr: fmt.Sprint("db:", id), Zone: string(zones[i%len(zones)])}
		}
		m := must.Get(cluster.NewMap("test", hasher.Fingerprint(), nodes, 3, len(nodes)/3, featurefile.Reference()))
		first := gateways(m, 0)[:len(m.Shards)]
		for _, s := range m.Shards {
			if !slices.ContainsFunc(first, func(n cluster.Node) bool { return slices.Contains(s.Seats, n.ID) }) {
				t.Errorf("with the zones %s, shard %d has none of the first gateways, %v", zones, s.ID, first)
			}
		}
	}
}
