package control

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestOneShardsLossDoesNotStandForAnothers(t *testing.T) {
	nodes := []cluster.Node{{ID: 1, Name: "a", Addr: "a:1"}, {ID: 2, Name: "b", Addr: "b:1"}, {ID: 3, Name: "c", Addr: "c:1"}}
	m := must.Get(cluster.NewMap("test", "f", nodes, 3, 2, featurefile.Reference()))
	grant := func(m *cluster.Map) *cluster.Map {
		request := cluster.ChangeRequest{Version: m.LatestFeatures().Version, ID: cluster.RequestID(1, 1, 2<<48), Account: &cluster.Account{Shard: 1, AsOf: 500}}
		return Grant(m, []cluster.ChangeRequest{{Version: request.Version, ID: request.ID}, request}, 1000)
	}
	if next := grant(m); next.LacksSince(1, m.Features) != 500 || next.Losses.After(0, 0) {
		t.Errorf("one request left the losses %+v", next.Losses)
	}
}
