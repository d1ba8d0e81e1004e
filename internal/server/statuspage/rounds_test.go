package statuspage

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/testing/must"
)

// A fakeCluster has real pages and HTTP servers, on nodes that are idle and serve all their seats.
type fakeCluster struct {
	layout  *cluster.Map
	pages   []*Page
	servers []*httptest.Server
	sampled atomic.Int64
}

func newFakeCluster(t *testing.T, size int) *fakeCluster {
	t.Helper()
	c, others := &fakeCluster{}, admin.NewClient("", nil, "")
	t.Cleanup(others.Close)
	var nodes []cluster.Node
	for i := range size {
		id := cluster.NodeID(i + 1)
		page := New(Config{Self: id, Node: fakeNode{c, id}, Others: others})
		server := httptest.NewServer(http.HandlerFunc(page.ServeSample))
		t.Cleanup(server.Close)
		c.pages, c.servers = append(c.pages, page), append(c.servers, server)
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Addr: server.Listener.Addr().String()})
	}
	var err error
	c.layout, err = cluster.NewMap("test", "", nodes, 0, 0, featurefile.Reference())
	must.Succeed(t, err)
	return c
}

type fakeNode struct {
	cluster *fakeCluster
	id      cluster.NodeID
}

func (n fakeNode) Map() *cluster.Map                                        { return n.cluster.layout }
func (fakeNode) Traffic() traffic.Totals                                    { return traffic.Totals{} }
func (fakeNode) BusyKeys(context.Context, inspect.BusyQuery) admin.BusyKeys { return nil }

func (n fakeNode) Status() node.Status {
	n.cluster.sampled.Add(1)
	status := node.Status{ID: n.id, Ready: true}
	for id, placement := range n.Map().AllShards() {
		if slices.Contains(placement.Seats, n.id) {
			status.Shards = append(status.Shards, replica.Status{Shard: id, Phase: membership.Serving})
		}
	}
	return status
}

func TestViewersShareARound(t *testing.T) {
	c := newFakeCluster(t, 3)
	page := c.pages[0]
	first := page.overview(t.Context())
	page.began = time.Now().Add(time.Hour) // however slow this test is, the next round isn't due
	var viewers sync.WaitGroup
	for range 10 {
		viewers.Go(func() {
			if page.overview(t.Context()) != first {
				t.Error("a viewer started another round")
			}
		})
	}
	viewers.Wait()
	if got := c.sampled.Load(); got != 3 || first.EventsPerSecond != nil {
		t.Errorf("the first round took %d samples and gave the rate %v, want 3 and none", got, first.EventsPerSecond)
	}
}

func TestAnotherNodeAtAnAddressIsNotTakenForTheOneMeant(t *testing.T) {
	c := newFakeCluster(t, 3)
	c.layout.Nodes[2].Addr = c.layout.Nodes[1].Addr
	if row := c.pages[0].overview(t.Context()).Nodes[2]; row.Up {
		t.Errorf("n2 answered for %+v", row)
	}
}

func TestTheRateCountsAnEventOnceWhicheverNodesWereMeasured(t *testing.T) {
	m := newFakeCluster(t, 3).layout
	at := func(started int64, uptime time.Duration, events uint64) *sample {
		return &sample{Started: started, Uptime: uptime, Traffic: traffic.Totals{HomeEvents: events}}
	}
	before, after := at(1, time.Second, 500), at(1, 3*time.Second, 2500)
	for name, third := range map[string]*sample{
		"up": after, "down": nil, "restarted": at(2, 2*time.Second, 7), "long unasked": at(1, time.Hour, 2500),
	} {
		later := map[cluster.NodeID]*sample{1: after, 2: after}
		if third != nil {
			later[3] = third
		}
		measured := measure(map[cluster.NodeID]*sample{1: before, 2: before, 3: before}, later, time.Second)
		if got := *measured.eventsPerSecond(m); math.Abs(got-1000) > 1e-6 {
			t.Errorf("with the third node %s the rate is %v, want 1000", name, got)
		}
	}
}

func TestANodeIsBehindOnlyWhileManyOfItsCallsAreLate(t *testing.T) {
	before := &sample{Traffic: traffic.Totals{LateCalls: 5000}}
	for late, want := range map[uint64]bool{0: false, 5: false, 50: true} {
		after := &sample{Uptime: time.Second, Traffic: traffic.Totals{LateCalls: 5000 + late, Latencies: traffic.Latencies{100}}}
		measured := measure(map[cluster.NodeID]*sample{1: before}, map[cluster.NodeID]*sample{1: after}, time.Second)
		if got := measured[1].fallingBehind(); got != want {
			t.Errorf("with %d of 100 calls late, behind is %v", late, got)
		}
	}
}
