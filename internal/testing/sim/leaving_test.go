package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// "velocity node drain" ends at the same moment.
func TestAShardResumesWithoutAFormerHolderThatNoReplicaReliesOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newStageOf(t, Options{Seed: 1 + seed, Seats: 3, Nodes: 4, Shards: 1})
		former, holders := s.followers[0], []*machine{s.leader, s.followers[1], s.spare}
		s.moveToSpare(former)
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
				t.Fatalf("seed %d: the former holder is relied on for good", seed)
			}
		}
		mend()
		for _, m := range s.machines {
			m.cutPower()
		}
		for _, m := range holders {
			m.start()
		}
		serves := func() bool {
			r := s.spare.node.Replica(0)
			return r != nil && r.Status().Phase == membership.Serving
		}
		if !s.RunUntil(serves, 20*time.Second) {
			t.Errorf("seed %d: the shard waits for %s", seed, s.leader.node.Replica(0).Status().WaitingFor)
		}
		former.start()
	}
}
