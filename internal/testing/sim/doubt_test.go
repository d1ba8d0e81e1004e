package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// restartToCompareSeldom leaves no time for another comparison.
func (m *machine) restartToCompareSeldom() {
	for kill(m)(); m.config.RecomputeEvery < time.Minute; {
		kill(m)()
	}
}

func TestADoubtOutlastsARestart(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd, sound := w.machines[0], w.machines[1]
	w.machines[2].kill()
	id := odd.falsifyViews(t)
	odd.config.LongJob.Store(true) // so that its audit waits
	odd.awaitDifferences(t, id, 1)
	w.Run(100 * time.Millisecond)
	for _, m := range []*machine{odd, sound} {
		m.restartToCompareSeldom()
	}
	w.machines[2].restartToCompareSeldom()
	w.awaitHealth("after the restarts")
	sound.kill()
	odd.readWithoutRepair()
}

func TestAPendingRepairOutlastsARestart(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd := w.machines[0]
	id := odd.falsifyViews(t)
	w.mustAwait("the start", func() bool { return odd.node.Replica(id).Ready() })
	must.Get(odd.node.Replica(id).Inspector().Open(false)) // a reader keeps the files from being opened again
	odd.awaitDifferences(t, id, 1)
	w.Run(100 * time.Millisecond)
	for _, m := range w.machines {
		m.restartToCompareSeldom()
	}
	w.awaitHealth("after the restarts")
	w.machines[1].kill()
	odd.readWithoutRepair()
}
