package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/testing/must"
)

// markLost does what the runbook asks of an operator who has restored a folder.
func (m *machine) markLost(t *testing.T) {
	t.Helper()
	must.Succeed(t, smallfile.Mark(m.disk, filepath.Join(dataDir, trust.File)))
}

// No peer saw these disks go back, so only the mark can tell. It has to outlast a power cut at any step of the first start.
func TestRestoredFoldersThatAreMarkedLostAskForAnOperator(t *testing.T) {
	t.Parallel()
	for step := 0; step <= stepsOfAStart; step += 4 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			s := newStageOfThree(t)
			right := s.storeAndRollBack(t, s.leader.cutPower)
			for _, m := range s.followers {
				m.cutPower()
				m.markLost(t)
				m.startAndStopAt(step)
				m.cutPower()
			}
			s.mustAskAnOperator(t, right)
		})
	}
}

// Each folder in turn is marked, and all reboot. If a mark outlasted the catching up, the second would stop every shard.
func TestOneFolderThatIsMarkedLostCatchesUpByItself(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 3)
	for _, marked := range w.machines {
		for _, m := range w.machines {
			m.cutPower()
		}
		marked.markLost(t)
		w.awaitHealth("after the power cut")
	}
}

func TestAFolderThatIsMarkedLostCountsSoInEveryShard(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Risks: true})
	for _, m := range w.machines {
		m.cutPower()
		m.markLost(t)
		m.start()
	}
	w.Run(recoverWithin)
	for id := range w.newestMap().AllShards() {
		if s := w.machines[0].node.Replica(id).Status(); s.WaitingFor != membership.TooManyLost {
			t.Errorf("shard %d is %s, and waits for %q", id, s.Phase, s.WaitingFor)
		}
	}
	w.operator.accept(w.machines[0])
	w.mustCallNothingOK(t)
	w.operator.acceptLoss()
}
