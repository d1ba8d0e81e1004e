package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// The write-ahead log has a copy under the new definitions, and the shard's log starts again from the old ones.
func TestARestoredWriteIsCountedUnderItsOwnDefinitions(t *testing.T) {
	w := calmWorld(t, 3, 1)
	first, m := w.traffic.record(w.callers[0]), w.machines[2]
	sendCopy := func() {
		r := &request{group: first.group, keys: first.keys, attempt: first.attempt}
		r.Write = true
		b, head := w.traffic.describe(r, w.Wall())
		w.traffic.call(w.callers[0], r, b, head)
	}
	for range 10 { // so many that the id gets a history
		sendCopy()
	}
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.Run(time.Second)
	w.operator.awaitRollout()
	sendCopy()
	w.Run(time.Millisecond)
	m.kill()
	must.Succeed(t, m.disk.RemoveAll(dataDir+"/shards/0"))
	m.start()
	w.awaitHealth("after losing a log")
	defer kill(w.machines[0])()
	for range 20 {
		w.traffic.read(w.callers[0], first.group, first.keys, nil)
		w.Run(10 * time.Millisecond)
	}
}
