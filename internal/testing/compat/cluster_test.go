package compat

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
)

const (
	latency  = 100 * time.Microsecond
	patience = 10 * time.Second
)

const secret = "the secret of the archived clusters"

var hasher = event.NewHasher([]byte(secret))

// A testCluster runs nodes on simulated time, which starts on the same date in every run, so nothing expires.
type testCluster struct {
	*simhost.Scheduler
	t           *testing.T
	nodes       []*node.Node
	sessions    []*node.Session
	coordinator *coordinator.Coordinator
}

func folderOf(id cluster.NodeID) string { return fmt.Sprint("/n", id) }

// launch starts each node of a map in its folder of one disk, as after a reboot, once some time has passed.
func launch(t *testing.T, disk *simfs.FS, m *cluster.Map, after time.Duration, settings ...func(*node.Config)) *testCluster {
	t.Helper()
	c := &testCluster{Scheduler: simhost.New(uint64(after)), t: t}
	c.Run(after)
	for _, member := range m.Nodes {
		c.addNode(disk, m, member.ID, settings)
	}
	c.coordinator = coordinator.New(coordinator.Config{
		Host: c.NewHost(), Map: m, Wake: func() {},
		Send: func(to cluster.NodeID, frame []byte) {
			c.carry(frame, func(frame []byte) { c.must(c.sessions[to-1].Handle(frame)) })
		},
	})
	return c
}

// start is launch, and waits until the nodes are ready.
func start(t *testing.T, disk *simfs.FS, m *cluster.Map, after time.Duration, settings ...func(*node.Config)) *testCluster {
	t.Helper()
	c := launch(t, disk, m, after, settings...)
	for _, n := range c.nodes {
		c.await("a node to be ready", n.Ready)
	}
	return c
}

// awaitRefill waits until the caller knows that the shards have made up for the copies that early releases left out.
// Until then, every value must be right or flagged.
func (c *testCluster) awaitRefill() {
	c.t.Helper()
	for deadline := c.Now() + 10*time.Second; c.nodes[0].Map().Features.Refilling; c.Run(10 * time.Millisecond) {
		if c.Now() > deadline {
			c.t.Fatal("the refill didn't end")
		}
		c.checkOKCounts("during the refill", true)
	}
	c.coordinator.SetMap(c.nodes[0].Map())
}

func (c *testCluster) addNode(disk *simfs.FS, m *cluster.Map, id cluster.NodeID, settings []func(*node.Config)) {
	config := node.Config{
		ID: id, Host: c.NewHost(), FS: disk, Dir: folderOf(id), Witness: witness.InMemory(), Map: m, Hasher: hasher,
		Log: slog.New(noComplaints{slog.DiscardHandler, c.t}), RecomputeEvery: 1000 * time.Hour,
		Memory: 16 << 20, WALFile: 16 << 10, Sizes: replica.Sizes{LogFile: 16 << 10, Segment: 18 << 10, MarkedFor: 10 * time.Second},
		Send: func(to cluster.NodeID, parcel node.Parcel) {
			parcel.Encode(nil, func(frame []byte) { c.carry(frame, func(frame []byte) { c.nodes[to-1].Receive(id, frame) }) })
		},
		SendPrompt: func(to cluster.NodeID, frame []byte) {
			c.carry(frame, func(frame []byte) { c.nodes[to-1].ReceivePrompt(id, frame) })
		},
	}
	for _, set := range settings {
		set(&config)
	}
	n, err := node.Open(config)
	c.must(err)
	n.AllowFounding()
	session := n.NewSession(func(reply []byte) {
		c.carry(reply, func(reply []byte) { c.must(c.coordinator.Receive(id, reply)) })
	})
	c.nodes, c.sessions = append(c.nodes, n), append(c.sessions, session)
}

// noComplaints fails the test on a warning. A node that can't read a file says so, and then recovers without it.
type noComplaints struct {
	slog.Handler
	t *testing.T
}

