package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestAFormerClustersShardLogStaysClosedWithoutItsLabel(t *testing.T) {
	t.Parallel()
	const log = dataDir + "/shards/0/log"
	former := settledWorldOf(t, Options{Seed: 2, Seats: 3, Nodes: 3, Shards: 1}).machines[0].disk.Clone()
	w := oneShard(t, 3)
	m := w.machines[0]
	m.cutPower()
	must.Succeed(t, m.disk.RemoveAll(log))
	must.Succeed(t, m.disk.MkdirAll(log))
	for _, name := range must.Get(former.List(log)) {
		if path := log + "/" + name; name != owner.File {
			f := must.Get(m.disk.Create(path))
			must.Succeed(t, vfs.WriteSynced(f, must.Get(vfs.ReadAll(must.Get(former.Open(path)))), 0))
			must.Succeed(t, f.Close())
		}
	}
	m.start()
	w.Run(5 * time.Second)
	if s := m.node.Replica(0).Status(); !strings.Contains(s.WaitingFor, owner.ErrForeign.Error()) {
		t.Errorf("the replica is %s, and waits for %q", s.Phase, s.WaitingFor)
	}
	w.saboteur.loseDisks(m)
}
