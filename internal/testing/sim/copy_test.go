package sim

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

const copyFolder = dataDir + "/shards/0/copy"

// copyingWorld has a log of many small files, which an emptied replica would rather copy.
func copyingWorld(t *testing.T, seed uint64, nodes int) *world {
	t.Helper()
	w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: nodes, Shards: 1, LogFile: 4 << 10, RecomputeEvery: 300 * time.Millisecond})
	w.traffic.sendTraffic(w.Now() + 3*time.Second)
	w.Run(12 * time.Second)
	w.traffic.mustRecord(t, w.callers[0]) // which moves the log's time, for which its segments wait
	w.Run(3 * time.Second)
	return w
}

// hasCopied reports that the replica's runs are a peer's.
func (m *machine) hasCopied() bool {
	return slices.Contains(m.disk.Files(dataDir+"/shards/0/views"), dataDir+"/shards/0/views/copied")
}

// gathered returns the files of a copy under way that are whole.
func (m *machine) gathered() []string {
	return slices.DeleteFunc(m.disk.Files(copyFolder), func(path string) bool { return strings.HasSuffix(path, vfs.TempSuffix) })
}

func (m *machine) lender() *machine {
	var id int
	must.Get(fmt.Sscan(filepath.Base(filepath.Dir(m.gathered()[0])), &id))
	return m.w.machines[id-1]
}

// beginSlowCopy empties a machine, and returns once it has some of a peer's files. Its jobs are slow until it is restarted.
func (m *machine) beginSlowCopy(files int) {
	m.loseDisk()
	m.host.Delay(host.Urgent, 10*time.Millisecond)
	m.w.mustAwait("the copy", func() bool { return len(m.gathered()) >= files })
}

func TestAnEmptiedReplicaCopiesItsPeersFilesUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := copyingWorld(t, seed, 3)
		must.Succeed(t, w.examiner.audit())
		m, logged := w.machines[seed%3], rowsKept(t, w.machines[0])
		w.traffic.sendTraffic(w.Now() + time.Second)
		m.loseDisk()
		w.awaitHealth("after the copy")
		counted := m.node.Replica(0).Status().Counts.RecomputedCopies
		if !m.hasCopied() || counted >= int64(logged) || len(m.disk.Files(copyFolder)) > 0 {
			t.Errorf("seed %d: it has counted %d rows of %d, and has %v", seed, counted, logged, m.disk.Files(dataDir+"/shards/0"))
		}
	}
}

func TestAMovedSeatCopiesItsPeersFiles(t *testing.T) {
	t.Parallel()
	w := copyingWorld(t, 1, 4)
	seats := w.newestMap().Shards[0].Seats
	spare := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(seats, m.id) })]
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.operator.moveSeat(0, 0, spare.id)
	w.mustAwait("the move", func() bool { return w.newestMap().Shards[0].Seats[0] == spare.id })
	if !spare.hasCopied() {
		t.Error("it has counted the log")
	}
}

// crashCopies cuts an emptied machine's disk off ever more steps after some moment, until some other comes first.
func crashCopies(t *testing.T, from, until func(*machine) bool, next func(steps int) int) {
	t.Helper()
	needs.FullRun(t) // a skipped step would never end the loop
	for steps, crashed := 0, true; crashed && !t.Failed(); steps = next(steps) {
		t.Run(fmt.Sprint(steps), func(t *testing.T) { // which ends in an audit
			w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, LogFile: 16 << 10, RecomputeEvery: time.Second})
			m := w.machines[0]
			for m.status().Applied < 64 { // or it isn't worth a copy
				w.traffic.sendTraffic(w.Now() + time.Second)
				w.Run(2 * time.Second)
			}
			m.loseDisk()
			if !w.RunUntil(func() bool { return from(m) }, recoverWithin) {
				t.Fatal("it didn't copy")
			}
			m.disk.CrashAfter(steps)
			w.RunUntil(func() bool { return m.disk.Crashed() || until(m) }, recoverWithin)
			crashed = m.disk.Crashed()
			[]func(){m.kill, m.cutPower}[steps%2]()
			m.disk.Restart()
		})
	}
}

