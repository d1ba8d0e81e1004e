package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

// A slowFolder is a disk on which the first attempt to make one folder lasts until meanwhile returns.
type slowFolder struct {
	*simfs.FS
	dir       string
	meanwhile func()
}

func (s *slowFolder) MkdirAll(dir string) error {
	if meanwhile := s.meanwhile; dir == s.dir && meanwhile != nil {
		s.meanwhile = nil
		meanwhile()
	}
	return s.FS.MkdirAll(dir)
}

// One map retires two of a node's shards. Removing the one that is still opening ends the other's wait for the folder's verdict.
func TestANodeStartsWhileItsShardsRetire(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"1", "2"} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Reshards: true})
		m, staged := w.machines[0], false
		w.operator.fixShards(1)
		w.mustAwait("the start", func() bool { return w.newestMap().Features.Resharding() })
		m.kill()
		w.mustAwait("the retirement", func() bool { return w.newestMap().Shard(1) == nil && w.newestMap().Shard(2) == nil })
		for _, peer := range w.machines[1:] {
			w.network.cut[[2]cluster.NodeID{peer.id, m.id}] = true
		}
		m.wrapDisk = func(disk *simfs.FS) vfs.FS {
			return &slowFolder{disk, dataDir + "/shards/" + slow, func() {
				w.Run(time.Second) // the other replicas read their logs
				staged = m.node.Replica(1) != nil && m.node.Replica(2) != nil
				clear(w.network.cut)
				w.mustAwait("the map", func() bool { return m.node.Map().Shard(1) == nil })
			}}
		}
		m.start()
		m.wrapDisk = nil
		w.awaitHealth("after the start")
		if !staged {
			t.Error("the node knew of the retirement too soon")
		}
	}
}

// A replica that is catching up has old definitions, which don't retire its shard. That is no sign of another history.
func TestANodeThatCatchesUpWhileItsShardRetiresFlagsNothing(t *testing.T) {
	t.Parallel()
	const earliest = 1200 * time.Millisecond // of the returns, which come ever closer to the retirement
	for after := earliest; ; after += 50 * time.Millisecond {
		w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, Reshards: true})
		m := w.machines[2]
		m.kill()
		w.operator.fixShards(1)
		w.mustAwait("the leaving", func() bool { return w.newestMap().Features.Routing.Step == routing.Leaving })
		if w.Run(after); w.newestMap().Shard(1) == nil {
			if after == earliest {
				t.Error("the shard retired before the first return")
			}
			return
		}
		m.start()
		w.mustAwait("the retirement", func() bool { return w.newestMap().Shard(1) == nil })
		w.Run(10 * time.Second)
		if gaps := w.newestMap().Coverage.Gaps; len(gaps) > 0 {
			t.Errorf("a return after %v leaves the gaps %+v", after, gaps)
		}
	}
}
