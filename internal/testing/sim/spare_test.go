package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// neededWithin is how soon a replica finds that a peer has gone.
const neededWithin = 400 * time.Millisecond

// newLaggardStage has three nodes, of which one follower has stepped aside. It gets no entries until it is let.
// The stage's keys are those that it counts, and the survivor too. So the victim leaves them.
func newLaggardStage(t *testing.T, victimLeads bool) (s *stage, laggard, survivor, victim *machine, letCatchUp func()) {
	t.Helper()
	s = newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1})
	laggard, survivor, victim = s.followers[0], s.leader, s.followers[1]
	if victimLeads {
		survivor, victim = victim, survivor
	}
	s.useKeysOf(laggard, survivor)
	letCatchUp = s.network.hinderKind(hindrance{to: laggard, kind: raftMessage})
	s.mustBeOK(t, s.attempt(now(s.leader), now(s.followers[1])), promptly)
	if s.Run(time.Second); laggard.node.Ready() {
		t.Fatal("the replica hasn't stepped aside")
	}
	return s, laggard, survivor, victim, letCatchUp
}

func (m *machine) touches() int64 {
	counts := m.status().Counts
	return counts.Hits + counts.ColdKeys
}

func TestAReplicaThatIsNeededWhileItCatchesUpStoresWithoutCounting(t *testing.T) {
	t.Parallel()
	for _, dies := range []string{"follower", "leader"} {
		s, laggard, survivor, victim, letCatchUp := newLaggardStage(t, dies == "leader")
		before := laggard.touches()
		bringBack := kill(victim)
		s.Run(neededWithin)
		for range 10 {
			s.mustBeOK(t, s.attempt(now(survivor), now(laggard)), promptly)
			s.mustBeOK(t, s.ask(now(survivor), now(laggard)), promptly)
			s.Run(100 * time.Millisecond)
		}
		if after := laggard.touches(); after != before {
			t.Errorf("once the %s had died, the replica's counters touched %d keys", dies, after-before)
		}
		letCatchUp()
		s.mustAwait("its return", laggard.node.Ready)
		s.Run(promptly)
		unmute := s.mute(laggard)
		s.mustBeOK(t, s.attempt(now(survivor), now(laggard)), promptly)
		unmute()
		bringBack()
	}
}

func TestASurvivorCountsAllKeysAsSoonAsItsCatchingUpPeerStores(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		s, laggard, survivor, victim, _ := newLaggardStage(t, leaderDies)
		bringBack := kill(victim)
		s.Run(neededWithin)
		for range 10 {
			s.ledger.addGroup()
			s.mustBeOK(t, s.attempt(now(survivor), now(laggard)), promptly)
		}
		s.mustReadAll(t, answer.OK, survivor, laggard)
		bringBack()
	}
}

func TestANeededReplicaStoresUnderDefinitionsThatItHasYetToApply(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*feature.Feature){
		"an owner": func(f *feature.Feature) { f.Owner = "risk" },
		"new keys": func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) },
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts: ", restarts), func(t *testing.T) {
				s, laggard, survivor, victim, letCatchUp := newLaggardStage(t, restarts)
				s.operator.roll(s.operator.edited(edit))
				mend := isolate(victim)
				s.Run(neededWithin)
				for range 5 {
					s.mustBeOK(t, s.attempt(now(survivor), now(laggard)), promptly)
					s.mustBeOK(t, s.ask(now(survivor), now(laggard)), promptly)
				}
				if restarts {
					kill(laggard)()
				}
				letCatchUp()
				s.mustAwait("its return", laggard.node.Ready)
				s.Run(promptly)
				s.mustReadAll(t, answer.OK, survivor, laggard)
				mend()
			})
		}
	}
}

