package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/model/cluster"
)

func TestAReplicaRefusesAnAskerWhoseMapLacksItsLoss(t *testing.T) {
	own := &cluster.Map{Losses: cluster.Losses{"loss": {Shard: 0, Map: 5}}}
	server := httptest.NewServer(reply(func(r *http.Request) (bool, error) { return true, checkKnowsLosses(r, own, 0) }))
	defer server.Close()
	for version, answered := range map[uint64]bool{4: false, 5: true} {
		m := &cluster.Map{Version: version, Nodes: []cluster.Node{{ID: 1, Addr: server.Listener.Addr().String()}}}
		m.Shards = []cluster.Shard{{Seats: []cluster.NodeID{1}}}
		h := new(handler)
		f := h.newFanout(m)
		f.client = NewClient("", nil, "")
		if _, err := f.askAny(t.Context(), 0, localExplainPath, nil, new(bool)); (err == nil) != answered {
			t.Errorf("with map %d, it ended with %v", version, err)
		}
	}
}
