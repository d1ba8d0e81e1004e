package sim

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestASalvagedFolderHandsBackItsLastWritesWithTheirFields(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"none", "no log", "no map"} {
		l := loseLastWrites(t, 3, 1, func(l lastWrites) { l.declareLabels("lost") })
		l.declareLabels("other") // which takes the lost field's number
		switch harm {
		case "no log":
			l.absent.remove(t, dataDir+"/shards/0/log")
		case "no map":
			l.absent.remove(t, dataDir+"/map*")
		}
		l.absent.salvage()
		l.absent.start()
		l.mustBeBack()
		for id, got := range l.labels() {
			if got != "lost=lost " {
				t.Errorf("with the harm %q, event %s has the labels %q", harm, id, got)
			}
		}
		if losses := l.newestMap().Losses; len(losses) != 1 {
			t.Errorf("with the harm %q, a log that ends within its gap has left the losses %+v", harm, losses)
		}
	}
}

// The final check requires every event that was acknowledged.
func TestASalvagedLogIsHandedBackThoughItsNodeLosesPower(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := settledWorldOf(t, Options{Seed: seed, Seats: 3, Shards: 2, Risks: true})
		absent, _ := w.loseOnlyCopy()
		absent.salvage()
		for range 3 {
			absent.start()
			w.Run(w.upTo(2 * time.Second))
			absent.cutPower()
		}
		w.bringAllBack()
		w.awaitHandBacks()
	}
}

// journalled makes a rename between two folders atomic across a crash, as Linux's file systems do and simfs doesn't.
type journalled struct {
	*simfs.FS
	left *int // changes before the crash
}

var errInterrupted = errors.New("interrupted")

func (j journalled) step(change func() error) error {
	if *j.left--; *j.left < 0 {
		return errInterrupted
	}
	return change()
}

func (j journalled) Rename(from, to string) error {
	return j.step(func() error {
		if err := j.FS.Rename(from, to); err != nil || filepath.Dir(from) == filepath.Dir(to) {
			return err
		}
		return errors.Join(j.FS.SyncDir(filepath.Dir(from)), j.FS.SyncDir(filepath.Dir(to)))
	})
}

func (j journalled) Create(path string) (vfs.File, error) {
	if err := j.step(func() error { return nil }); err != nil {
		return nil, err
	}
	return j.FS.Create(path)
}

func (j journalled) RemoveAll(path string) error {
	return j.step(func() error { return j.FS.RemoveAll(path) })
}

func (j journalled) SyncDir(dir string) error {
	return j.step(func() error { return j.FS.SyncDir(dir) })
}

// contents has a folder's files, without the numbers of kept logs and without half-written files.
func contents(disk *simfs.FS) map[string]string {
	all := map[string]string{}
	for _, path := range disk.Files(dataDir) {
		if ext := filepath.Ext(path); ext == vfs.TempSuffix || ext == ".spare" {
			continue
		}
		dir := filepath.Dir(path)
		name := strings.TrimSuffix(dir, filepath.Ext(dir)) + "/" + filepath.Base(path)
		_ = vfs.With(disk, path, func(f vfs.File) error { // a file that can't be read then differs
			data, err := vfs.ReadAll(f)
			all[name] += string(data)
			return err
		})
	}
	return all
}

func TestASalvageThatIsInterruptedAnywhereEndsTheSameWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 2, func(l lastWrites) { l.operator.mustErase(l.ledger.groups[0]) })
	into, before := l.newestMap(), l.absent.disk.Clone()
	l.absent.salvage()
	want, steps := contents(l.absent.disk), 0
	for interrupted := true; interrupted; steps++ {
		for _, powerCut := range []bool{false, true, true, true} {
			disk, left := before.Clone(), steps
			_, err := node.Salvage(journalled{disk, &left}, dataDir, into)
			if interrupted = errors.Is(err, errInterrupted); powerCut {
				disk.Crash()
			}
			got := contents(disk)
			if node.CheckNotSalvaging(disk, dataDir) == nil && !maps.Equal(got, want) && !maps.Equal(got, contents(before)) {
				t.Fatalf("after %d steps, a node would start on %q", steps, slices.Sorted(maps.Keys(got)))
			}
			must.Get(node.Salvage(disk, dataDir, into))
			if disk.Crash(); !maps.Equal(contents(disk), want) {
				t.Fatalf("after %d steps and a repeat, the folder has %q", steps, slices.Sorted(maps.Keys(contents(disk))))
			}
		}
	}
	t.Logf("a salvage took %d steps", steps)
	l.absent.start()
	l.mustBeBack()
}

func TestSalvageRefusesAnotherClustersFolderAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	m := w.machines[0]
	m.kill()
	for name, change := range map[string]func(*cluster.Map){
		"id":     func(m *cluster.Map) { m.ID = "another" },
		"secret": func(m *cluster.Map) { m.Fingerprint = "another" },
	} {
		for _, missing := range [][]string{nil, {"map", "map.copy", "wal"}, {"map", "map.copy", "shards/0", "shards/control"}} {
			disk, other := m.disk.Clone(), w.newestMap().Next()
			change(other)
			for _, path := range missing {
				must.Succeed(t, disk.RemoveAll(filepath.Join(dataDir, path)))
			}
			before := contents(disk)
			if _, err := node.Salvage(disk, dataDir, other); !errors.Is(err, owner.ErrForeign) || !maps.Equal(contents(disk), before) {
				t.Errorf("with another %s and without %v, it gave %v, or changed the folder", name, missing, err)
			}
		}
	}
}

