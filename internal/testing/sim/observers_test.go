package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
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

// mustWaitForTheObserver has the shard's nodes run alone for far longer than any timer of theirs.
func (s *stage) mustWaitForTheObserver(t *testing.T) {
	t.Helper()
	s.network.hindered = nil
	s.startHolders()
	if s.RunUntil(s.leader.serves, 2*time.Minute) {
		t.Fatal("the shard has resumed without its observer")
	}
	want := fmt.Sprintf("n%d to return, or `velocity accept-risk`", s.spare.id)
	if waitsFor := s.leader.node.Replica(0).Status().WaitingFor; !strings.HasPrefix(waitsFor, want) {
		t.Errorf("the shard waits for %q", waitsFor)
	}
}

func TestOlderDisksWaitForAnObserverThatStaysDown(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3)
	right := s.rollBackUnseen(t)
	s.mustWaitForTheObserver(t)
	s.mustAskAnOperator(t, right)
}

func TestAnObserversReturnEndsTheWaitAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s, story := newStageOfFour(t, 0), new(strings.Builder)
	s.traffic.mustRecord(t, s.callers[0])
	for _, m := range s.machines {
		m.cutPower()
	}
	s.Story = story
	s.mustWaitForTheObserver(t)
	if line := fmt.Sprintf(`node=%d shard=0 waiting_for="n%d to return`, s.leader.id, s.spare.id); strings.Count(story.String(), line) != 1 {
		t.Errorf("the log should say once what the shard waits for:\n%s", story)
	}
	s.spare.start()
	if s.mustAwait("the resume", s.leader.serves); s.newestMap().Risks() != (cluster.Risks{}) {
		t.Errorf("the cluster has taken a risk, with the losses %+v", s.newestMap().Losses)
	}
}

func TestAResumeWithoutItsObserverTakesAnAcceptedRiskAndIsFlagged(t *testing.T) {
	t.Parallel()
	s := newStageOfFour(t, 0)
	s.rollBackUnseen(t)
	s.mustWaitForTheObserver(t)
	s.ledger.forfeitFrom(0)
	s.operator.accept(s.leader)
	s.callers[0].reachOnly(s.machines...)
	s.mustCallNothingOK(t)
	s.bringAllBack()
	s.operator.acceptLoss()
}

func TestAShardResumesThoughItsDrainedObserverStaysDown(t *testing.T) {
	t.Parallel()
	s := newStageWithADrainedObserver(t, 0)
	for _, m := range s.machines {
		m.cutPower()
	}
	s.startHolders()
	s.mustAwait("the resume", s.leader.serves)
}

// The observers have forgotten, so the shard resumes with no accepted risk.
func TestRuleATakerThatGoesBackUnobservedIsBackfilled(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	older := r.copyDisksOf(r.taker)
	r.finish()
	for _, m := range r.machines {
		m.kill()
		r.forgetObserved(m)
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
