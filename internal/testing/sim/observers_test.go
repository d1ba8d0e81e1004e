package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/storage/simfs"
)

// rollBackUnseen stops all machines, with the followers on copies from when the third node lost power. It returns their right disks.
func (s *stage) rollBackUnseen(t *testing.T) (right []*simfs.FS) {
	t.Helper()
	s.network.hindered = nil
	right = s.storeAndRollBack(t, func() {
		s.leader.cutPower()
		s.traffic.mustRecord(t, s.callers[0])
		s.Run(6 * time.Second)
	})
	for _, m := range s.machines {
		m.cutPower()
	}
	return right
}

func (s *stage) startHolders() {
	for _, m := range append(slices.Clone(s.followers), s.leader) {
		m.start()
	}
}

func TestRuleANodeOutsideTheShardFindsOutOlderDisks(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 5, 9} {
		for _, late := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(nodes, late), func(t *testing.T) {
				t.Parallel()
				s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: 1})
				right := s.rollBackUnseen(t)
				s.startHolders()
				s.Run(late)
				s.mustAskAnOperator(t, right)
			})
		}
	}
}

func TestAShardResumesThoughNoOtherNodeReturns(t *testing.T) {
	s := newStage(t, 3)
	for _, m := range s.machines {
		m.cutPower()
	}
	s.startHolders()
	s.mustAwait("the resume", s.leader.serves)
}

func TestKnownBugOlderDisksAfterARebootWhoseObserversStayDown(t *testing.T) {
	s := newStage(t, 3)
	s.rollBackUnseen(t)
	isolate(s.spare)
	s.startHolders()
	s.Run(time.Minute)
	s.showsLostEvent(t, "older disks whose observers stay down")
	s.Ruin = true // the observer may yet find them out
}

// The observers have forgotten, so the shard resumes with no accepted risk.
func TestRuleATakerThatGoesBackUnobservedIsBackfilled(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	older := r.copyDisksOf(r.taker)
	r.finish()
	for _, m := range r.machines {
		m.kill()
		m.remove(t, dataDir+"/observed*")
		m.start()
	}
	r.acceptLossOf(r.taker, older...)
}

func TestAnObserverFindsOutCopiesOfLogsThatWereReplacedSince(t *testing.T) {
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1})
	s.network.hindered = nil
	holders := append(slices.Clone(s.followers), s.leader)
	for _, m := range holders {
		m.backups = []*simfs.FS{m.disk.Clone()}
	}
	for _, m := range holders {
		m.kill()
		m.wipe()
		s.awaitHealth("with a new disk")
	}
	s.storeOn(t, s.followers...)
	s.Run(longestRequest)
	var right []*simfs.FS
	for _, m := range holders {
		m.cutPower()
		right = append(right, m.disk)
		m.rollBack()
	}
	s.mustAskAnOperator(t, right)
}
