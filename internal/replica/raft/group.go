// Package raft runs one replica of a shard log on go.etcd.io/raft, and keeps that library's types to itself.
//
// The library decides what to write, send and apply, and a [Group] carries that out. It differs from the library's usual use
// in three ways:
//
//  1. It has no election timer. Its owner decides when to campaign and when to send heartbeats, from what the replicas' beats
//     say (package replica/membership).
//  2. The library reads only the end of the log, which is in memory (tail.go), so it never waits for the disk. The leader
//     itself sends older entries to a member that lags, at a pace that leaves room for requests (catchup.go, pacer.go).
//  3. No request waits for the log, so entries that can wait share one sync (writer.go). That leaves the disk to the
//     write-ahead log.
//
// A panic of the library, at a message that contradicts the log, fails only this replica and not its node.
//
// A Group runs on the loop, and so does every callback. Only appending to the log and reading old entries are jobs.
package raft

import (
	"fmt"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
)

const (
	maxMessageBytes = 512 << 10

	unappliedPerKeptByte = 16
	leastUnappliedBytes  = 2 * maxMessageBytes
	mostUnappliedBytes   = 64 << 20
	// mostKeptBytes is small because Raft sends a member what it lacks of the tail at once, past the Pacer.
	mostKeptBytes = 256 << 10
)

// An Entry is a committed log entry. Data is empty in the entry with which a leader opens its term.
type Entry struct {
	Index  uint64
	Term   uint64
	Data   []byte
	Change *Change // set if the entry changes the members; Data is then its note
}

// A Machine is what the log is applied to.
type Machine interface {
	// Apply applies the next entry. If it returns false, the entry is offered again after Resume.
	Apply(Entry) bool
	// Checkpoint fills in the agreed time as of the last applied entry, a note, and the machine's state if that has changed.
	// It may return work that the job must do before it saves them.
	Checkpoint(*shardlog.State) (first func() error)
	// Saved reports a synced write, before anything that depends on it is sent.
	Saved(shardlog.State)
	// SendRaft sends a message to a member. It may be lost.
	SendRaft(to uint64, message Message)
	// SendRebase tells a member that the log now starts after index, which the member may not have reached.
	SendRebase(to, index, term uint64)
	// Failed reports that the group has stopped.
	Failed(error)
	// ReadFailed reports that old entries couldn't be read for a member. The group goes on.
	ReadFailed(error)
	// CanWait reports that nobody is in a hurry for an entry, so that it may share its sync with later ones.
	CanWait(data []byte) bool
	// ShortOfCPU reports that the time which compact appends take would be taken from requests.
	ShortOfCPU() bool
	// Stalled reports that no request can be served, so that a member who lags may be what everyone waits for.
	Stalled() bool
}

// Config says where a Group runs.
type Config struct {
	Host    host.Loop
	Log     *shardlog.Log
	Machine Machine
	Pacer   *Pacer // the node's
	// KeepBytes of applied entries, up to mostKeptBytes, stay in memory for members that are slightly behind.
	KeepBytes int
}

// maxUnappliedBytes bounds the entries that wait in memory: a leader stops proposing, and a follower stops accepting.
func (c *Config) maxUnappliedBytes() int {
	return min(max(unappliedPerKeptByte*c.KeepBytes, leastUnappliedBytes), mostUnappliedBytes)
}

// A Group is one replica of a Raft group.
type Group struct {
	Config
	id   uint64
	raft *etcd.RawNode
	tail *tail

	applyQueue []*raftpb.Message // MsgStorageApply, whose first entries may be applied already
	deferred   []*raftpb.Message // the appends that came while too much was unapplied
	applier    host.Task
	applying   bool // the applier is running, or has been woken
	stopped    bool

	deferredBytes int
	writer        writer
	spreader      spreader
	recycler      recycler
	unweighed     unweighed
	laggards      map[uint64]*laggard
}

// Open reads the uncommitted end of the log. It blocks, so a job calls it. Call Restart next.
func Open(cfg Config) (*Group, error) {
	tail, err := loadTail(cfg.Log)
	if err != nil {
		return nil, err
	}
	return &Group{Config: cfg, tail: tail, writer: writer{savedCommit: tail.applied}}, nil
}

// Restart forgets all that is volatile, as a crash would, and goes on as the member with the given id.
func (g *Group) Restart(id uint64, members Members) {
	if g.applier == nil {
		g.applier, g.writer.task = g.Host.NewTask(host.OnLoop, g.applyForATurn), g.Host.NewTask(host.OnLoop, g.write)
	}
	if id != g.id && id != g.Log.State().RaftID {
		g.writer.dirty = true
	}
	g.id, g.applyQueue, g.deferred, g.laggards = id, nil, nil, map[uint64]*laggard{}
	g.writer.responses, g.deferredBytes, g.unweighed, g.spreader = nil, 0, unweighed{}, spreader{}
	g.tail.members = members
	node, err := etcd.NewRawNode(&etcd.Config{
		ID: id, Storage: g.tail, Applied: g.tail.applied, Logger: quietLogger{},
		ElectionTick: 10, HeartbeatTick: 1, PreVote: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: uint64(g.maxUnappliedBytes()),
		MaxInflightMsgs: 4096, MaxInflightBytes: uint64(g.maxUnappliedBytes()),
	})
	if err != nil {
		g.fail(err)
		return
	}
	g.raft = node
	g.startWriter()
	g.Resume()
}

