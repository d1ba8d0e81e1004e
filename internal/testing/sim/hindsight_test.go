package sim

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/storage/simfs"
)

func newStageOfFour(t *testing.T, active version.Cluster) *stage {
	t.Helper()
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Risks: true, Active: active})
	s.network.hindered = nil
	return s
}

// A resume waits for a drained observer only 15 s.
func newStageWithADrainedObserver(t *testing.T, active version.Cluster) *stage {
	t.Helper()
	s := newStageOfFour(t, active)
	drain(s.spare)
	s.Run(2 * time.Second)
	s.mustAwait("the drain", func() bool { return len(s.spare.node.Status().Shards) == 0 })
	return s
}

// resumeBeforeTheObserver starts the shard's nodes, and the fourth only once they serve.
func (s *stage) resumeBeforeTheObserver() {
	s.Run(longestRequest)
	s.network.hindered = nil
	s.startHolders()
	s.mustAwait("the resume", s.leader.serves)
	s.Run(5 * time.Second)
	s.spare.start()
	s.Run(5 * time.Second)
}

func TestAnObserverThatReturnsLateHasTheLossFlagged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		active   version.Cluster
		rollBack func(*stage, *testing.T) []*simfs.FS
	}{
		"plain":       {version.Second, (*stage).rollBackUnseen},
		"past a join": {version.Second, (*stage).rollBackPastAJoin},
		"past the upgrade": {version.Second, func(s *stage, t *testing.T) []*simfs.FS {
			return s.rollBackPast(t, finishUpgrade)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStageWithADrainedObserver(t, c.active)
			c.rollBack(s, t)
			s.resumeBeforeTheObserver()
			s.ledger.forfeitFrom(0)
			s.callers[0].reachOnly(s.machines...)
			if v := s.spends(s.callers[0], s.ledger.groups[0])[0]; v.Status != answer.Stale || len(s.newestMap().Losses) != 1 {
				t.Errorf("a spend is %+v, with the losses %+v", v, s.newestMap().Losses)
			}
			s.operator.acceptLoss()
		})
	}
}

func TestALateObserverFlagsNothingForOneOlderDisk(t *testing.T) {
	t.Parallel()
	s := newStageWithADrainedObserver(t, version.Second)
	s.followers[0].disk = s.rollBackUnseen(t)[0]
	if s.resumeBeforeTheObserver(); len(s.newestMap().Losses) > 0 {
		t.Errorf("the losses are %+v", s.newestMap().Losses)
	}
}

func TestALateObserverDoesNotReopenAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	s := newStageWithADrainedObserver(t, version.Second)
	s.leader.cutPower()
	for range 50 {
		s.traffic.mustRecord(t, s.callers[0])
		s.Run(100 * time.Millisecond)
	}
	s.Run(5 * time.Second)
	s.ledger.forfeitFrom(0)
	s.operator.resumeFrom(s.leader, s.followers...)
	s.operator.acceptLoss()
	accepted := len(s.newestMap().Losses)
	for _, m := range s.machines {
		m.cutPower()
	}
	if s.resumeBeforeTheObserver(); len(s.newestMap().Losses) != accepted {
		t.Errorf("%d losses were accepted, and now there are %+v", accepted, s.newestMap().Losses)
	}
}

func TestARiskThatIsAcceptedWhileAResumeOnlyListensCostsNothing(t *testing.T) {
	t.Parallel()
	s := newStageOfFour(t, version.Second)
	s.traffic.mustRecord(t, s.callers[0])
	for _, m := range s.machines {
		m.cutPower()
	}
	s.startHolders()
	s.Run(time.Second)
	defer s.operator.keepAccepting()()
	s.Run(10 * time.Second)
	s.spare.start()
	if s.mustAwait("the resume", s.leader.serves); s.newestMap().Risks() != (cluster.Risks{}) {
		t.Errorf("the cluster has taken a risk, with the losses %+v", s.newestMap().Losses)
	}
}

