package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// lastEntryOf returns how long a replica's log is for a backup that has read up to some entry.
func (w *world) lastEntryOf(t *testing.T, m *machine, read uint64) (last uint64) {
	r, complete := m.node.Replica(0), false
	must.Succeed(t, r.WhenCompleteThrough(read, time.Minute, func() { complete = true }))
	w.mustAwait("a complete log", func() bool { return complete })
	must.Succeed(t, withView(r, func(v inspect.View) error {
		last = must.Get(v.Tail(t.Context(), inspect.TailQuery{After: read, Entries: 1}, func([]byte) error { return nil })).Last
		return nil
	}))
	return last
}

// Both followers hear late of what is committed, so each is complete by the other's word.
func TestAReplicaThatLagsShowsABackupNoShorterLogThanAnotherHas(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 1))}
	x.gentle = false
	leader := x.machines[x.someReplica(0).Leader()-1]
	follower := x.machines[leader.id%3]
	x.network.hinderKind(hindrance{from: leader, kind: raftMessage, delay: 300 * time.Millisecond})
	for range 10 {
		x.list = slices.Concat(x.list, x.strangers(1))
		x.eraseABatchOf(x.list)
		applied := leader.node.Replica(0).Status().Counts.Applied
		x.mustAwait("another entry", func() bool { return leader.node.Replica(0).Status().Counts.Applied > applied })
		read := leader.node.Replica(0).Status().Counts.Applied
		if last := x.lastEntryOf(t, follower, read); last < read {
			t.Fatalf("the leader's log went to %d, and then a follower's to %d", read, last)
		}
	}
	if last := x.lastEntryOf(t, follower, 1<<40); last == 0 { // as after a return to snapshots, which must not keep it waiting
		t.Error("the follower's log is empty")
	}
}
