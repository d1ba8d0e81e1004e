package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/message"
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

// The leaders never hear that the importing node has delivered the rows, so they do that again.
func TestAShardLogsNoDeliveryOfAnImportedRowThatItHas(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 3, Memory: 16 << 20})
	mend := w.network.hinderKind(hindrance{kind: message.DeliveredKind})
	events, rows := w.plainEvents(300)
	for n := range 100 { // these are too old for every key, so the import gives them a row at home alone
		b := new(event.Builder)
		for field := range uint8(keyFields) {
			b.SetIdentifier(field, w.traffic.hash("old", field, n))
		}
		head := event.Head{ID: fmt.Sprint("old", n), Time: w.Wall() - 3*feature.Day, Version: w.layout.Features.Version}
		events, rows = append(events, b.Append(nil, w.traffic.hasher, head)), rows+1
	}
	var outcome []error
	importer := w.machines[0]
	importer.host.After(0, func() { importer.node.StartImport(events, func(err error) { outcome = append(outcome, err) }) })
	if w.Run(20 * time.Second); len(outcome) != 1 || outcome[0] != nil {
		t.Fatalf("the import ended with %v", outcome)
	}
	if mend(); w.loggedRows(t) != rows {
		t.Errorf("%d rows were logged for %d", w.loggedRows(t), rows)
	}
}
