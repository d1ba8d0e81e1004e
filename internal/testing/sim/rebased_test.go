package sim

import (
	"testing"
	"time"
)

// strandRebased stops all nodes once an emptied one has its leader's state, and none of the entries that led to it.
// The other follower's disk is from before the last of those, which changed the features.
func strandRebased(t *testing.T) (s *stage, rebased, older *machine) {
	t.Helper()
	t.Parallel()
	s = newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true, Features: true, LogFile: 1 << 20}) // too few files to copy
	s.network.hindered, rebased, older = nil, s.followers[0], s.followers[1]
	s.traffic.sendTraffic(s.Now() + time.Second)
	s.Run(time.Second)
	s.saboteur.age(t)
	s.saboteur.age(t)
	for _, m := range s.machines { // a new process has none of the old entries in memory
		kill(m)()
	}
	s.awaitHealth("after the restarts")
	copied := older.disk.Clone()
	s.operator.rekey(2)
	letCopy := s.network.hinderKind(hindrance{kind: copyingMessage}) // a copy would bring the entries too
	rebased.loseDisk()
	hasState := func() bool { return len(rebased.status().Holders) > 0 }
	if !s.RunUntil(hasState, recoverWithin) {
		t.Fatal("the emptied replica never got a state")
	}
	for _, m := range s.machines {
		m.cutPower()
	}
	letCopy()
	older.disk = copied
	s.leader.wipe()
	s.ledger.forfeitFrom(0)
	s.ledger.addGroup()
	return s, rebased, older
}

func TestAShardResumesWhoseBestLogHasYetToReachItsState(t *testing.T) {
	s, rebased, older := strandRebased(t)
	rebased.start()
	s.operator.accept(rebased, s.leader, older)
}

func TestAStateFromAnAbandonedHistoryIsGivenUp(t *testing.T) {
	s, _, older := strandRebased(t)
	older.start()
	s.operator.accept(older, s.leader)
}

// No list of resumes shows it, as none would in a state from release 0.4.
func TestAStateFromAnAbandonedHistoryIsGivenUpWithoutAListOfResumes(t *testing.T) {
	s, _, older := strandRebased(t)
	older.start()
	s.operator.accept(older, s.leader)
	older.replaceResumes(t, "[{}]") // an empty list would be filled from the log
	s.leader.replaceResumes(t, "[{}]")
}
