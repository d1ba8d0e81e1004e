package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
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

// Each corrected row must load the member of the copy that it displaces, so the key is far slower than the log.
func TestAnImportKeepsToThePaceOfABusyKey(t *testing.T) {
	t.Parallel()
	const rows, slowRead = 30_000, 15 * time.Millisecond
	w := calmWorldOf(t, Options{Seed: 1, Seats: 1, Nodes: 1, Shards: 1, Memory: 256 << 20})
	w.gentle = false
	m, dated, ended := w.machines[0], w.Wall(), 0
	startImport := func(time int64) {
		var events [][]byte
		for n := range rows {
			b := new(event.Builder)
			for field := range uint8(keyFields) {
				b.SetIdentifier(field, w.traffic.hash("plain", field, 0))
			}
			b.SetIdentifier(memberField, w.traffic.hash("member", time, n))
			events = append(events, b.Append(nil, w.traffic.hasher, event.Head{ID: fmt.Sprint("bulk", n), Time: time, Version: w.layout.Features.Version}))
		}
		m.host.After(0, func() {
			m.node.StartImport(events, func(err error) {
				if ended++; err != nil {
					t.Error(err)
				}
			})
		})
	}
	startImport(dated)
	w.Run(40 * time.Second)
	m.kill()
	w.awaitHealth("after the restart that leaves every record on the disk")

	m.host.Delay(host.Urgent, slowRead)
	defer m.host.Delay(host.Urgent, 0)
	startImport(dated - 1)
	outcomes := map[answer.Outcome]int{}
	for deadline := w.Now() + time.Minute; ended < 2 && w.Now() < deadline; w.Run(100 * time.Millisecond) {
		w.traffic.plainCall(w.callers[0], 0, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
	}
	if w.Run(2 * time.Second); ended < 2 || len(outcomes) != 1 || outcomes[answer.Stored] == 0 {
		t.Errorf("%d imports ended, and live writes on their key as %v", ended, outcomes)
	}
}
