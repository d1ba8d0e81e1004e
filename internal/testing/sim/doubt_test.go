package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

// restartToCompareSeldom leaves no time for another comparison.
func (m *machine) restartToCompareSeldom() {
	for kill(m)(); m.config.RecomputeEvery < time.Minute; {
		kill(m)()
	}
}

// withEitherNote runs a scene twice: once the first machine's disk refuses a note, and once its witness forgets, as at a reboot.
func withEitherNote(t *testing.T, note string, scene func(t *testing.T, w *world, beforeRestart func())) {
	t.Helper()
	t.Run("in the witness", func(t *testing.T) {
		t.Parallel()
		w := comparingWorld(t)
		w.machines[0].refuseFiles(&note)
		scene(t, w, func() {})
	})
	t.Run("on the disk", func(t *testing.T) {
		t.Parallel()
		w := comparingWorld(t)
		scene(t, w, func() {
			for id := range w.newestMap().AllShards() {
				w.machines[0].witness.Findings(cluster.Slot(id)).Clear()
			}
		})
	})
}

func TestADoubtOutlastsARestart(t *testing.T) {
	t.Parallel()
	withEitherNote(t, "doubted", restartInDoubt)
}

func restartInDoubt(t *testing.T, w *world, beforeRestart func()) {
	odd, sound := w.machines[0], w.machines[1]
	w.machines[2].kill()
	id := odd.falsifyViews(t)
	odd.config.LongJob.Held = true // so that its audit waits
	odd.awaitDifferences(t, id, 1)
	w.Run(100 * time.Millisecond)
	beforeRestart()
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
	withEitherNote(t, "views.wrong", restartBeforeARepair)
}

func restartBeforeARepair(t *testing.T, w *world, beforeRestart func()) {
	odd := w.machines[0]
	id := odd.falsifyViews(t)
	w.mustAwait("the start", func() bool { return odd.node.Replica(id).Ready() })
	must.Get(odd.node.Replica(id).Inspector().Open(false)) // a reader keeps the files from being opened again
	odd.awaitDifferences(t, id, 1)
	w.Run(100 * time.Millisecond)
	beforeRestart()
	for _, m := range w.machines {
		m.restartToCompareSeldom()
	}
	w.awaitHealth("after the restarts")
	w.machines[1].kill()
	odd.readWithoutRepair()
}