func TestANodeWithoutSeatsBringsBackAnErasureThatAnAcceptedRiskLost(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := oneShard(t, 4)
		seatless, g := w.machines[3], w.ledger.groups[0]
		drain(seatless)
		w.Run(2 * time.Second)
		w.mustAwait("the drain", func() bool { return len(seatless.node.Status().Shards) == 0 })
		w.machines[2].kill()
		w.operator.mustErase(g)
		w.operator.resumeFrom(w.machines[2], w.machines[:2]...)
		if restarts { // once it has saved the later map, while no control majority can take its tombstones
			w.machines[0].kill()
			w.machines[1].kill()
			seatless.start()
			w.Run(5 * time.Second)
			seatless.cutPower()
		}
		w.bringAllBack()
		if w.Run(3 * time.Second); !(event.Sequence{}).With(g.tombstones).Within(w.newestMap().Tombstones) {
			t.Errorf("with restarts %t, the tombstones are gone", restarts)
		}
		w.operator.awaitErasures()
	}
}

// The shard's nodes have had their answer from that observer's older disk, so they tell it their progress without asking first.
func TestAnObserverThatReturnsOnANewerDiskHasTheLossFlagged(t *testing.T) {
	t.Parallel()
	s := newStageOfFour(t, version.Third)
	s.rollBackUnseen(t)
	newer := s.spare.disk.Clone()
	s.forgetObserved(s.spare)
	s.spare.start()
	s.ledger.forfeitFrom(0)
	s.Run(longestRequest)
	s.startHolders()
	s.mustAwait("the resume", s.leader.serves)
	if s.Run(5 * time.Second); len(s.newestMap().Losses) > 0 {
		t.Fatal("the rollback was noticed without the observer's notes")
	}
	s.spare.cutPower()
	s.spare.disk = newer
	s.spare.start()
	s.mustAwait("the loss", func() bool { return len(s.newestMap().Losses) > 0 })
	s.Run(5 * time.Second)
	s.callers[0].reachOnly(s.machines...)
	if v := s.spends(s.callers[0], s.ledger.groups[0])[0]; v.Status != answer.Stale || len(s.newestMap().Losses) != 1 {
		t.Errorf("a spend is %+v, with the losses %+v", v, s.newestMap().Losses)
	}
	s.operator.acceptLoss()
}

func TestRuleAnIdleShardTellsARestartedObserverAtOnce(t *testing.T) {
	t.Parallel()
	s := newStageOfFour(t, version.Third)
	s.Run(10 * time.Second)
	s.spare.cutPower()
	s.forgetObserved(s.spare)
	s.spare.start()
	s.Run(3 * time.Second)
	if !slices.Contains(s.spare.disk.Files(dataDir), filepath.Join(dataDir, observing.File)) {
		t.Error("the observer has saved nothing")
	}
}

func TestAnObserversProofOutlastsItsRestart(t *testing.T) {
	t.Parallel()
	s := newStageOfFour(t, version.Third)
	s.rollBackUnseen(t)
	newer := s.spare.disk.Clone()
	s.forgetObserved(s.spare)
	s.spare.start()
	s.ledger.forfeitFrom(0)
	s.Run(longestRequest)
	s.startHolders()
	s.mustAwait("the resume", s.leader.serves)
	s.Run(5 * time.Second)
	s.spare.cutPower()
	s.spare.disk = newer
	reconnect := cutLinks(s.spare, "unheard", true, false, s.machines)
	s.spare.start()
	if s.Run(2 * time.Minute); len(s.newestMap().Losses) > 0 { // an idle node repeats its word once a minute
		t.Fatal("the observer was heard")
	}
	s.spare.cutPower()
	reconnect()
	s.spare.start()
	s.mustAwait("the loss", func() bool { return len(s.newestMap().Losses) > 0 })
	s.Run(5 * time.Second)
	s.operator.acceptLoss()
	s.reboot(s.machines)
	if s.Run(10 * time.Second); len(s.newestMap().Losses) != 1 {
		t.Errorf("the proof has left the losses %+v", s.newestMap().Losses)
	}
}
