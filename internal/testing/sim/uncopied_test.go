package sim

import (
	"strings"
	"testing"
	"time"
)

// restartTwoOfThree stores an event on the leader and one follower, stops all nodes, and starts the followers.
func restartTwoOfThree(t *testing.T, neverCopied bool, stop func(*machine)) *stage {
	t.Helper()
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, NeverCopied: neverCopied})
	s.storeOn(t, s.leader, s.followers[0])
	s.leader.kill()
	s.followers[1].kill()
	stop(s.followers[0])
	s.network.hindered, s.callers[0].avoids = nil, 0
	for _, m := range s.followers {
		m.start()
	}
	s.readFrom(3*time.Second, s.followers...)
	return s
}

func TestStatusSaysWhenTheOnlyRiskIsAnotherFolder(t *testing.T) {
	s := restartTwoOfThree(t, false, (*machine).kill)
	for _, m := range s.followers {
		if waits := m.status().WaitingFor; !strings.Contains(waits, "loses nothing, unless") {
			t.Errorf("n%d waits for %q", m.id, waits)
		}
	}
}

func TestAKilledMajorityServesIfFoldersAreNeverCopied(t *testing.T) {
	s := restartTwoOfThree(t, true, (*machine).kill)
	for _, m := range s.followers {
		s.awaitServing(t, m)
	}
	s.traffic.mustRecord(t, s.callers[0])
}

func TestARebootedNodeMakesNoMajorityEvenIfFoldersAreNeverCopied(t *testing.T) {
	s := restartTwoOfThree(t, true, (*machine).cutPower)
	for _, m := range s.followers {
		if waits := m.status().WaitingFor; !strings.Contains(waits, "can't prove") {
			t.Errorf("n%d waits for %q", m.id, waits)
		}
	}
}
