package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugABackfillLogsEveryEventAgainOnTheShardThatHasIt(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.Run(longestRequest)
	before := rowsKept(t, w.machines[0])
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	w.operator.awaitRollout()

	var broken error
	if after := rowsKept(t, w.machines[0]); after > before*3/2 {
		broken = fmt.Errorf("with no new event, the only shard's log grew from %d rows to %d", before, after)
	}
	knownbug.Shows(t, "a new feature adds a row to the log for every event", broken, "log grew")
}

func (w *world) importAll(t *testing.T, events [][]byte) {
	t.Helper()
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { must.Succeed(t, err); imported = true })
	w.mustAwait("the import", func() bool { return imported })
	w.Run(3 * time.Second)
}
