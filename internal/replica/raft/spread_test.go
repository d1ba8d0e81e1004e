package raft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// appliedAt commits entries of a size together, and returns when each is applied. Only those that begin with 1 can't wait.
func appliedAt(count, size int, hurried ...int) (times []time.Duration) {
	var entries []*raftpb.Entry
	for i := range count {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(i + 1)), Data: make([]byte, size)})
	}
	for _, i := range hurried {
		entries[i].Data[0] = 1
	}
	var s spreader
	var now time.Duration
	s.committed(entries, func(data []byte) bool { return data[0] == 0 }, now)
	for _, e := range entries {
		times = append(times, now)
		now += s.applied(e, now)
	}
	return times
}

func TestFullEntriesAreAppliedEvenlyBeforeTheNextSync(t *testing.T) {
	const count = 35
	for i, at := range appliedAt(count, 48<<10) {
		if want := spreadOver * time.Duration(i) / count; (at - want).Abs() > time.Microsecond {
			t.Errorf("entry %d was applied at %v, want %v", i, at, want)
		}
	}
}

func TestNothingRestsBeforeAnEntryThatCannotWait(t *testing.T) {
	if times := appliedAt(10, 48<<10, 7); times[7] != 0 || times[8] == 0 {
		t.Errorf("the entries were applied at %v", times)
	}
}

func TestAQuietShardsEntriesAreAppliedAtOnce(t *testing.T) {
	if times := appliedAt(5, 1<<10); times[4] != 0 {
		t.Errorf("the entries were applied at %v", times)
	}
}
