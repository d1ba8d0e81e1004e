package sim

import (
	"testing"
	"time"
)

// The home shards stop waiting for the importing node, and deliver the rows before it does.
func TestASlowImportLogsEachRowOnce(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 6, Memory: 16 << 20})
	mend := w.network.hinderKind(hindrance{from: w.machines[0], to: w.machines[2], kind: offerMessage})
	events, rows := w.plainEvents(300)
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { imported = err == nil })
	if w.Run(15 * time.Second); imported {
		t.Fatal("the import wasn't held up")
	}
	mend()
	w.mustAwait("the import", func() bool { return imported })
	if w.Run(15 * time.Second); w.loggedRows(t) != rows {
		t.Errorf("%d rows were logged for %d", w.loggedRows(t), rows)
	}
}
