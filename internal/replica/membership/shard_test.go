package membership

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/witness"
)

// A testShard is three members on real Raft groups, with nothing else of a replica.
type testShard struct {
	*simhost.Scheduler
	t       *testing.T
	layout  *cluster.Map
	nodes   []*testNode
	founded bool
}

// A testNode is a member's owner, machine, node and unlogged writes.
type testNode struct {
	*Member
	shard   *testShard
	id      cluster.NodeID
	disk    *simfs.FS
	witness *witness.Witness
	cutOff  bool

	host  *simhost.Host
	core  *core.Core
	state *State

	unloggedSince time.Duration // zero if it has no unlogged write
	waiting       []func()
}

func newTestShard(t *testing.T) *testShard {
	s := &testShard{Scheduler: simhost.New(1), t: t, layout: &cluster.Map{Version: 1, ID: "test", Founded: true}}
	for id := cluster.NodeID(1); id <= 3; id++ {
		s.layout.Nodes = append(s.layout.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id)})
		s.layout.Control.Seats = append(s.layout.Control.Seats, id)
		s.nodes = append(s.nodes, &testNode{shard: s, id: id, disk: simfs.New(1), witness: witness.InMemory()})
	}
	for _, n := range s.nodes {
		n.start()
	}
	s.awaitServing(s.nodes...)
	s.founded = true
	return s
}

func (s *testShard) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testShard) awaitServing(nodes ...*testNode) {
	s.t.Helper()
	for _, n := range nodes {
		if !s.RunUntil(func() bool { return n.phase() == Serving && !n.View().AwaitsVote() }, 30*time.Second) {
			phase, waitingFor := n.View().Phase()
			s.t.Fatalf("n%d is %s, for %s", n.id, phase, waitingFor)
		}
	}
}

// byRole returns the leader, and then the others.
func (s *testShard) byRole() (leader, first, second *testNode) {
	i := slices.IndexFunc(s.nodes, func(n *testNode) bool { return n.core.Raft.Leading() })
	return s.nodes[i], s.nodes[(i+1)%3], s.nodes[(i+2)%3]
}

type savedState struct {
	State
	Index uint64
}

func (*testNode) UndoneDefinitions() *feature.Set     { return nil }
func (*testNode) RequestChange(cluster.ChangeRequest) {}

func (n *testNode) start() {
	s := n.shard
	log, err := shardlog.Open(n.disk, "log", shardlog.Options{})
	s.must(err)
	saved, state := log.State(), new(savedState)
	if len(saved.Meta) > 0 {
		s.must(json.Unmarshal(saved.Meta, state))
	}
	n.host, n.state = s.NewHost(), &state.State
	n.core = &core.Core{
		Shard: cluster.Control, Self: n.id, Host: n.host, Node: n, Log: slog.New(slog.DiscardHandler), Unlogged: n,
		Applied: saved.Commit, Saved: saved.Commit, SavedID: saved.RaftID, StateIndex: state.Index,
		Vouched: entry.NoIndex,
	}
	n.core.Enter(core.Opening)
	n.core.Files = new(files.Set)
	n.core.Files.Log = log
	n.core.Enter(core.Replaying)
	n.core.Raft, err = raft.Open(raft.Config{Host: n.host, Log: log, Machine: testMachine{n}, Pacer: &raft.Pacer{Host: n.host}})
	s.must(err)
	n.core.Enter(core.Running)
	folder, err := trust.Open(n.core.Host, n.disk, "", n.witness, n.core.Log)
	s.must(err)
	n.Member = New(n.core, n.state, folder, n)
	n.Recall()
	n.Disk().Opened(false)
	n.Join()
	n.tick()
}

func (n *testNode) tick() {
	n.Tick()
	n.Act()
	n.core.Waiters.Expire(n.host.Now())
	if n.core.Saved < n.core.Applied {
		n.core.Raft.Save()
	}
	n.host.After(core.TickEvery, n.tick)
}

func (n *testNode) kill() { n.host.Kill() }

// reboot keeps the disk, and loses the witness that proves it current.
func (n *testNode) reboot() {
	n.kill()
	n.witness = witness.InMemory()
	n.start()
}

