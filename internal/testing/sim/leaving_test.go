package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/testing/must"
)

// "velocity node drain" ends at the same moment.
func TestAShardResumesWithoutAFormerHolderThatNoReplicaReliesOn(t *testing.T) {
	t.Parallel()
	for run := range uint64(8) {
		seed, nodes := run%4, 4+int(run/4)
		s := newStageOf(t, Options{Seed: 1 + seed, Seats: 3, Nodes: nodes, Shards: 1})
		former, holders := s.followers[0], []*machine{s.leader, s.followers[1], s.spare}
		s.moveToSpare(former)
		if nodes == 4 { // the former holder is then the only observer, for which a resume waits 15 s if it is drained, and else for good
			drain(former)
		}
		s.awaitUnsettled(s.leader.id)
		mend := s.network.hinderKind(hindrance{from: s.spare, kind: beatMessage}) // it gets its vote late
		mendAt := s.Now() + time.Duration(seed)*time.Second
		relies := func(m *machine) bool {
			return slices.ContainsFunc(m.node.Status().Shards, func(r replica.Status) bool {
				return r.Shard == 0 && slices.Contains(r.ReliesOn, former.id)
			})
		}
		for limit := s.Now() + 30*time.Second; slices.ContainsFunc(holders, relies); s.Run(200 * time.Microsecond) {
			if s.Now() > mendAt {
				mend()
			}
			if s.Now() > limit {
				t.Fatalf("seed %d, %d nodes: the former holder is relied on for good", seed, nodes)
			}
		}
		mend()
		for _, m := range s.machines {
			m.cutPower()
		}
		for _, m := range s.machines {
			if m != former {
				m.start()
			}
		}
		serves := func() bool {
			r := s.spare.node.Replica(0)
			return r != nil && r.Status().Phase == membership.Serving
		}
		if !s.RunUntil(serves, 20*time.Second) {
			t.Errorf("seed %d, %d nodes: the shard waits for %s", seed, nodes, s.leader.node.Replica(0).Status().WaitingFor)
		}
		former.start()
	}
}

// A replica whose files are closed learns nothing, so it is no more waited for than a node that is down.
func TestANodeIsRemovedWhileAnotherHoldersFilesAreClosed(t *testing.T) {
	t.Parallel()
	w := newWorld(told(Options{Seed: 1, Seats: 5, Nodes: 6, Shards: 1}), usualFeatures()) // a calm one would expect all its nodes back
	w.awaitHealth("starting")
	seats := w.layout.Shards[0].Seats
	closed, leaver := w.machines[seats[1]-1], w.machines[seats[2]-1]
	manifest := firstLog + "/MANIFEST"
	must.Succeed(t, closed.disk.FailReads(manifest, syscall.EMFILE))
	closed.disk.FailSyncs(true)
	w.traffic.record(newCaller(w))
	w.mustAwait("the failure", func() bool { return closed.node.Replica(0).Status().Phase == membership.Opening })
	closed.disk.FailSyncs(false)
	w.Run(3 * time.Second)
	w.operator.changeMap(func(next *cluster.Map) { next.Node(leaver.id).Leaving = cluster.Removing })
	if !w.RunUntil(func() bool { return w.newestMap().Node(leaver.id) == nil }, 30*time.Second) {
		t.Error("the node stays in the map")
	}
	if phase := closed.node.Replica(0).Status().Phase; phase != membership.Opening {
		t.Errorf("the closed replica is %s", phase)
	}
	must.Succeed(t, closed.disk.FailReads(manifest, nil))
	leaver.kill()
	if !w.RunUntil(closed.node.Ready, 30*time.Second) {
		t.Errorf("the replica that was closed waits for %s", closed.node.Replica(0).Status().WaitingFor)
	}
	if len(w.report.Broken) > 0 {
		t.Error(w.report.Broken)
	}
}
