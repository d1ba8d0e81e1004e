package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/testing/must"
)

// A fakeNode has a replica of a cluster's only shard.
type fakeNode struct {
	resuming bool // its data shards, after an accepted risk
	Founder
	Explainer
	server *httptest.Server
	m      *cluster.Map
	phase  membership.Phase
	result audit.Result
	// newest is the version that the node's replicas prove, and ahead is how far the agreed time is from this machine's.
	newest uint64
	ahead  time.Duration
	// wrongClock says that no majority agrees with the node's clock.
	wrongClock bool
	changed    *cluster.Map               // what its last change made of the map
	changing   func()                     // unless nil, it comes before each
	rows       map[cluster.ShardID][]byte // in its logs
	// holdsOldWrite says that its replica has one from before any tombstone, which no log has.
	holdsOldWrite bool

	mu      sync.Mutex
	actions []string
	// The replica has no tombstone for so many reports of its status, and then has other rows.
	lagsFor      int
	rowsAfterLag map[cluster.ShardID][]byte
	asOf         int64
	reported     int64
	statuses     int // that it has given
	// A replica that awaits a mend takes an acceptance only as leave to give up its log. It then opens for so many reports.
	awaitsMend bool
	opensFor   int
	alone      bool // once open, it refuses one acceptance, since it has yet to hear its peers
}

func (n *fakeNode) Map() *cluster.Map {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.changed, n.m)
}

func (n *fakeNode) ProveMap(_ context.Context, shard cluster.ShardID) (uint64, error) {
	if n.resuming && shard != cluster.Control {
		return 0, errors.New("the shard is resuming")
	}
	return n.newest, nil
}

func (n *fakeNode) AwaitMap(_ context.Context, version uint64) error {
	if n.m.Version < version {
		return errors.New("the node is behind")
	}
	return nil
}

func (n *fakeNode) Uptime() region.Uptime { return region.Uptime{} }

func (n *fakeNode) AgreedTime() int64 {
	if n.wrongClock {
		return 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Now().Add(n.ahead).UnixMilli()
}

func (n *fakeNode) Status() node.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.statuses++
	logged := erasure.Status{Logged: math.MaxInt, Drained: math.MaxInt}
	if n.holdsOldWrite {
		logged.Drained = 0
	}
	if n.lagsFor > 0 {
		if n.lagsFor, logged.Logged = n.lagsFor-1, 0; n.lagsFor == 0 {
			n.rows = n.rowsAfterLag
		}
	}
	own := replica.Status{Phase: n.phase, Erasures: logged, AwaitsMend: n.awaitsMend}
	if n.awaitsMend || n.opensFor > 0 {
		own.Phase, n.opensFor = membership.Opening, n.opensFor-1
	}
	return node.Status{Shards: []replica.Status{own, {Shard: cluster.Control, Phase: membership.Serving}}}
}

func (n *fakeNode) did(action string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.actions = append(n.actions, action)
	return nil
}

func (n *fakeNode) Recompute(context.Context, cluster.ShardID) error { return n.did("recompute") }

func (n *fakeNode) HurryErasures(id cluster.ShardID) error { return n.did("hurry " + ShardName(id)) }

func (n *fakeNode) AcceptRisk(id cluster.ShardID) error {
	n.mu.Lock()
	if n.awaitsMend {
		n.awaitsMend, n.opensFor, n.alone = false, 2, true
	}
	refuses := n.alone
	n.alone = n.opensFor > 0
	if n.mu.Unlock(); refuses {
		return membership.ErrNotStuck
	}
	return n.did("accept " + ShardName(id))
}

func (n *fakeNode) Audit(_ context.Context, _ cluster.ShardID, asOf int64) (audit.Result, error) {
	n.asOf = asOf
	return n.result, n.did("audit")
}

func startFakes(t *testing.T) (*Client, []*fakeNode) {
	fakes, members := make([]*fakeNode, 3), make([]cluster.Node, 3)
	others := NewClient("", nil, "")
	for i := range fakes {
		n := &fakeNode{
			phase: membership.Serving, result: audit.Result{Position: 9, Compared: map[string]int64{"card_auths_1m": 5}},
		}
		id := cluster.NodeID(i + 1)
		audited := func(_ cluster.ShardID, differences int64) { n.reported = differences }
		n.server = httptest.NewServer(NewHandler(Config{
			Self: id, Node: n, Others: others, Audited: audited,
			Explainer: n, Hasher: fakeHasher, Log: slog.New(slog.DiscardHandler), ChangeMap: n.changeMap,
		}))
		t.Cleanup(n.server.Close)
		fakes[i], members[i] = n, cluster.Node{ID: id, Name: "abc"[i : i+1], Addr: n.server.Listener.Addr().String()}
	}
	m := must.Get(cluster.NewMap("test", "f", members, 3, 1, featurefile.Reference()))
	m.ID = "one"
	for _, n := range fakes {
		n.m = m
	}
	return NewClient(members[0].Addr, nil, ""), fakes
}

func TestAnAuditRecomputesFirstAndGivesReplicasOneAsOf(t *testing.T) {
	client, fakes := startFakes(t)
	report := must.Get(client.Audit(t.Context()))
	_, listed := report.Compared["ip_events_1h"]
	if !report.OK || report.Replicas != 3 || report.Compared["card_auths_1m"] != 15 || !listed {
		t.Errorf("got %+v", report)
	}
	for _, n := range fakes {
		if !slices.Equal(n.actions, []string{"recompute", "audit"}) || n.asOf == 0 || n.asOf != fakes[0].asOf {
			t.Errorf("a replica did %v as of %d", n.actions, n.asOf)
		}
	}
}