// Stop makes the group ignore everything from now on.
func (g *Group) Stop() { g.stopped = true }

func (g *Group) fail(err error) {
	if !g.stopped {
		g.stopped = true
		g.Machine.Failed(err)
	}
}

// A Position is where a replica stands in the log.
type Position struct {
	Term                 uint64
	Leader               uint64 // zero if unknown
	Applied, AppliedTerm uint64
	Last, LastTerm       uint64
}

// Position reports the replica's place in the log.
func (g *Group) Position() Position {
	g.takeReady()
	appliedTerm, _ := g.tail.Term(g.tail.applied)
	lastTerm, _ := g.tail.Term(g.tail.last())
	return Position{g.tail.term, g.Leader(), g.tail.applied, appliedTerm, g.tail.last(), lastTerm}
}

// Leader returns the member that this replica follows, itself if it leads, or zero.
func (g *Group) Leader() uint64 { return g.raft.BasicStatus().Lead }

// ID returns the member that this replica is.
func (g *Group) ID() uint64 { return g.id }

// Term returns the current term.
func (g *Group) Term() uint64 { return g.raft.BasicStatus().GetTerm() }

// Leading reports whether this replica believes that it leads.
func (g *Group) Leading() bool { return g.Leader() == g.id }

// Unapplied returns the bytes of the entries that wait to be applied.
func (g *Group) Unapplied() int { return g.tail.unappliedBytes }

// Congested reports that too many entries wait to be applied.
func (g *Group) Congested() bool { return g.tail.unappliedBytes > g.maxUnappliedBytes() }

// Campaign starts an election.
func (g *Group) Campaign() {
	_ = g.raft.Campaign() // a member that can't stand stays a follower
	g.Resume()
}

// TakeOver starts an election without the trial round, which a busy leader's next append would cut short.
func (g *Group) TakeOver() {
	_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}) // as for Campaign
	g.Resume()
}

// Heartbeat makes a leader contact its followers, which resends whatever they lack.
func (g *Group) Heartbeat() {
	if g.Leading() {
		g.raft.Tick()
		g.Resume()
	}
}

// Propose appends copies of entries if this replica leads, and returns the last one's index. They may still be lost.
func (g *Group) Propose(entries ...[]byte) (index uint64, ok bool) {
	if !g.Stage(entries...) {
		return 0, false
	}
	return g.Flush(), true
}

// Stage is Propose without sending or writing, so that a long proposal can take several turns of the loop.
func (g *Group) Stage(entries ...[]byte) (ok bool) {
	proposal := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.id)}
	for _, data := range entries {
		proposal.Entries = append(proposal.Entries, &raftpb.Entry{Data: data})
	}
	return !g.stopped && g.raft.Step(proposal) == nil
}

// Flush sends and writes what is staged, and returns the log's last index.
func (g *Group) Flush() uint64 {
	g.takeReady()
	return g.tail.last()
}

// Step takes a message from another member.
func (g *Group) Step(message Message) {
	m := message.decoded
	if g.stopped || m.GetTo() != g.id || g.noteReceipt(m) {
		return
	}
	switch {
	case m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > g.tail.last() && m.GetTerm() >= g.tail.term:
		g.fail(fmt.Errorf("%w: entry %d was acknowledged", ErrLogRegressed, m.GetCommit()))
		return
	case m.GetType() == raftpb.MsgApp && (g.Congested() || g.deferred != nil) && len(g.applyQueue) > 0:
		g.putOff(m)
		return
	}
	g.skipConflict(m)
	// Raft rejects only messages from members that it doesn't know.
	g.contain(func() { _ = g.raft.Step(m) })
	if g.stopped {
		return
	}
	g.noteResponse(m)
	g.takeReady()
}

// putOff keeps an append until a batch has been applied, or drops it if too many wait.
func (g *Group) putOff(m *raftpb.Message) {
	if g.deferredBytes < g.maxUnappliedBytes() {
		g.deferred, g.deferredBytes = append(g.deferred, m), g.deferredBytes+overhead+dataBytes(m)
	}
}

// contain turns Raft's panic at a message or a change that contradicts the log into the failure of this one replica.
func (g *Group) contain(call func()) {
	defer func() {
		if cause := recover(); cause != nil {
			g.fail(fmt.Errorf("the shard's replicas contradict each other: %v", cause))
		}
	}()
	call()
}

func (g *Group) send(m *raftpb.Message) {
	g.Machine.SendRaft(m.GetTo(), Message{m, g.recycler.noteSent(m)})
}

// takeReady hands Raft's output to the network, the writer and the applier.
func (g *Group) takeReady() {
	if g.stopped || !g.raft.HasReady() {
		return
	}
	g.dispatch(g.raft.Ready().Messages)
}

func (g *Group) dispatch(ready []*raftpb.Message) {
	for _, m := range joinAppends(ready) {
		switch m.GetTo() {
		case etcd.LocalAppendThread:
			g.queueWrite(m)
		case etcd.LocalApplyThread:
			g.applyQueue = append(g.applyQueue, m)
			g.spreader.committed(m.GetEntries(), g.Machine.CanWait, g.Host.Now())
		default:
			g.send(m)
		}
	}
	g.Resume()
}