func (n *testNode) wipe() {
	n.disk = simfs.New(1)
	n.reboot()
}

func (n *testNode) phase() Phase {
	phase, _ := n.View().Phase()
	return phase
}

func (n *testNode) incarnation() uint64 {
	_, incarnation := n.View().Seat()
	return incarnation
}

func (n *testNode) logWrites() {
	waiting := n.waiting
	n.unloggedSince, n.waiting = 0, nil
	for _, then := range waiting {
		then()
	}
}

func (n *testNode) Map() *cluster.Map { return n.shard.layout }

func (n *testNode) Send(id cluster.NodeID, _ cluster.ShardID, m message.Message) {
	to, data := n.shard.nodes[id-1], m.Append(nil)
	if to.host != nil && !to.cutOff && !n.cutOff {
		to.host.After(time.Millisecond, func() { to.receive(n.id, codec.NewReader(data)) })
	}
}

func (n *testNode) receive(from cluster.NodeID, r codec.Reader) {
	n.Heard(from)
	switch kind := r.Byte(); kind {
	case message.RaftKind:
		m, err := raft.Decode(r.Rest())
		n.shard.must(err)
		if !n.View().Unconfirmed() {
			n.core.Raft.Step(m)
		}
	case message.ProposalKind:
		n.core.Raft.Propose(r.Rest())
	default:
		if n.Receive(from, Decode(kind, &r)) {
			n.Act()
		}
	}
}

func (n *testNode) DiskHealthy() bool    { return true }
func (n *testNode) KnownNew() bool       { return !n.shard.founded }
func (n *testNode) Condition() Condition { return Condition{} }
func (n *testNode) BeganServing()        {}
func (n *testNode) GroupRestarted()      {}
func (n *testNode) Diverged(bool)        { n.shard.t.Errorf("n%d diverged", n.id) }

func (n *testNode) Oldest() (time.Duration, bool) { return n.unloggedSince, n.unloggedSince != 0 }
func (n *testNode) LastApplied() uint64           { return 0 }
func (n *testNode) LastArrival() time.Duration    { return 0 }

func (n *testNode) WhenApplied(_ bool, _ time.Duration, then func()) {
	if n.waiting = append(n.waiting, then); n.unloggedSince == 0 {
		n.logWrites()
	}
}

type testMachine struct{ n *testNode }

func (m testMachine) Apply(e raft.Entry) bool {
	c := m.n.core
	if c.Applied = e.Index; e.Index > c.StateIndex && (e.Change != nil || len(e.Data) > 0) {
		c.StateIndex = e.Index
		m.n.Apply(e)
		m.n.UpdateRole()
	}
	return true
}

func (m testMachine) Checkpoint(s *shardlog.State) func() error {
	encoded, err := json.Marshal(savedState{*m.n.state, m.n.core.StateIndex})
	m.n.shard.must(err)
	s.Meta, s.Note = encoded, m.n.Note()
	return nil
}

func (m testMachine) Saved(saved shardlog.State) {
	m.n.core.Saved, m.n.core.SavedID = saved.Commit, saved.RaftID
	m.n.UpdateRole()
	m.n.core.Waiters.Check()
}

func (m testMachine) SendRaft(to uint64, sent raft.Message) {
	m.n.core.Send(core.NodeOf(to), message.Raft{Message: sent})
}

func (m testMachine) SendRebase(_, _, _ uint64) { m.n.shard.t.Error("nothing has expired") }
func (m testMachine) Failed(err error)          { m.n.shard.must(err) }
func (m testMachine) ReadFailed(err error)      { m.n.shard.must(err) }
func (m testMachine) CanWait([]byte) bool       { return false }
func (m testMachine) Stalled() bool             { return m.n.View().Stalled() }
func (m testMachine) ShortOfCPU() bool          { return false }

func (*testNode) DocumentVersion() uint64 { return 0 }
func (*testNode) AwaitsObservers() bool   { return false }

func (*testNode) MissingObservers() []cluster.NodeID { return nil }