func TestWhatFailsAnAudit(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*fakeNode)
		found func(*Audit, *fakeNode) bool
	}{
		"a difference": {
			func(n *fakeNode) { n.result.Differences, n.result.Samples = 2, []audit.Difference{{Stored: 1}} },
			func(a *Audit, n *fakeNode) bool {
				return a.Differences == 2 && a.Samples[0].Node == "c" && n.reported == 2
			},
		},
		"other buckets at the same position": {
			func(n *fakeNode) { n.result.Digest = 1 },
			func(a *Audit, _ *fakeNode) bool { return len(a.Divergences) == 1 },
		},
		"a node that is down": {
			func(n *fakeNode) { n.server.Close() },
			func(a *Audit, _ *fakeNode) bool { return a.Replicas == 2 && a.Failures[0].Node == "c" },
		},
		"another node at its address": {
			func(n *fakeNode) { n.m.Nodes[2].Addr = n.m.Nodes[1].Addr },
			func(a *Audit, _ *fakeNode) bool { return strings.Contains(a.Failures[0].Error, "this is node 2") },
		},
	} {
		client, fakes := startFakes(t)
		c.spoil(fakes[2])
		if report := must.Get(client.Audit(t.Context())); report.OK || !c.found(report, fakes[2]) {
			t.Errorf("%s: got %+v", name, report)
		}
	}
}

func TestAReplicaThatIsAheadMayHoldOtherBuckets(t *testing.T) {
	client, fakes := startFakes(t)
	fakes[1].result.Position, fakes[1].result.Digest = 10, 1
	if report := must.Get(client.Audit(t.Context())); !report.OK {
		t.Errorf("got %+v", report)
	}
}

func TestAReplicaUnderOtherDefinitionsMayHoldOtherBuckets(t *testing.T) {
	client, fakes := startFakes(t)
	fakes[1].result.Definitions, fakes[1].result.Digest = 2, 1
	if report := must.Get(client.Audit(t.Context())); !report.OK {
		t.Errorf("got %+v", report)
	}
}

func TestStatusAndRecomputeAsNodesGoDown(t *testing.T) {
	client, fakes := startFakes(t)
	for down, want := range []ShardState{Whole, Degraded, Unavailable} {
		if down > 0 {
			fakes[down].server.Close()
		}
		status, recompute := must.Get(client.Status(t.Context())), must.Get(client.Recompute(t.Context()))
		s := status.Shards[0]
		if s.State != want || s.Serving != 3-down || status.Healthy != (down == 0) || status.Nodes[down].Up != (down == 0) {
			t.Errorf("with %d down, got %+v", down, status)
		}
		if recompute.OK != (want != Unavailable) || len(recompute.Failures) != down {
			t.Errorf("with %d down, got %+v", down, recompute)
		}
	}
}

func TestHurryingErasuresReachesEveryReplicaThatIsUp(t *testing.T) {
	client, fakes := startFakes(t)
	fakes[2].server.Close()
	must.Succeed(t, client.HurryErasures(t.Context()))
	for _, n := range fakes[:2] {
		if !slices.Contains(n.actions, "hurry "+ShardName(0)) {
			t.Errorf("a node did %v", n.actions)
		}
	}
}

func TestStatusNamesAnOutageOfNodesThatAreUpButCannotStore(t *testing.T) {
	_, fakes := startFakes(t)
	locals := make([]LocalStatus, len(fakes))
	for i := range locals {
		locals[i].Status.WALError = "the disk is nearly full"
		if s := Summarize(fakes[0].m, locals, make([]error, len(locals))); s.Outage != (i > 0) {
			t.Errorf("with %d such nodes, outage is %v", i+1, s.Outage)
		}
	}
}

func TestANodeWhoseOwnMapLacksItSaysThatItWasRemoved(t *testing.T) {
	client, fakes := startFakes(t)
	if must.Get(client.Status(t.Context())).Removed {
		t.Error("a member says that it was removed")
	}
	successors := slices.Clone(fakes[0].m.Nodes)
	successors[0].ID, successors[0].Addr = 4, successors[1].Addr
	fakes[0].m = must.Get(cluster.NewMap("test", "f", successors, 3, 1, featurefile.Reference()))
	if status := must.Get(client.Status(t.Context())); !status.Removed {
		t.Errorf("got %+v", status)
	}
}

func TestRiskIsAcceptedOnlyForNamedShardsThatWait(t *testing.T) {
	client, fakes := startFakes(t)
	accepted := func(names ...string) int { return len(must.Get(client.AcceptRisk(t.Context(), names)).Shards) }
	if accepted("all") != 0 {
		t.Error("risk was accepted for a shard that serves")
	}
	fakes[0].phase, fakes[1].phase = membership.Waiting, membership.Waiting
	fakes[2].server.Close()
	if accepted("control") != 0 || accepted("0") != 1 || !slices.Equal(fakes[1].actions, []string{"accept 0"}) {
		t.Errorf("a replica did %v", fakes[1].actions)
	}
	for _, names := range [][]string{nil, {"1"}, {"first"}} {
		if _, err := client.AcceptRisk(t.Context(), names); err == nil {
			t.Errorf("%q passed for shards", names)
		}
	}
}
