package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/must"
)

// A scriptedCluster has five nodes at one address, of which n1 to n3 hold every seat.
type scriptedCluster struct {
	*http.ServeMux
	addr  string // as a flag
	first *cluster.Map
}

func newScriptedCluster(t *testing.T) scriptedCluster {
	t.Helper()
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var nodes []cluster.Node
	for id := cluster.NodeID(1); id <= 5; id++ {
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Addr: fmt.Sprint("127.0.0.1:", id)})
	}
	m := must.Get(cluster.NewMap("test", "f", nodes, 3, 1, featurefile.Reference()))
	m.Active = version.Newest().Cluster
	m.ID, m.Shards[0].Seats, m.Control.Seats = "one", []cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 3}
	for i := range m.Nodes {
		m.Nodes[i].Addr = server.Listener.Addr().String()
	}
	return scriptedCluster{mux, "--addr=" + m.Nodes[0].Addr, m}
}

func (c scriptedCluster) answers(path string, reply func() any) {
	c.HandleFunc(admin.Prefix+path, func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteValue(w, reply()) })
}

func departing(m *cluster.Map, id cluster.NodeID, how cluster.Departure, heir cluster.NodeID) *cluster.Map {
	m = m.Next()
	m.Node(id).Leaving, m.Node(id).Heir = how, heir
	return m
}

// statusUnder has n1 to n3 serve, and n3 rely on some nodes.
func statusUnder(m *cluster.Map, reliesOn ...cluster.NodeID) *admin.Status {
	locals := make([]admin.LocalStatus, len(m.Nodes))
	for i := range 3 {
		locals[i].Status = node.Status{Shards: []replica.Status{{Phase: membership.Serving}, {Shard: cluster.Control, Phase: membership.Serving}}}
	}
	locals[2].Status.Shards[0].ReliesOn = reliesOn
	return admin.Summarize(m, locals, make([]error, len(locals)))
}

func TestADepartureThatAnotherChangeOvertakesFails(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		command, want string
		asked, then   cluster.Departure
		heir          cluster.NodeID
	}{
		{"remove n3", "n3 is staying", cluster.Removing, cluster.Staying, 0},
		{"remove n3", "n3 is to be drained", cluster.Removing, cluster.Draining, 0},
		{"replace n3 n4", "n3 is staying", cluster.Removing, cluster.Staying, 4},
		{"replace n3 n4", "without n4", cluster.Removing, cluster.Removing, 4},
		{"drain n3", "n3 is staying", cluster.Draining, cluster.Staying, 0},
		{"drain n3", "n3 is to be removed", cluster.Draining, cluster.Removing, 0},
	} {
		c := newScriptedCluster(t)
		accepted := departing(c.first, 3, test.asked, test.heir)
		c.answers("nodes/", func() any { return accepted })
		c.answers("map", func() any { return departing(accepted, 3, test.then, 0) })
		expect(t, exitFailed, test.want, append(strings.Fields("node "+test.command), c.addr)...)
	}
}

func TestAChangeThatIsOvertakenBeforeItsReplyFails(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t)
	overtaken := departing(c.first, 3, cluster.Draining, 0)
	c.answers("nodes/", func() any { return overtaken })
	c.answers("features", func() any { return overtaken })
	c.answers("current", func() any { return current.View{Map: c.first, Clock: current.NewClock(1)} })
	expect(t, exitFailed, "called off", "node", "undrain", "n3", "--no-wait", c.addr)
	expect(t, exitFailed, "called off", "node", "remove", "n3", "--no-wait", c.addr)
	expect(t, exitFailed, "another feature file", "features", "apply", editedFeatures(t, "features:\n", "features:\n"+addPair), c.addr)
}

func TestANodeMayBeStoppedOnlyOnceNoReplicaReliesOnIt(t *testing.T) {
	t.Parallel()
	for verb, want := range map[string]string{"drain": "can be stopped", "remove": "delete its data folder"} {
		c := newScriptedCluster(t)
		m := departing(c.first, 5, cluster.Draining, 0)
		if verb == "remove" {
			m.Nodes = m.Nodes[:4]
		}
		var reliant atomic.Int32 // for so many more questions
		c.answers("nodes/", func() any { return m })
		c.answers("map", func() any { return m })
		c.answers("status", func() any {
			if reliant.Add(-1) >= 0 {
				return statusUnder(m, 1, 2, 3, 5)
			}
			return statusUnder(m, 1, 2, 3)
		})
		reliant.Store(3)
		expect(t, 0, "is needed", "node", verb, "n5", "--no-wait", c.addr)
		if expect(t, 0, want, "node", verb, "n5", c.addr); reliant.Load() >= 0 {
			t.Errorf("%s ended while a replica relied on the node", verb)
		}
	}
}

func TestOnlyOpenReplicasShowThatANodeIsNotNeeded(t *testing.T) {
	t.Parallel()
	m := departing(newScriptedCluster(t).first, 5, cluster.Draining, 0)
	l := leaver{NodeChange: admin.NodeChange{Name: "n5", Action: "drain"}, id: 5, held: []cluster.ShardID{0}}
	for closed, want := range []bool{false, false, true} {
		status := statusUnder(m)
		for i := range closed {
			status.Shards[0].Replicas[i].Phase = membership.Opening
		}
		if got := l.isNeeded(m, status); got != want {
			t.Errorf("with %d of 3 replicas closed, needed is %v", closed, got)
		}
	}
}

func TestStatusThroughARemovedNodeIsAMembers(t *testing.T) {
	t.Parallel()
	members, removed := newScriptedCluster(t), newScriptedCluster(t)
	last := members.first
	members.answers("status", func() any { return statusUnder(last.Next()) })
	removed.answers("map", func() any { return last })
	removed.answers("status", func() any {
		stale := admin.Summarize(last, make([]admin.LocalStatus, len(last.Nodes)), make([]error, len(last.Nodes)))
		stale.Removed = true
		return stale
	})
	expect(t, 0, "1 ok, 0 degraded, 0 unavailable", "status", removed.addr)
	expect(t, 0, `"removed": true`, "status", "--json", removed.addr)
}
