package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
)

func TestAStandbysRestoreDoesNotWaitForAllOfABackfill(t *testing.T) {
	t.Parallel()
	const offers = 40
	w := calmWorldOf(t, Options{Seed: 1, Seats: 1, Nodes: 1, Shards: 1, Memory: 1 << 30})
	w.gentle = false
	m, rows := w.machines[0], delivery.RowsByShard{}
	w.mustChangeMap(m, func(next *cluster.Map) { next.Coverage.Standby = &region.Standby{Active: "other"} })
	defer w.mustChangeMap(m, func(next *cluster.Map) { next.Coverage.Standby = nil })
	events, _ := w.plainEvents(1)
	for len(rows[0]) < 2 {
		rows.Add(0, 0, 1, events[0], delivery.ImportStep, 0)
	}
	head := event.Head{ID: "restored", Time: w.Wall(), Version: 1}
	restored := event.Stamp{Arrived: head.Time, Origin: event.Origin{Incarnation: 1, Backup: 1, Round: 1}}.Append(new(event.Builder).Append(nil, w.traffic.hasher, head), head.Time)

	m.host.Delay(host.Urgent, 50*time.Millisecond)
	defer m.host.Delay(host.Urgent, 0)
	before, ended := m.status().Applied, false
	m.host.After(0, func() {
		for token := range uint64(offers) {
			m.node.Replica(0).Receive(m.id, delivery.Offer{Origin: m.id, Token: token, Definitions: 1, Kind: delivery.Backfill, Rows: rows[0][0]})
		}
		m.node.StartImport([][]byte{restored}, func(err error) { ended = err == nil })
	})
	w.mustAwait("the restore", func() bool { return ended })
	waited := m.status().Applied - before
	w.Run(20 * time.Second)
	if all := m.status().Applied - before; waited > all/2 {
		t.Errorf("it waited for %d entries of %d", waited, all)
	}
}
