package raft

import (
	"bytes"
	"errors"
	"slices"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/storage/shardlog"
)

// ErrLogRegressed says that the log lacks entries which this member once acknowledged.
var ErrLogRegressed = errors.New("the shard log is shorter than it was")

// A tail is the end of the log, in memory, and all of it that Raft can read. It includes entries that are still being written.
type tail struct {
	before, beforeTerm uint64 // the entry that precedes entries[0]; never past applied
	entries            []*raftpb.Entry
	applied            uint64
	unwanted           uint64 // the entries through this one go as soon as they can
	term, vote         uint64
	members            Members

	appliedBytes, unappliedBytes int
	totalBytes                   int // of the data of all that was ever appended
}

func loadTail(log *shardlog.Log) (*tail, error) {
	state := log.State()
	t := &tail{before: state.Commit, applied: state.Commit, term: state.Term, vote: state.Vote}
	t.beforeTerm, _ = log.Term(state.Commit)
	if log.Last() == state.Commit {
		return t, nil
	}
	return t, log.Scan(state.Commit+1, log.Last(), func(e shardlog.Entry) error {
		t.append([]*raftpb.Entry{fromDisk(e)})
		return nil
	})
}

func fromDisk(e shardlog.Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: new(e.Index), Term: new(e.Term), Type: raftpb.EntryType(e.Type).Enum(), Data: bytes.Clone(e.Data)}
}

func toDisk(e *raftpb.Entry) shardlog.Entry {
	return shardlog.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.GetData()}
}

// overhead is about the memory of an entry or a message, besides its data.
const overhead = 128

func weight(e *raftpb.Entry) int { return overhead + len(e.GetData()) }

func (t *tail) last() uint64 { return t.before + uint64(len(t.entries)) }

// append adds entries, replacing any from their first index on.
func (t *tail) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := int(entries[0].GetIndex() - t.before - 1); keep < len(t.entries) {
		for _, e := range t.entries[keep:] {
			t.unappliedBytes -= weight(e)
		}
		t.entries = slices.Clip(t.entries[:keep]) // Raft may still hold the replaced ones
	}
	for _, e := range entries {
		t.unappliedBytes += weight(e)
		t.totalBytes += len(e.GetData())
	}
	t.entries = append(t.entries, entries...)
}

// markApplied moves the applied index over e, forwards or backwards.
func (t *tail) markApplied(e *raftpb.Entry, step int) {
	t.applied += uint64(step)
	t.appliedBytes += step * weight(e)
	t.unappliedBytes -= step * weight(e)
}

// trim forgets old entries, but none whose commit isn't on disk yet.
func (t *tail) trim(keepBytes int, savedCommit uint64) {
	for (t.appliedBytes > keepBytes || t.before < t.unwanted) && t.before < savedCommit {
		t.appliedBytes -= weight(t.entries[0])
		t.before, t.beforeTerm = t.before+1, t.entries[0].GetTerm()
		t.entries[0], t.entries = nil, t.entries[1:]
	}
}

// knownCommitted returns the last entry that is applied, or that changes the members and is followed by another such.
// A leader proposes a change only once the one before is committed. The saved commit index can be older than that, and
// Raft is safe only if no replica stands for election with members that are two changes behind its own log.
func (t *tail) knownCommitted() uint64 {
	committed, latest := t.applied, t.applied
	for _, e := range t.entries[t.applied-t.before:] {
		if e.GetType() != raftpb.EntryNormal {
			committed, latest = latest, e.GetIndex()
		}
	}
	return committed
}

// The methods below implement etcd.Storage.

func (t *tail) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(t.term), Vote: new(t.vote), Commit: new(t.knownCommitted())},
		&raftpb.ConfState{Voters: t.members.Voters, Learners: t.members.Learners, AutoLeave: new(false)}, nil
}

func (t *tail) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= t.before {
		return nil, etcd.ErrCompacted
	}
	if hi > t.last()+1 {
		return nil, etcd.ErrUnavailable
	}
	entries := t.entries[lo-t.before-1 : hi-t.before-1]
	var size uint64
	for i, e := range entries {
		size += uint64(proto.Size(e))
		if size > maxSize && i > 0 {
			return slices.Clone(entries[:i]), nil
		}
	}
	return slices.Clone(entries), nil
}

func (t *tail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.before:
		return 0, etcd.ErrCompacted
	case index == t.before:
		return t.beforeTerm, nil
	case index > t.last():
		return 0, etcd.ErrUnavailable
	}
	return t.entries[index-t.before-1].GetTerm(), nil
}

func (t *tail) LastIndex() (uint64, error)  { return t.last(), nil }
func (t *tail) FirstIndex() (uint64, error) { return t.before + 1, nil }

// Snapshot never has one to give: catchup.go serves the members that need older entries.
func (t *tail) Snapshot() (*raftpb.Snapshot, error) {
	return nil, etcd.ErrSnapshotTemporarilyUnavailable
}
