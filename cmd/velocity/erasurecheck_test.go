package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/membership"
)

func TestRestoredErasuresAreInEffectOnceAMajorityOfEachServingShardHasLoggedThem(t *testing.T) {
	shardWith := func(logged ...int) admin.ShardStatus {
		shard := admin.ShardStatus{Seats: []string{"n1", "n2", "n3"}, Serving: len(logged), Replicas: make([]admin.ReplicaStatus, len(logged))}
		for i, count := range logged {
			shard.Replicas[i].Phase, shard.Replicas[i].Erasures.Logged = membership.Serving, count
		}
		return shard
	}
	for name, c := range map[string]struct {
		second admin.ShardStatus
		want   bool
	}{
		"two replicas have them": {shardWith(2, 2, 1), true},
		"only one has":           {shardWith(2, 1, 1), false},
		"one of two has":         {shardWith(2, 1), false},
		"the shard is down":      {shardWith(1), true},
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(admin.Status{Shards: []admin.ShardStatus{shardWith(2, 2, 2), c.second}}) // the check reports a failure
		}))
		flags := clusterFlags{Addr: node.Listener.Addr().String()}
		if got, err := flags.erasureCheck()(t.Context(), flags.Addr, 2); got != c.want || err != nil {
			t.Errorf("if %s, got %t and %v", name, got, err)
		}
		node.Close()
	}
}
