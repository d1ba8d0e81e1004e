package sim

import (
	"testing"
	"time"
)

// The end of a scenario checks that each event counts on all its keys or on none.
func TestAnImportWhoseNodeDiesAtAnyMomentLeavesEventsWhole(t *testing.T) {
	w := calmWorld(t, 4, 4)
	w.gentle = false
	for lived := time.Duration(0); lived < 4*time.Millisecond; lived += 100 * time.Microsecond {
		importer := pick(w, w.machines...)
		w.traffic.importEvents(importer)
		w.Run(lived)
		importer.kill()
		if !w.awaitHealth("after an import's node died") {
			return
		}
	}
}
