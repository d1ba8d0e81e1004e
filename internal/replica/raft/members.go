package raft

import (
	"fmt"
	"slices"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

// Members lists the Raft ids of a group.
type Members struct{ Voters, Learners []uint64 }

// A ChangeKind is one step in changing the members.
type ChangeKind = raftpb.ConfChangeType

// The steps. Each changes one member, so any two successive majorities overlap.
const (
	AddLearner = raftpb.ConfChangeAddLearnerNode
	Promote    = raftpb.ConfChangeAddNode
	Remove     = raftpb.ConfChangeRemoveNode
)

// A Change adds, promotes or removes one member.
type Change struct {
	Kind ChangeKind
	ID   uint64
}

func (c Change) toRaft(note []byte) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: c.Kind.Enum(), NodeId: new(c.ID), Context: note}
}

// ProposeChange proposes a change with a note for the machine. Raft drops it if another is under way.
func (g *Group) ProposeChange(c Change, note []byte) {
	_ = g.raft.ProposeConfChange(c.toRaft(note)) // the owner proposes again until it sees the change applied
	g.takeReady()
}

// ApplyChange puts a committed change into effect. The machine calls it, unless its members are already newer.
func (g *Group) ApplyChange(c Change) {
	g.contain(func() { g.raft.ApplyConfChange(c.toRaft(nil)) })
}

// TransferLead has a member elected as soon as it is level. The leader takes no proposals until then, or for ten Heartbeats.
func (g *Group) TransferLead(to uint64) {
	g.raft.TransferLeader(to)
	g.takeReady()
}

// TermOf returns the term of a stored entry, or of one that has expired but that a member could still be sent from memory.
func (g *Group) TermOf(index uint64) (term uint64, known bool) {
	if term, known = g.Log.Term(index); known || index >= g.Log.First() {
		return term, known
	}
	term, err := g.tail.Term(index)
	return term, err == nil
}

// Matched returns how much of a leader's log a member is known to hold.
func (g *Group) Matched(member uint64) (index uint64) {
	g.raft.WithProgress(func(id uint64, _ etcd.ProgressType, progress tracker.Progress) {
		if id == member {
			index = progress.Match
		}
	})
	return index
}

// AnyUnapplied reports whether the data of an entry that has yet to be applied matches.
func (g *Group) AnyUnapplied(matches func(data []byte) bool) bool {
	return slices.ContainsFunc(g.tail.entries[g.tail.applied-g.tail.before:], func(e *raftpb.Entry) bool {
		return e.GetType() == raftpb.EntryNormal && matches(e.GetData())
	})
}

// DecodeEntry decodes an entry of the log on disk.
func DecodeEntry(stored shardlog.Entry) (Entry, error) {
	entry := Entry{Index: stored.Index, Term: stored.Term, Data: stored.Data}
	if raftpb.EntryType(stored.Type) == raftpb.EntryNormal {
		return entry, nil
	}
	var change raftpb.ConfChange
	if err := proto.Unmarshal(stored.Data, &change); err != nil {
		return entry, fmt.Errorf("%w: entry %d: %w", vfs.ErrDamaged, stored.Index, err)
	}
	entry.Data, entry.Change = change.GetContext(), &Change{change.GetType(), change.GetNodeId()}
	return entry, nil
}
