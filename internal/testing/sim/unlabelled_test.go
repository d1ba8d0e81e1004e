package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const firstShardsLog = dataDir + "/shards/0/log"

// unmarkState takes the cluster's id out of the first shard's state, which releases before 0.5 didn't put there.
func (w *world) unmarkState(t *testing.T, disk *simfs.FS) {
	t.Helper()
	log := must.Get(w.openLog(disk, firstShardsLog))
	state, members := log.State(), map[string]json.RawMessage{}
	must.Succeed(t, json.Unmarshal(state.Meta, &members))
	delete(members, "cluster")
	state.Meta = must.Get(json.Marshal(members))
	must.Succeed(t, errors.Join(log.Append(nil, state), log.Close()))
}

func TestAFormerClustersShardLogStaysClosedWithoutItsLabel(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{true, false} {
		t.Run(fmt.Sprint("marked=", marked), func(t *testing.T) {
			t.Parallel()
			former := settledWorldOf(t, Options{Seed: 2, Seats: 3, Nodes: 3, Shards: 1}).machines[0].disk.Clone()
			w := oneShard(t, 3)
			if !marked {
				w.unmarkState(t, former)
			}
			m := w.machines[0]
			m.cutPower()
			must.Succeed(t, m.disk.RemoveAll(firstShardsLog))
			must.Succeed(t, m.disk.MkdirAll(firstShardsLog))
			for _, name := range must.Get(former.List(firstShardsLog)) {
				if path := firstShardsLog + "/" + name; name != owner.File {
					f := must.Get(m.disk.Create(path))
					must.Succeed(t, vfs.WriteSynced(f, must.Get(vfs.ReadAll(must.Get(former.Open(path)))), 0))
					must.Succeed(t, f.Close())
				}
			}
			for range 2 { // the first refusal mustn't leave a label that vouches for the log
				m.start()
				w.Run(5 * time.Second)
				if s := m.node.Replica(0).Status(); !strings.Contains(s.WaitingFor, owner.ErrForeign.Error()) {
					t.Errorf("the replica is %s, and waits for %q", s.Phase, s.WaitingFor)
				}
				m.kill()
			}
			w.saboteur.loseDisks(m)
		})
	}
}

func TestAnUnmarkedStateIsMarkedAndThenNeedsNoLabel(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	m := w.machines[0]
	m.kill()
	w.unmarkState(t, m.disk)
	w.startAndAwait(w.machines[:1])
	m.kill()
	must.Succeed(t, m.disk.Remove(firstShardsLog+"/"+owner.File))
	w.startAndAwait(w.machines[:1])
	if label := must.Get(owner.Read(m.disk, firstShardsLog)); label == nil || label.ClusterID != w.newestMap().ID {
		t.Errorf("the log has the label %v", label)
	}
}
