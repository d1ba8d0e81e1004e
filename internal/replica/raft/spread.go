package raft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/platform/timeline"
)

// Entries that share a sync are committed together, on all replicas at once. Applied back to back, they would fill all those
// loops at the same moment, which no majority hides. So those that can wait are spread over most of the time until the next
// sync. The oldest goes first, so none waits longer for the log than it otherwise might. See journal/even-loops.md.
const (
	spreadOver = lazyEvery * 3 / 4
	// restAfterBytes of entries take long enough to be worth a rest.
	restAfterBytes = 32 << 10
)

// A spreader sets the pace at which committed entries are applied.
type spreader struct {
	last, hurried uint64        // the last entry that is committed, and the last of those that can't wait
	endsAt        time.Duration // when the last should have been applied
	restsUntil    time.Duration
	bytes         int // applied since the last rest
}

// committed takes note of further entries.
func (s *spreader) committed(entries []*raftpb.Entry, canWait func(data []byte) bool, now time.Duration) {
	for _, e := range entries {
		if s.last = e.GetIndex(); e.GetType() != raftpb.EntryNormal || !canWait(e.GetData()) {
			s.hurried, s.restsUntil = s.last, 0
		}
	}
	s.endsAt = now + spreadOver
}

func (s *spreader) rests(now time.Duration) bool { return now < s.restsUntil }

// applied returns how long to rest after an entry, which may be zero.
func (s *spreader) applied(e *raftpb.Entry, now time.Duration) (rest time.Duration) {
	index := e.GetIndex()
	if s.bytes += len(e.GetData()); timeline.Variant() == 3 || s.bytes < restAfterBytes || index < s.hurried || index >= s.last {
		return 0
	}
	rest = max(s.endsAt-now, 0) / time.Duration(s.last-index+1)
	s.bytes, s.restsUntil = 0, now+rest
	return rest
}
