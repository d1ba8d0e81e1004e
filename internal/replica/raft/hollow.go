package raft

import (
	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/invariant"
)

// Raft's library clones each proposal, which would be much of a leader's garbage. So the leader proposes a hollow entry, and puts
// the data into the clone before anything reads that. The library's messages all point to the one clone.
//
// The library then counts no bytes for the entry in what members have yet to answer. So the leader counts them, and has
// the library clone again while they are many. See journal/less-garbage.md.

// unweighed are the hollow proposals that some member may have been sent as such, and hasn't answered.
type unweighed struct {
	entries fifo.Queue[sentAppend]
	bytes   int
}

// ProposeReusable is Propose for one entry that the machine is likely to Release. Its data must not be empty.
func (g *Group) ProposeReusable(data []byte) (ok bool) {
	g.takeReady()
	u := &g.unweighed
	for answered := g.answeredByLevelMembers(); u.entries.Len() > 0 && u.entries.At(0).through <= answered; {
		u.bytes -= u.entries.TakeFirst().bytes
	}
	if u.bytes+len(data) > g.maxUnappliedBytes()/unansweredShare {
		_, ok = g.Propose(data)
		return ok
	}
	if !g.Stage(nil) {
		return false
	}
	ready := g.raft.Ready().Messages
	clone := lastEntry(lastTo(ready, etcd.LocalAppendThread))
	invariant.Check(len(clone.GetData()) == 0 && clone.GetIndex() == g.tail.last()+1, "the library's last entry isn't the proposed one")
	clone.Data = append(buffers.Get(len(data)), data...)
	u.entries.Add(sentAppend{clone.GetIndex(), len(data)})
	u.bytes += len(data)
	g.dispatch(ready)
	return true
}

func lastEntry(m *raftpb.Message) *raftpb.Entry { return m.GetEntries()[len(m.GetEntries())-1] }

// answeredByLevelMembers returns the last entry that all have answered which would be sent the next one at once.
// The others get it later, when it has its data.
func (g *Group) answeredByLevelMembers() uint64 {
	answered := g.tail.last()
	g.raft.WithProgress(func(id uint64, _ etcd.ProgressType, progress tracker.Progress) {
		if id != g.id && progress.Next > g.tail.last() {
			answered = min(answered, progress.Match)
		}
	})
	return answered
}
