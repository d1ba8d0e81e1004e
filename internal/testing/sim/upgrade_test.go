package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// rollBackPast stops all machines, with the shard's nodes on copies from before a change of the map. It returns their right disks.
func (s *stage) rollBackPast(t *testing.T, change func(next *cluster.Map)) (right []*simfs.FS) {
	t.Helper()
	s.network.hindered = nil
	right = s.storeAndRollBack(t, func() {
		s.leader.cutPower()
		s.Run(2 * time.Second)
		s.operator.changeMap(change)
		s.traffic.mustRecord(t, s.callers[0])
		s.Run(5 * time.Second)
	})
	for _, m := range s.machines {
		m.cutPower()
	}
	return right
}

func TestAnObserverFindsOutCopiesFromBeforeTheUpgradeWasFinished(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: 1, Active: version.Second})
			right := s.rollBackPast(t, finishUpgrade)
			s.startHolders()
			s.Run(10 * time.Second)
			s.mustAskAnOperator(t, right)
		})
	}
}

// Once a second the observer sends its map to the nodes that are down, and for 200 ms it then answers their calls without it.
func TestAnAnswerFromALaterMapIsNotAnObservers(t *testing.T) {
	t.Parallel()
	for late := time.Duration(0); late < time.Second; late += 100 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Active: version.Second})
			right := s.rollBackPast(t, finishUpgrade)
			s.spare.start()
			s.Run(11*time.Second + late)
			s.network.hindered = nil
			s.startHolders()
			s.mustAskAnOperator(t, right)
		})
	}
}

// rollBackPastAJoin is rollBackPast for copies whose map lacks the fourth node.
func (s *stage) rollBackPastAJoin(t *testing.T) (right []*simfs.FS) {
	t.Helper()
	s.network.hindered = nil
	drain(s.spare)
	s.Run(2 * time.Second)
	s.mustAwait("the drain", func() bool { return len(s.spare.node.Status().Shards) == 0 })
	s.operator.changeMap(func(next *cluster.Map) {
		next.Nodes = slices.DeleteFunc(next.Nodes, func(n cluster.Node) bool { return n.ID == s.spare.id })
	})
	s.Run(time.Second)
	return s.rollBackPast(t, func(next *cluster.Map) { next.Nodes = slices.Clone(s.layout.Nodes) })
}

func TestAnObserverFindsOutCopiesFromBeforeItJoined(t *testing.T) {
	t.Parallel()
	for late := time.Duration(0); late < time.Second; late += 250 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1})
			right := s.rollBackPastAJoin(t)
			s.spare.start()
			s.Run(11*time.Second + late)
			s.network.hindered = nil
			s.startHolders()
			s.mustAskAnOperator(t, right)
		})
	}
}

func TestLimitOlderDisksFromBeforeAnObserverJoinedThatIsDown(t *testing.T) {
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1})
	s.rollBackPastAJoin(t)
	s.Run(longestRequest)
	isolate(s.spare)
	s.startHolders()
	s.Run(4 * time.Second)
	s.showsLostEvent(t, "older disks from before any observer joined")
	s.Ruin = true
}

func TestALossBeforeTheUpgradeEndsLetsEarlierErasedIdentifiersBeUsed(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true, Active: version.Second}))
	x.erase()
	x.awaitOffDisk()
	x.Run(2 * time.Minute)
	x.gentle = false
	x.operator.accept(x.machines[0], x.machines[1:]...)
	x.awaitHealth("after the resume")
	must.Succeed(t, x.payAnew())
}