func TestAKeptLogOfAnotherClusterIsNeitherImportedNorDeleted(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	m := w.machines[0]
	m.salvage()
	log := must.Get(m.disk.List(dataDir + "/shards/kept"))[0]
	label := filepath.Join(dataDir, "shards/kept", log, owner.File)
	must.Succeed(t, vfs.WriteAtomic(m.disk, label, fmt.Appendf(nil, `{"cluster_id":"another","fingerprint":%q}`, w.newestMap().Fingerprint)))
	m.start()
	if w.Run(20 * time.Second); !m.keepsEvents() || len(w.newestMap().Losses) > 0 {
		t.Errorf("the log is kept: %v; the losses are %v", m.keepsEvents(), w.newestMap().Losses)
	}
	must.Succeed(t, m.disk.RemoveAll(filepath.Dir(label)))
}

func TestASalvagedFolderKeepsItsLogsWhenItsNodeGuessesWrongly(t *testing.T) {
	t.Parallel()
	m := oneShard(t, 3).machines[0]
	m.salvage()
	kept := contents(m.disk)
	reconnect := isolate(m)
	m.start()
	m.w.Run(time.Second)
	m.kill()
	reconnect()
	if !must.Get(node.ForgetGuess(m.disk, dataDir)) || !maps.Equal(contents(m.disk), kept) {
		t.Errorf("the folder has %q", m.disk.Files(dataDir))
	}
}

func TestASalvagedNodeWithoutSeatsBringsBackAnErasure(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 4)
	g, seatless := w.ledger.groups[0], w.machines[3]
	w.machines[2].kill()
	w.operator.mustErase(g)
	w.operator.resumeFrom(w.machines[2], w.machines[:2]...)
	seatless.salvage()
	w.bringAllBack()
	w.awaitHandBacks()
	if !(event.Sequence{}).With(g.tombstones).Within(w.newestMap().Tombstones) {
		t.Error("the tombstones are gone")
	}
}

// The gap is closed and moved back, as if the absent disk's side had gone on for half a minute after the risk was accepted.
func TestADiskWhoseLogRunsPastTheGapWidensItBeforeItHandsBack(t *testing.T) {
	t.Parallel()
	for _, salvaged := range []bool{false, true} {
		w := oneShard(t, 3)
		w.Run(longestRequest)
		survivor, emptied, absent := w.machines[0], w.machines[1], w.machines[2]
		survivor.kill()
		w.saboteur.leap(0)
		first := len(w.ledger.groups)
		w.Run(3 * time.Second)
		forkedAt := w.Wall()
		w.Run(30 * time.Second)
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		w.Run(2*time.Second + longestRequest)
		w.saboteur.leap(0)
		lost, ranUntil := w.ledger.groups[first:], w.Wall()
		absent.kill()
		emptied.kill()
		survivor.start()
		w.operator.accept(survivor, emptied)
		w.mustAwait("the rollout", w.resharded)
		w.operator.changeMap(func(next *cluster.Map) {
			next.Coverage = next.Coverage.Clone()
			gap := &next.Coverage.Gaps[0]
			gap.AsOf, gap.Until = forkedAt, forkedAt
		})
		w.Run(time.Second)
		if salvaged {
			absent.salvage()
		}
		absent.start()
		w.mustAwait("the keeping of its log", func() bool { return w.RunUntil(absent.keepsEvents, time.Second) })
		if !w.RunUntil(func() bool { return w.newestMap().HasOpenLoss() }, time.Minute) || !absent.keepsEvents() {
			t.Fatalf("salvaged: %v; no gap was opened before the hand-back", salvaged)
		}
		absent.host.Delay(host.Stream, 5*time.Second)
		w.Run(2 * time.Second)
		for _, v := range w.spends(w.callers[0], lost[0]) {
			if v.Status == answer.OK || w.newestMap().Coverage.GapsEnd() < ranUntil {
				t.Errorf("salvaged: %v; while the log is handed back, a spend is %+v", salvaged, v)
			}
		}
		w.bringAllBack()
		w.awaitHandBacks()
	}
}

func TestASalvagedLogFromBeforeAnotherGapIsFlaggedBeforeItIsHandedBack(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	w.Run(longestRequest)
	older := map[*machine]*simfs.FS{}
	for _, m := range w.machines {
		older[m] = m.disk.Clone()
	}
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(2*time.Second + longestRequest)
	survivor, salvaged, lostBy := w.machines[0], w.machines[2], w.Wall()
	newer := salvaged.disk.Clone()
	w.ledger.forfeitFrom(0)
	for _, m := range w.machines { // which nothing can notice
		m.cutPower()
		m.disk, m.debts = older[m], nil
		m.disk.Crash()
	}
	w.startAndAwait(w.machines)
	w.Run(time.Minute)
	w.traffic.sendTraffic(w.Now() + time.Second)
	w.Run(time.Second + longestRequest)
	w.operator.accept(survivor, w.machines[1:]...)
	w.bringAllBack()
	w.operator.acceptLoss()
	for _, loss := range w.newestMap().Losses {
		if loss.AsOf < lostBy {
			t.Fatalf("the later loss reaches back to the first: %+v", loss)
		}
	}
	salvaged.cutPower()
	salvaged.disk = newer
	salvaged.salvage()
	salvaged.start()
	if !w.RunUntil(func() bool { return w.newestMap().HasOpenLoss() }, time.Minute) || !salvaged.keepsEvents() {
		t.Fatal("no gap was opened before the hand-back")
	}
	w.bringAllBack()
	w.awaitHandBacks()
}
