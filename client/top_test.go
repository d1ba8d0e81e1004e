package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/apitest"
)

type clusterWithNodes struct {
	*apitest.Cluster
	nodes []cluster.Node
}

func (c clusterWithNodes) Map() *cluster.Map { return &cluster.Map{Nodes: c.nodes} }

func TestTopWaitsForNoSilentNode(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/top" {
			t.Error("it waits for the silent node")
			return
		}
		<-r.Context().Done()
	}))
	defer silent.Close()
	running := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"over_ms": 7}`) }))
	defer running.Close()
	nodes := []cluster.Node{{Addr: silent.Listener.Addr().String()}, {Addr: running.Listener.Addr().String()}}
	if top, err := client.Over(clusterWithNodes{nodes: nodes}, nil).Top(t.Context(), "", 0); err != nil || top.OverMS != 7 {
		t.Errorf("got %+v, %v", top, err)
	}
}

func TestTopAsksAnUnreadyNodeOnlyIfNoneIsReady(t *testing.T) {
	node := func(readiness int, top string) cluster.Node {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				w.WriteHeader(readiness)
			}
			_, _ = io.WriteString(w, top)
		}))
		t.Cleanup(server.Close)
		return cluster.Node{Addr: server.Listener.Addr().String()}
	}
	cutOff, ready := node(http.StatusServiceUnavailable, `{"over_ms": 1}`), node(http.StatusOK, `{"over_ms": 2}`)
	for want, nodes := range map[int64][]cluster.Node{1: {cutOff, cutOff}, 2: {cutOff, cutOff, ready}} {
		if top, err := client.Over(clusterWithNodes{nodes: nodes}, nil).Top(t.Context(), "", 0); err != nil || top.OverMS != want {
			t.Errorf("of %d nodes, got %+v, %v", len(nodes), top, err)
		}
	}
}
