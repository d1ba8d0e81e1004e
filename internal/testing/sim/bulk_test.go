package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
)

// Like a backfill's rows, each is a further copy of an id that has left RAM, and so takes many times its size.
func TestFurtherCopiesInBulkLeaveRoomForLiveWrites(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Memory: 2 << 20})
	w.gentle = false
	seats := w.layout.Shard(0).Seats
	importer := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(seats, m.id) })]
	events, _ := w.plainEvents(4000)
	imports := 0
	startImport := func() {
		importer.host.After(0, func() { importer.node.StartImport(events, func(error) { imports++ }) })
	}
	startImport()
	w.Run(time.Minute)

	for _, id := range seats {
		w.machines[id-1].host.Hold(host.Stream)
	}
	startImport()
	w.Run(5 * time.Second)
	outcomes := map[answer.Outcome]int{}
	for n := range 20 {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
	}
	if w.Run(time.Second); outcomes[answer.Stored] != 20 {
		t.Errorf("live writes ended as %v", outcomes)
	}
	for _, id := range seats {
		w.machines[id-1].host.Release(host.Stream)
	}
	w.mustAwait("the end of both imports", func() bool { return imports == 2 })
}
