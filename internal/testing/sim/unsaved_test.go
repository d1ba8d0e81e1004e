package sim

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A refusingDisk has no room for the files whose names start in some way, while that isn't empty.
type refusingDisk struct {
	*simfs.FS
	prefix *string
}

func (d refusingDisk) Create(path string) (vfs.File, error) {
	if *d.prefix != "" && strings.HasPrefix(filepath.Base(path), *d.prefix) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path)
}

func (m *machine) refuseFiles(prefix *string) {
	m.wrapDisk = func(disk *simfs.FS) vfs.FS { return refusingDisk{disk, prefix} }
}

func TestAShardThatWasAddedWhileNoMapCouldBeSavedOutlastsARestart(t *testing.T) {
	t.Parallel()
	for _, mendedFor := range []time.Duration{0, 5 * time.Second} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Reshards: true})
		w.gentle = false
		refused := ""
		for _, m := range w.machines {
			m.refuseFiles(&refused)
			kill(m)()
		}
		w.awaitHealth("after the restarts")
		refused = "map"
		w.operator.fixShards(2)
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		w.Run(10 * time.Second)
		if problem := w.machines[0].node.Status().WALError; !strings.Contains(problem, "can't save the cluster map") {
			t.Errorf("the status says %q", problem)
		}
		refused = ""
		if w.Run(mendedFor); mendedFor > 0 {
			w.mustAwait("the growth, without a restart", w.resharded)
		}
		for _, m := range w.machines {
			m.kill()
		}
		w.awaitHealth("after the last restart")
		w.mustAwait("the growth", w.resharded)
	}
}

func TestAnOlderFolderThatIsFoundOutOnAFullDiskStaysLostAfterAReboot(t *testing.T) {
	s := newStageOfThree(t)
	right := s.storeAndRollBack(t, s.leader.kill)
	for _, m := range s.followers {
		m.disk.SetFull(true)
		m.start()
		s.Run(time.Second)
		m.cutPower()
		m.disk.SetFull(false)
	}
	s.mustAskAnOperator(t, right)
}

func TestMapsThatCannotBeReadAreNotWrittenOver(t *testing.T) {
	w := calmWorld(t, 3, 1)
	m := w.machines[0]
	id := m.node.Map().ID
	defer isolate(m)()
	for _, with := range []error{syscall.EIO, nil} {
		m.kill()
		must.Succeed(t, m.disk.FailReads(dataDir+"/map", with))
		must.Succeed(t, m.disk.FailReads(dataDir+"/map.copy", with))
		m.start()
	}
	if got := m.node.Map().ID; got != id {
		t.Errorf("the node is of cluster %q, and not %q", got, id)
	}
}

func TestADoubtIsSavedOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd, refused := w.machines[0], "doubted"
	odd.refuseFiles(&refused)
	w.machines[2].kill()
	id := odd.falsifyViews(t)
	odd.config.LongJob.Held = true // so that its audit waits
	odd.awaitDifferences(t, id, 1)
	w.Run(100 * time.Millisecond)
	refused = ""
	w.Run(time.Second)
	for _, m := range w.machines {
		m.restartToCompareSeldom()
	}
	w.awaitHealth("after the restarts")
	w.machines[1].kill()
	odd.readWithoutRepair()
}

func TestANodeWithAFullDiskStartsFromANewerMapAndSavesItLater(t *testing.T) {
	w := calmWorld(t, 3, 1)
	m, first := w.machines[0], w.layout
	m.kill()
	w.Run(2 * time.Second)
	w.operator.changeMap(func(*cluster.Map) {})
	w.Run(time.Second)
	m.disk.SetFull(true)
	w.layout = w.newestMap() // which a server gets from a peer
	m.start()
	w.layout = first
	w.Run(time.Second)
	m.disk.SetFull(false)
	w.Run(time.Second)
	if stored := must.Get(node.StoredMap(m.disk, dataDir)); !m.up() || stored.Version != w.newestMap().Version {
		t.Errorf("it runs: %v, and has saved map %d of %d", m.up(), stored.Version, w.newestMap().Version)
	}
}
