package raft

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestARestartKnowsAllChangesOfMembersButTheLastToBeCommitted(t *testing.T) {
	// Each log starts at entry 11, of which that one is applied. A c is a change.
	for log, want := range map[string]uint64{"....": 11, "c.c.": 11, ".c.c.": 12, ".cc.c": 13} {
		end := &tail{before: 10, applied: 11}
		for i, kind := range log {
			entry := &raftpb.Entry{Index: new(uint64(11 + i))}
			if kind == 'c' {
				entry.Type = raftpb.EntryConfChange.Enum()
			}
			end.append([]*raftpb.Entry{entry})
		}
		if state, _, _ := end.InitialState(); state.GetCommit() != want {
			t.Errorf("log %s is committed to %d, want %d", log, state.GetCommit(), want)
		}
	}
}
