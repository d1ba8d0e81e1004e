package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// bytesIn returns the size of the files under one of a machine's folders.
func (m *machine) bytesIn(folder string) (bytes int64) {
	for _, path := range m.disk.Files(dataDir + folder) {
		if file, err := m.disk.Open(path); err == nil {
			size, _ := file.Size()
			bytes += size
			_ = file.Close() // it was only measured
		}
	}
	return bytes
}

// confine leaves a disk four fifths full of its shards' files, with nothing free beyond that. It returns what enforces this.
func (m *machine) confine() (enforce, release func()) {
	capacity, measuredAt := m.bytesIn("/shards")*5/4, 0
	enforce = func() {
		if m.disk.Ops() != measuredAt {
			free := capacity - m.bytesIn("/shards")
			m.disk.SetFull(free <= 0)
			m.disk.SetFree(max(free, 0))
			measuredAt = m.disk.Ops()
		}
	}
	return enforce, func() { m.disk.SetFull(false); m.disk.SetFree(simfs.Plenty) }
}

const longLogEvents = 10_000

// expectLongLog requires every event of longLogWorld, which the ledger knows nothing of.
func (w *world) expectLongLog(t *testing.T) {
	t.Helper()
	ids := map[string]bool{}
	w.inspect(w.someReplica(0), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			if id := string(row.Event.ID()); strings.HasPrefix(id, "bulk") {
				ids[id] = true
			}
			return nil
		})
	})
	if len(ids) != longLogEvents {
		t.Errorf("the log has %d events of %d", len(ids), longLogEvents)
	}
}

// longLogWorld has one shard, whose log of many files is most of its data.
func longLogWorld(t *testing.T, seed uint64) *world {
	needs.FullRun(t)
	w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1, Risks: true, LogFile: 16 << 10, LogTail: 1})
	w.gentle = false
	all, _ := w.plainEvents(longLogEvents)
	for events := range slices.Chunk(all, 100) {
		imported := false
		w.traffic.importThen(w.machines[0], events, func(err error) { must.Succeed(t, err); imported = true })
		w.mustAwait("the import", func() bool { return imported })
	}
	w.Run(3 * time.Second)
	return w
}

// damageBesideADeadNode leaves one sound log, and has the third node keep its damaged one.
func (w *world) damageBesideADeadNode(t *testing.T) (sound, damaged *machine) {
	sound, damaged = w.machines[1], w.machines[2]
	w.machines[0].kill()
	damaged.kill()
	w.Run(3 * time.Second)
	must.Succeed(t, damaged.disk.FlipByte(dataDir+"/shards/0/log/MANIFEST", 20))
	for _, m := range w.machines {
		m.debts = nil
	}
	return sound, damaged
}

func TestAShardResumesBesideAKeptLogOnADiskThatIsFourFifthsFull(t *testing.T) {
	t.Parallel()
	w := longLogWorld(t, 1)
	sound, damaged := w.damageBesideADeadNode(t)
	enforce, release := damaged.confine()
	damaged.start()
	w.mustAwait("the keeping of the log", damaged.keepsEvents)
	stop := w.operator.keepAccepting()
	if !w.RunUntil(func() bool { enforce(); return sound.serves() && damaged.serves() && !damaged.keepsEvents() }, time.Minute) {
		t.Errorf("the shard serves: %t, and %d bytes are kept", damaged.serves(), damaged.bytesIn("/shards/kept"))
	}
	release()
	w.mustAwait("the resume", sound.serves)
	stop()
	w.machines[0].start()
	w.awaitHandBacks()
	w.bringAllBack()
	w.expectLongLog(t)
}

func TestAKeptLogShrinksOnlyAsItsReplicaSavesTheSameEntries(t *testing.T) {
	t.Parallel()
	w := longLogWorld(t, 2)
	sound, damaged := w.damageBesideADeadNode(t)
	damaged.disk.SetFree(space.Floor)
	damaged.start()
	w.mustAwait("the keeping of the log", damaged.keepsEvents)
	whole := damaged.bytesIn("/shards/kept")
	if w.Run(5 * time.Second); damaged.bytesIn("/shards/kept") != whole {
		t.Error("the kept log has shrunk, though its replica has no entry")
	}
	stop := w.operator.keepAccepting()
	w.mustAwait("the shrinking", func() bool { return damaged.bytesIn("/shards/kept") < whole*3/4 })
	if kept := damaged.bytesIn("/shards/kept"); kept < whole/4 {
		t.Fatalf("only %d bytes of %d are still kept", kept, whole)
	}

	// The two other disks are lost, so this node's halves of the log are all that is left.
	sound.kill()
	damaged.kill()
	damaged.cutPower()
	stop()
	damaged.disk.SetFree(simfs.Plenty)
	damaged.start()
	w.operator.accept(damaged, w.machines[0], sound)
	w.awaitHandBacks()
	w.bringAllBack()
	w.expectLongLog(t)
}

func TestANearlyFullNodeHandsBackWhatOnlyItsKeptLogHas(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := settledWorldOf(t, Options{Seed: seed + 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true, LogFile: 4 << 10})
		salvaged, _ := w.loseOnlyCopy()
		w.traffic.sendTraffic(w.Now() + 4*time.Second) // so that the shard's log has other entries at the same indexes
		w.Run(4*time.Second + longestRequest)
		salvaged.salvage()
		salvaged.disk.SetFree(space.Reserve - 1) // as a new copy beside the kept log leaves it
		salvaged.start()
		w.mustAwait("the keeping of the log", salvaged.keepsEvents)
		if !w.await(func() bool { return !salvaged.keepsEvents() }) {
			t.Error("the log is still kept")
		}
		w.leaveFree(simfs.Plenty, salvaged)
		w.bringAllBack()
		w.awaitHandBacks()
	}
}
