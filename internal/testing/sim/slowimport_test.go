package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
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

func TestAnImportGetsItsTurnAmongBackfillsThatTakeAllTheRoom(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 1 << 20})
	for _, m := range w.machines { // so that the shard takes less than it is offered
		m.host.Delay(host.Stream, 200*time.Millisecond)
	}
	const offers, rowsInOffer = 300, 200
	events, _ := w.plainEvents(1 + offers*rowsInOffer)
	origin, imported := w.machines[0], false
	backfill := delivery.Offer{Origin: origin.id, Definitions: w.layout.Features.Version, Kind: delivery.Backfill}
	for ; !imported && backfill.Token < offers; backfill.Token++ {
		backfill.Rows = nil
		for _, encoded := range events[1+backfill.Token*rowsInOffer:][:rowsInOffer] {
			backfill.Rows = event.AppendRow(backfill.Rows, 0, 1, encoded)
		}
		origin.node.Replica(0).Receive(origin.id, backfill)
		if w.Run(20 * time.Millisecond); backfill.Token == 50 {
			w.traffic.importThen(origin, events[:1], func(err error) { imported = err == nil })
		}
	}
	if !imported {
		t.Error("an import of one event waited for as long as the backfills came")
	}
}