// The leader lacks the write, so the log doesn't bring it.
func TestRuleWritesThatWereOnlyStoredAreCountedBeforeAnyValue(t *testing.T) {
	s, laggard, other, _, letCatchUp := newLaggardStage(t, true)
	hear := s.network.hinderKind(hindrance{from: s.leader, to: laggard, kind: beatMessage})
	s.Run(neededWithin)
	s.mustBeOK(t, s.attempt(now(other), now(laggard)), promptly)
	hear()
	s.Run(promptly)
	letCatchUp()
	s.mustAwait("its return", laggard.node.Ready)
	if s.Run(promptly); laggard.status().PendingRows == 0 {
		t.Fatal("the write has been logged")
	}
	s.mute(laggard)
	s.mustBeOK(t, s.ask(now(other), now(laggard)), promptly)
}

func TestRuleAReplicaThatOnlyStoresWaitsForItsSync(t *testing.T) {
	s, laggard, _, other, _ := newLaggardStage(t, false)
	defer kill(other)()
	s.Run(neededWithin)
	release := hangDisk(laggard)
	write := s.attempt(now(s.leader), now(laggard))
	if s.Run(promptly); write.done {
		t.Fatalf("a write that one disk has is %s", write.Outcome)
	}
	release()
	s.mustBeOK(t, write, promptly)
}

func TestRuleAReplicaThatFallsBehindAPeerWithoutValuesGoesOnCounting(t *testing.T) {
	s := newStageOfThree(t)
	damaged, laggard := s.followers[0], s.followers[1]
	s.useKeysOf(damaged, laggard)
	s.mustBeOK(t, s.attempt(now(s.leader), now(damaged), now(laggard)), promptly)
	s.awaitQuiet()
	must.Succeed(t, s.examiner.audit()) // it also writes every key to a run
	kill(damaged)()                     // which leaves the keys cold
	s.awaitHealth("after a restart")
	s.network.hinderKind(hindrance{from: s.leader, to: laggard, kind: beatMessage})
	s.network.hinderKind(hindrance{from: s.leader, to: damaged, kind: beatMessage}) // or it would leave for a repair
	s.network.hinderKind(hindrance{from: laggard, kind: raftMessage})
	s.network.hinderKind(hindrance{from: damaged, to: laggard, kind: raftMessage})
	s.Run(neededWithin)
	defer damaged.failReads(t, ".run", vfs.ErrDamaged)()
	s.ask(now(damaged), now(laggard)) // which finds the damage
	s.Run(neededWithin)
	s.network.hinderKind(hindrance{to: laggard, kind: raftMessage})
	s.attempt(now(s.leader), now(damaged), now(laggard))
	if s.Run(time.Second); laggard.status().Applied >= damaged.status().Applied {
		t.Fatal("the replica isn't behind")
	}
	before := laggard.touches()
	s.ask(now(damaged), now(laggard))
	if s.Run(promptly); laggard.touches() == before {
		t.Error("it has left the values to a peer with damaged runs")
	}
}

// The first has reached the log, but stays aside until its skim ends. So the second is the last, and steps aside too.
func TestTwoReplicasThatHaveSteppedAsideStillStore(t *testing.T) {
	t.Parallel()
	s, first, _, second, letCatchUp := newLaggardStage(t, false)
	s.Run(12 * time.Second) // enough for a skim
	s.mustBeOK(t, s.attempt(now(s.leader), now(second)), promptly)
	for _, priority := range []host.Priority{host.Stream, host.Pressing} {
		first.host.Hold(priority)
		defer first.host.Release(priority)
	}
	letCatchUp()
	s.mustAwait("the end of the log", func() bool { return first.status().Applied == s.leader.status().Applied })
	s.network.hinderKind(hindrance{to: second, kind: raftMessage})
	s.mustBeOK(t, s.attempt(now(s.leader), now(second)), promptly)
	if s.Run(2 * time.Second); first.node.Ready() || second.node.Ready() {
		t.Fatalf("the first is ready: %t, and the second: %t", first.node.Ready(), second.node.Ready())
	}
	s.mustBeOK(t, s.attempt(now(s.leader), now(first), now(second)), promptly)
}
