package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
)

func TestARollbackFindsItsNodesThoughPodsArePending(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		members int // none if the cluster doesn't say
		running string
		want    bool
	}{
		"the first is pending":    {0, "counts-4.counts-nodes", true},
		"all are pending":         {6, "counts-2.counts-nodes", true},
		"none has joined":         {3, "counts-2.counts-nodes", false},
		"none, without a cluster": {0, "counts-2.counts-nodes", false},
	} {
		m := cluster.Map{Features: featurefile.Reference()}
		for n := range test.members {
			m.Nodes = append(m.Nodes, cluster.Node{Name: fmt.Sprint("counts-", n)})
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if test.members == 0 {
				w.WriteHeader(http.StatusUnauthorized)
			}
			_ = json.NewEncoder(w).Encode(&m)
		}))
		defer node.Close()
		c := removeCommand{IfResolves: "counts-3.counts-nodes:7400"}
		c.Name, c.Addr = "counts-3", node.Listener.Addr().String()
		if got := c.rollbackDeletesNodes(t.Context(), func(_ context.Context, host string) bool { return host == test.running }); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
