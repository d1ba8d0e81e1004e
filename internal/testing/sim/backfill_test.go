package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// A leader takes only as many rows as its stream has room for, and the stream takes only what is saved as applied.
func TestABackfillWithLittleMemoryDoesNotWaitForIdleSaves(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 16 << 10})
	for range 1500 {
		w.traffic.record(w.callers[0])
		w.Run(40 * time.Millisecond)
	}
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	began := w.Now()
	w.operator.awaitRollout()
	if took := w.Now() - began; took > 28*time.Second {
		t.Errorf("it took %v of simulated time", took)
	}
}

func TestABackfillOnSmallSharesOfMemoryLeavesRoomForLiveWrites(t *testing.T) {
	t.Parallel()
	const writes = 200
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 4, Memory: 256 << 10})
	w.gentle = false
	events, _ := w.plainEvents(5000)
	importer, imported := w.machines[0], false
	importer.host.After(0, func() { importer.node.StartImport(events, func(err error) { imported = err == nil }) })
	w.mustAwait("the import", func() bool { return imported })
	w.Run(5 * time.Second)

	writeFrom := func(first int) error {
		outcomes := map[answer.Outcome]int{}
		for n := range writes {
			w.traffic.plainCall(w.callers[0], first+n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
			w.Run(20 * time.Millisecond)
		}
		if w.Run(2 * time.Second); outcomes[answer.Stored] != writes {
			return fmt.Errorf("live writes ended as %v", outcomes)
		}
		return nil
	}
	must.Succeed(t, writeFrom(0))
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	must.Succeed(t, writeFrom(writes))
	w.operator.awaitRollout()
}
