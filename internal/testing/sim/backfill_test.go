package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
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