func (h noComplaints) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}
func (h noComplaints) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h noComplaints) Handle(ctx context.Context, r slog.Record) error {
	h.t.Error("a node complained:")
	return slog.NewTextHandler(h.t.Output(), nil).Handle(ctx, r)
}

func (c *testCluster) carry(frame []byte, deliver func([]byte)) {
	frame = bytes.Clone(frame)
	c.After(latency, func() { deliver(frame) })
}

func (c *testCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) await(what string, done func() bool) {
	c.t.Helper()
	if !c.RunUntil(done, patience) {
		c.t.Fatalf("gave up waiting for %s", what)
	}
}

func (c *testCluster) call(call *coordinator.Call) *coordinator.Call {
	done := false
	call.Map, call.Timeout, call.Done = c.nodes[0].Map(), time.Second, func() { done = true }
	c.coordinator.Submit(call)
	c.coordinator.Flush()
	c.await("an answer", func() bool { return done })
	return call
}

func (c *testCluster) time() time.Time { return time.UnixMilli(c.Wall()) }

func (c *testCluster) importEvents(encoded ...[]byte) {
	c.t.Helper()
	done := false
	c.nodes[0].StartImport(encoded, func(err error) {
		c.must(err)
		done = true
	})
	c.await("an import", func() bool { return done })
}

func (c *testCluster) record(e *intake.Event) (duplicate bool) {
	c.t.Helper()
	var request intake.Request
	c.must(request.Record(c.nodes[0].Map().Features, hasher, e, c.Wall()))
	call := c.call(&coordinator.Call{Event: request.Encoded, Write: true})
	if call.Outcome != answer.Stored {
		c.t.Fatalf("event %s was %s", e.ID, call.Outcome)
	}
	return call.Duplicate
}

// read returns the values of a key's features, by name.
func (c *testCluster) read(key ...intake.Field) map[string]int64 {
	c.t.Helper()
	var request intake.Request
	defs := c.nodes[0].Map().Features
	c.must(request.Read(defs, hasher, &intake.Query{Fields: key}))
	values := map[string]int64{}
	for i, v := range c.call(&coordinator.Call{Event: request.Encoded, Groups: request.Groups}).Values.All() {
		if v.Status == answer.OK {
			values[defs.Features[i].Name] = v.Value
		}
	}
	return values
}

// eachReplica visits every replica of the data shards.
func (c *testCluster) eachReplica(visit func(*replica.Replica)) {
	for _, n := range c.nodes {
		for _, shard := range n.Map().Shards {
			if r := n.Replica(shard.ID); r != nil {
				visit(r)
			}
		}
	}
}

// finishUpgrade does what the command does, and waits until every node has the new map.
func (c *testCluster) finishUpgrade() {
	c.t.Helper()
	speaks := map[cluster.NodeID]version.Cluster{}
	for _, member := range c.nodes[0].Map().Nodes {
		speaks[member.ID] = version.Newest().Cluster
	}
	if next := must.Get(control.FinishUpgrade(c.nodes[0].Map(), speaks)); next != nil {
		c.must(c.nodes[0].ProposeMap(next))
	}
	for _, n := range c.nodes {
		c.await("the end of the upgrade", func() bool { return n.Map().Active == version.Newest().Cluster })
	}
	c.coordinator.SetMap(c.nodes[0].Map())
}

func (c *testCluster) recompute() {
	c.Run(time.Second) // for pending events to reach the logs
	c.eachReplica(func(r *replica.Replica) {
		done := false
		r.Recompute(func(err error) {
			c.must(err)
			done = true
		})
		c.await("a recompute", func() bool { return done })
	})
}

func (c *testCluster) audit(r *replica.Replica) (result audit.Result) {
	const openBucketsToo = -48 * time.Hour
	done := false
	r.Inspector().Audit(c.Wall(), openBucketsToo.Milliseconds(), func(found audit.Result, err error) {
		c.must(err)
		result, done = found, true
	})
	c.await("an audit", func() bool { return done })
	return result
}
