package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/testing/must"
)

func TestAReplicaPassesAnAuditThatOutlastsItsEvents(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.traffic.lengthenLog()
	w.traffic.awaitEnd()
	w.Run(2 * time.Minute)
	m := w.machines[0]
	m.kill()
	must.Succeed(t, smallfile.Mark(m.disk, dataDir+"/shards/0/views/doubted"))
	m.start()
	m.config.LongJob.Held = true // so that its audit waits
	w.Run(15 * time.Second)

	const auditTakes = 10 * time.Minute
	m.host.Delay(host.Batch, auditTakes)
	m.config.LongJob.Held = false
	w.mustAwait("the audit's start", func() bool { return m.config.LongJob.Held })
	m.host.Delay(host.Batch, 0)
	w.saboteur.leap(365 * 24 * time.Hour)
	w.Run(auditTakes - time.Minute)
	if !w.machines[1].logHasExpired() {
		t.Fatal("nothing expired during the audit")
	}
	if w.Run(2 * auditTakes); m.foundDamage || !m.node.Ready() {
		t.Fatalf("the sound replica found damage: %v, and is ready: %v", m.foundDamage, m.node.Ready())
	}
	if !m.logHasExpired() {
		t.Error("its log is kept after the audit")
	}
}

func (m *machine) logHasExpired() bool {
	inspector := m.node.Replica(0).Inspector()
	view := must.Get(inspector.Open(false))
	defer func() { _ = inspector.Close(view, nil) }()
	return view.Expired()
}