func (m *machine) isGathering() bool { return len(m.disk.Files(copyFolder)) > 0 }

func (m *machine) isInstalling() bool {
	return m.isGathering() && m.node.Replica(0).Status().Phase == membership.Opening
}

func TestACopyOutlastsAFaultWhileItIsGathered(t *testing.T) {
	t.Parallel()
	crashCopies(t, (*machine).isGathering, (*machine).isInstalling, func(steps int) int { return steps + 1 + steps/8 }) // most files take the same steps
}

func TestACopyOutlastsAFaultAtEveryStepOfItsInstalling(t *testing.T) {
	t.Parallel()
	crashCopies(t, (*machine).isInstalling, func(m *machine) bool { return !m.isGathering() }, func(steps int) int { return steps + 1 })
}

func TestACopyGoesOnAfterAFaultOnEitherSide(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]fault{"killed": kill, "power cut": cutPower, "paused": pause, "cut off": isolate} {
		for _, side := range []string{"borrower", "lender"} {
			w := copyingWorld(t, 2, 3)
			w.gentle = false
			m := w.machines[0]
			m.beginSlowCopy(3)
			first, victim := m.gathered()[0], m
			if side == "lender" {
				victim = m.lender()
			}
			bringBack := away(victim)
			w.Run(time.Second)
			bringBack()
			// A shard with one proven replica can resume only once the copy is whole.
			kept := true
			w.mustAwait("the end of the copy", func() bool {
				gathered := m.gathered()
				kept = kept && (len(gathered) == 0 || slices.Contains(gathered, first) || m.hasCopied())
				return m.hasCopied() || m.serves()
			})
			if w.awaitHealth("after the copy"); !kept || !m.hasCopied() {
				t.Errorf("the %s was %s, and the copy began again", side, name)
			}
		}
	}
}

func TestACopyTurnsToAnotherPeerIfItsLenderStaysAway(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 5, Nodes: 5, Shards: 1, LogFile: 4 << 10})
	w.traffic.sendTraffic(w.Now() + 3*time.Second)
	w.Run(12 * time.Second)
	m := w.machines[0]
	m.beginSlowCopy(2)
	defer kill(m.lender())()
	w.mustAwait("the end of the copy", m.serves)
	if !m.hasCopied() {
		t.Error("it has counted the log")
	}
}

func (m *machine) largestFile(t *testing.T, suffix string) (largest string) {
	t.Helper()
	var most int64
	for _, path := range m.disk.Files(dataDir + "/shards/0") {
		must.Succeed(t, vfs.With(m.disk, path, func(f vfs.File) error {
			size, err := f.Size()
			if filepath.Ext(path) == suffix && size > most {
				largest, most = path, size
			}
			return err
		}))
	}
	return largest
}

func TestACopyTakesNoDamagedFile(t *testing.T) {
	t.Parallel()
	for _, damage := range []struct {
		suffix string
		offset int64
	}{{".segment", 20}, {".run", 20}, {".ids", 20}, {".segment", 4100}, {".run", 4100}, {".ids", 4100}} {
		w, suffix := copyingWorld(t, 1, 3), damage.suffix
		must.Succeed(t, w.examiner.audit())
		w.gentle = false
		leader := w.machines[w.someReplica(0).Leader()-1]
		m := w.machines[leader.id%3]
		must.Succeed(t, leader.disk.FlipByte(leader.largestFile(t, suffix), damage.offset))
		m.loseDisk()
		w.mustAwait("the end of the copy", m.serves)
		if !m.hasCopied() || !leader.foundDamage {
			t.Errorf("with damage at %v: copied is %v, and the lender's knowing of it %v", damage, m.hasCopied(), leader.foundDamage)
		}
		must.Succeed(t, m.readLog())
		must.Get(w.examiner.auditReplica(m.node.Replica(0), w.Wall()))
	}
}

func TestAnErasureDuringACopyLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	for files := 1; files < 12; files += 2 {
		x := newErasure(copyingWorld(t, uint64(files), 3))
		x.gentle = false
		x.recomputeAll()
		x.machines[0].beginSlowCopy(files)
		x.erase()
		x.awaitOffDisk()
		x.expectGone("after the copy")
		x.awaitHealth("after the copy")
		x.expect("after the copy", 0, 63, 1)
	}
}

func TestCopiedRunsAreNoSecondOpinion(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd, sound, m := w.machines[0], w.machines[1], w.machines[2]
	unmute := w.network.hinderKind(hindrance{kind: digestMessage})
	shard := odd.falsifyViews(t)
	m.falsifyViews(t) // as a copy of the odd one's would be
	must.Succeed(t, vfs.WriteAtomic(m.disk, fmt.Sprintf("%s/shards/%d/views/copied", dataDir, shard), nil))
	m.restartToCompareOften()
	w.awaitHealth("after the copy")
	unmute()
	odd.awaitDifferences(t, shard, 1)
	w.Run(30 * time.Second)
	w.awaitHealth("after the repair")
	if repairs := sound.node.Replica(shard).Status().Comparisons.Repairs; repairs > 0 {
		t.Errorf("the sound replica was repaired %d times", repairs)
	}
}

// copyBesideUnlistable has a machine miss an erasure, give up some folders that it can't list, and copy a peer that has swept.
func copyBesideUnlistable(t *testing.T, folders ...string) (*erasure, *machine) {
	t.Helper()
	x := newErasure(copyingWorld(t, 1, 3))
	x.gentle = false
	m := x.machines[0]
	bringBack := kill(m)
	x.erase()
	x.mustAwait("the peers' sweeps", func() bool {
		return x.machines[1].node.Replica(0).Erasures().Swept == 1 && x.machines[2].node.Replica(0).Erasures().Swept == 1
	})
	for _, folder := range folders {
		must.Succeed(t, m.disk.FailReads(dataDir+"/shards/0/"+folder, syscall.EIO))
	}
	bringBack()
	m.host.Delay(host.Urgent, 1500*time.Millisecond) // or it would follow so short a log before it asks for a copy
	x.mustAwait("the start of the copy", m.isGathering)
	m.host.Delay(host.Urgent, 0)
	x.mustAwait("the copy", m.hasCopied)
	x.mustAwait("its return", m.serves)
	x.Run(30 * time.Second)
	return x, m
}

func TestACopiedRecordOfSweepsDoesNotVouchForAFormerLog(t *testing.T) {
	t.Parallel()
	x, m := copyBesideUnlistable(t, "log")
	if s := m.node.Replica(0).Erasures(); s.Logged != 1 || s.Swept != 1 || new(m.node.Status()).ErasuresOffDisk() != 0 {
		t.Errorf("the kept log alone should hold the erasure up; the replica has come to %+v", s)
	}
	must.Succeed(t, m.disk.FailReads(dataDir+"/shards/kept/0.1", nil))
	x.awaitOffDisk()
	x.expectGone("once the folder can be listed")
}

func TestACopiedRecordOfSweepsDoesNotVouchForFormerViews(t *testing.T) {
	t.Parallel()
	x, m := copyBesideUnlistable(t, "log", "views")
	must.Succeed(t, m.disk.FailReads(dataDir+"/shards/kept/0.1", nil))
	x.awaitHandBacks()
	if s := m.node.Replica(0).Erasures(); s.Logged != 1 || s.Swept != 0 || new(m.node.Status()).ErasuresOffDisk() != 0 {
		t.Errorf("beside its former views, the replica has come to %+v", s)
	}
	must.Succeed(t, m.disk.FailReads(dataDir+"/shards/0/views.unreadable-1", nil))
	x.awaitOffDisk()
	x.expectGone("once the folder can be listed")
}
