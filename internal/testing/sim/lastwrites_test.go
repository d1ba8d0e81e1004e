package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// lastWrites is a cluster that has accepted a risk without its third node, whose write-ahead log has the only copies of some events.
type lastWrites struct {
	*twoHistories
	absent *machine
}

func loseLastWrites(t *testing.T, nodes, shards int, lostChanges ...func(lastWrites)) lastWrites {
	t.Helper()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: shards, Reshards: shards > 1, Risks: true})
	h, seats := &twoHistories{world: w, t: t, first: w.newestMap().Features}, w.newestMap().Shards[0].Seats
	survivor, emptied, absent := w.machines[seats[0]-1], w.machines[seats[1]-1], w.machines[seats[2]-1]
	survivor.kill()
	l := lastWrites{h, absent}
	for _, change := range lostChanges {
		w.Run(3 * time.Second)
		change(l)
		w.Run(3 * time.Second)
	}
	var labels []string
	for _, field := range w.newestMap().Features.Fields[len(h.first.Fields):] {
		labels = append(labels, field.Name)
	}
	undo := w.network.hinderKind(hindrance{kind: raftMessage})
	for i := range 4 {
		h.card = fmt.Sprint(i)
		h.store(h.card, labels...)
	}
	absent.kill()
	emptied.kill()
	undo()
	survivor.start()
	w.operator.accept(survivor, emptied)
	w.mustAwait("the backfill", w.resharded)
	return l
}

func (l lastWrites) shrink() {
	l.operator.fixShards(1)
	l.mustAwait("the shrink", func() bool { return len(l.newestMap().Shards) == 1 && l.resharded() })
}

// saveNewestMap stands for the map that a server fetches before it opens its node.
func (l lastWrites) saveNewestMap() {
	must.Succeed(l.t, smallfile.Write(l.absent.disk, dataDir+"/map", l.newestMap().Encode()))
}

func (l lastWrites) failReads(with error) {
	for _, path := range l.absent.disk.Files(dataDir + "/wal") {
		if !strings.HasSuffix(path, "owner") {
			must.Succeed(l.t, l.absent.disk.FailReads(path, with))
		}
	}
}

func (l lastWrites) drainAbsent() {
	l.operator.changeMap(func(next *cluster.Map) { next.Node(l.absent.id).Leaving = cluster.Draining })
	l.mustAwait("the move", func() bool { return !slices.Contains(l.newestMap().Shards[0].Nodes(), l.absent.id) })
}

func (l lastWrites) mustBeBack() {
	l.t.Helper()
	must.Succeed(l.t, l.awaitReturn())
}

func (l lastWrites) awaitReturn() (missing error) {
	l.Run(10 * time.Second)
	l.awaitHandBacks()
	l.Run(3 * time.Second)
	if got := l.labelsOn(l.machines[l.newestMap().Shards[0].Seats[0]-1]); len(got) != len(l.stored) {
		missing = fmt.Errorf("of the events %q, the cluster has %q", l.stored, got)
	}
	l.bringAllBack()
	return missing
}

func TestTheLastWritesOfARetiredShardAreHandedBack(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 2)
	l.shrink()
	l.saveNewestMap()
	l.absent.start()
	l.mustBeBack()
}

func TestLastWritesOutlastAReadError(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 2} {
		l := loseLastWrites(t, 3, shards)
		if shards > 1 {
			l.shrink()
		}
		l.saveNewestMap()
		l.failReads(syscall.EIO)
		l.absent.start()
		l.Run(15 * time.Second)
		l.failReads(nil)
		l.mustBeBack()
	}
}

func TestAnUnreadableWriteAheadLogIsGivenUpOnceNoWindowHasTheLoss(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 1)
	l.saveNewestMap()
	l.saboteur.leap(3 * 26 * time.Hour)
	l.failReads(syscall.EIO)
	l.absent.start()
	l.awaitHealth("with an unreadable write-ahead log")
}

func TestLastWritesStayUntilTheirLogIsKept(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 2)
	l.shrink()
	m := l.absent
	m.start()
	m.host.Delay(host.Stream, time.Minute)
	l.Run(8 * time.Second)
	l.traffic.sendTraffic(l.Now() + 2*time.Second)
	l.Run(longestRequest + 2*time.Second)
	m.cutPower()
	m.start()
	l.mustBeBack()
}

func TestLastWritesAreHandedBackThoughTheirLogCaughtUpBeforeItsSeatMoved(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 4, 1)
	undo := l.network.keepUnlogged()
	l.absent.start()
	l.Run(3 * time.Second)
	l.drainAbsent()
	l.Run(3 * time.Second)
	undo()
	l.mustBeBack()
}

func TestLastWritesThatWereCopiedByHandAreLoaded(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 4, 1)
	l.drainAbsent()
	member := l.machines[l.newestMap().Shards[0].Seats[2]-1]
	member.kill()
	for _, folders := range [][2]string{{"/shards/0/log", "/shards/kept/0.1"}, {"/wal", "/shards/kept/0.1/wal"}} {
		must.Succeed(t, member.disk.MkdirAll(dataDir+folders[1]))
		for _, path := range l.absent.disk.Files(dataDir + folders[0]) {
			var data []byte
			must.Succeed(t, vfs.With(l.absent.disk, path, func(f vfs.File) (err error) {
				data, err = vfs.ReadAll(f)
				return err
			}))
			must.Succeed(t, vfs.Publish(member.disk, filepath.Join(dataDir, folders[1], filepath.Base(path)), func(f vfs.File) error {
				_, err := f.WriteAt(data, 0)
				return err
			}))
		}
	}
	member.start()
	l.mustBeBack()
}

func TestLastWritesKeepAFieldThatTheRiskUndid(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		l := loseLastWrites(t, 3, 1, func(l lastWrites) { l.declareLabels("lost") })
		if l.saveNewestMap(); damaged {
			must.Succeed(t, l.absent.disk.FlipByte(dataDir+"/shards/0/log/MANIFEST", 20))
		}
		l.absent.start()
		l.mustBeBack()
		for id, got := range l.labels() {
			if got != "lost=lost " {
				t.Errorf("event %s has %q; its log was damaged: %v", id, got, damaged)
			}
		}
	}
}

func TestLastWritesReachTheirShardsThoughTheRiskUndidAShrink(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 2, lastWrites.shrink)
	l.absent.start()
	l.mustBeBack()
	reached := false
	must.Succeed(t, withView(l.absent.node.Replica(1), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			reached = reached || slices.Contains(l.stored, string(row.Event.ID()))
			return nil
		})
	}))
	if !reached {
		t.Error("the second shard has none of them")
	}
}

func TestLastWritesKeepAnUndoneFieldIfTheDamageIsFoundFirst(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 1, func(l lastWrites) { l.declareLabels("lost") })
	must.Succeed(t, l.absent.disk.FlipByte(dataDir+"/shards/0/log/MANIFEST", 20))
	reconnect := isolate(l.absent)
	l.absent.start()
	l.Run(3 * time.Second)
	reconnect()
	l.mustBeBack()
	if got := l.labels()["0"]; got != "lost=lost " {
		t.Errorf("the event has the labels %q", got)
	}
}

// loseAFieldAndTheLogsState damages the absent node's manifest when no other file has the log's state.
func loseAFieldAndTheLogsState(t *testing.T) lastWrites {
	t.Helper()
	l := loseLastWrites(t, 3, 1, func(l lastWrites) { l.declareLabels("lost") })
	log := must.Get(l.openLog(l.absent.disk, dataDir+"/shards/0/log"))
	must.Get(log.Roll())
	unchanged := log.State()
	unchanged.Meta = nil
	must.Succeed(t, errors.Join(log.Append(nil, unchanged), log.Close()))
	must.Succeed(t, l.absent.disk.FlipByte(dataDir+"/shards/0/log/MANIFEST", 20))
	return l
}

func (l lastWrites) returnWithTheField() error {
	l.absent.start()
	l.mustBeBack()
	if got := l.labels()["0"]; got != "lost=lost " {
		return fmt.Errorf("the event has the labels %q", got)
	}
	return nil
}

func TestLastWritesKeepAFieldThatWasDeclaredInAnEarlierFileOfADamagedLog(t *testing.T) {
	t.Parallel()
	must.Succeed(t, loseAFieldAndTheLogsState(t).returnWithTheField())
}

func TestALogWithADamagedManifestAndEntryKeepsAnUndoneField(t *testing.T) {
	t.Parallel()
	l := loseAFieldAndTheLogsState(t)
	files := slices.DeleteFunc(l.absent.disk.Files(dataDir+"/shards/0/log"), func(path string) bool { return filepath.Ext(path) != ".log" })
	for _, path := range files[:len(files)/2] {
		must.Succeed(t, l.absent.disk.FlipByte(path, 100)) // past a batch's state, among its entries
	}
	must.Succeed(t, l.returnWithTheField())
}

func TestLastWritesKeepAnUndoneFieldIfTheirLogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"started", "given the map first", "cut off at first", "far behind", "salvaged"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			var before *simfs.FS
			l := loseLastWrites(t, 3, 1, func(l lastWrites) {
				before = l.absent.disk.Clone()
				l.declareLabels("lost")
			})
			l.declareLabels("other") // which takes the lost field's number
			l.absent.takeLogOf(t, before)
			switch way {
			case "given the map first":
				l.absent.start()
				l.absent.receiveMap(l.newestMap())
				l.Run(time.Millisecond)
				l.absent.kill()
			case "cut off at first":
				reconnect := isolate(l.absent)
				l.absent.start()
				l.Run(3 * time.Second)
				reconnect()
			case "far behind":
				l.traffic.sendTraffic(l.Now() + 10*time.Second)
				l.Run(10*time.Second + longestRequest)
			case "salvaged":
				l.absent.salvage()
			}
			if !l.absent.up() {
				l.absent.start()
			}
			l.mustBeBack()
			for id, got := range l.labels() {
				if got != "lost=lost " {
					t.Errorf("event %s has the labels %q", id, got)
				}
			}
		})
	}
}

// The replica that stored them was catching up, so its log lacks the declaration of their field.
func TestWritesThatWereStoredAheadOfTheLogKeepAnUndoneField(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"it returns later", "the shard resumes from it"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 8, Shards: 1, Risks: true})
			w.operator.moveControl(4, 5, 6)
			h := &twoHistories{world: w, t: t, first: w.newestMap().Features}
			leader := w.firstLeader()
			laggard, victim, control := w.machines[leader.id%3], w.machines[(leader.id+1)%3], w.machines[3:6]
			older := victim.disk.Clone()
			control[0].kill()
			w.network.hinderKind(hindrance{to: laggard, kind: raftMessage})
			h.declareLabels("lost")
			w.Run(time.Second)
			victim.kill()
			w.Run(neededWithin)
			for i := range 4 {
				h.card = fmt.Sprint(i)
				h.store(h.card, "lost")
			}
			for _, m := range w.machines {
				m.kill()
			}
			w.network.hindered = nil
			survivor, emptied := laggard, []*machine{leader, victim}
			if way == "it returns later" {
				victim.disk, survivor, emptied = older, victim, emptied[:1]
				victim.cutPower()
			}
			w.saboteur.loseDisks(w.machines[6:]...)
			control[0].start()
			w.operator.accept(control[0], control[1:]...)
			survivor.start()
			w.operator.accept(survivor, emptied...)
			w.mustAwait("the backfill", w.resharded)
			if _, declared := w.newestMap().Features.FieldNumber("lost"); declared {
				t.Fatal("the field wasn't undone")
			}
			h.declareLabels("other", "lost")
			laggard.start()
			lastWrites{h, laggard}.mustBeBack()
			for id, got := range h.labels() {
				if got != "lost=lost " {
					t.Errorf("event %s has the labels %q", id, got)
				}
			}
		})
	}
}

func TestStoredEventsHaveAnUndoneFieldOnceItIsDeclaredAgain(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"whole log", "lost end", "lost end and a restart"} {
		for _, declared := range [][]string{{"lost"}, {"other", "lost"}} {
			t.Run(fmt.Sprint(way, declared), func(t *testing.T) {
				t.Parallel()
				h := resumeFromDiskWithUndoneField(t, way)
				h.declareLabels(declared[0])
				if got := h.labels()["0"]; declared[0] != "lost" && got != "" {
					t.Errorf("before its field is declared, the event has the labels %q", got)
				}
				h.declareLabels(declared...)
				for _, m := range h.machines {
					m.kill()
				}
				if h.bringAllBack(); h.labels()["0"] != "lost=lost " {
					t.Errorf("the events have the labels %q", h.labels())
				}
			})
		}
	}
}

// The control shard is apart, since the field would stay declared if that resumed on the same disk.
func resumeFromDiskWithUndoneField(t *testing.T, way string) *twoHistories {
	t.Helper()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 1, Risks: true})
	w.operator.moveControl(4, 5, 6)
	h, survivor, behind := &twoHistories{world: w, t: t, first: w.newestMap().Features}, w.machines[0], w.machines[5]
	behind.kill()
	w.Run(3 * time.Second)
	before := survivor.disk.Clone()
	h.declareLabels("lost")
	w.Run(3 * time.Second)
	undo := w.network.hinderKind(hindrance{kind: raftMessage})
	h.store("0", "lost")
	for _, m := range w.machines {
		m.kill()
	}
	undo()
	if way != "whole log" {
		survivor.takeLogOf(t, before)
	}
	w.operator.resumeFrom(behind, w.machines[3:5]...)
	survivor.start()
	if way == "lost end and a restart" {
		survivor.receiveMap(w.newestMap())
		w.Run(3 * time.Second)
		survivor.kill()
		survivor.start()
	}
	w.operator.accept(survivor, w.machines[1:3]...)
	if m := w.newestMap(); len(m.Features.Fields) != len(h.first.Fields) || !m.HasOpenLoss() {
		t.Fatalf("the field wasn't undone, or no loss is flagged: %s", m.Encode())
	}
	w.mustAwait("the backfill", w.resharded)
	w.bringAllBack()
	w.awaitHandBacks()
	return h
}

// takeLogOf replaces the first shard's folder by that of another disk.
func (m *machine) takeLogOf(t *testing.T, other *simfs.FS) {
	t.Helper()
	const folder = dataDir + "/shards/0"
	must.Succeed(t, m.disk.RemoveAll(folder))
	for _, path := range other.Files(folder + "/log") {
		must.Succeed(t, m.disk.MkdirAll(filepath.Dir(path)))
		must.Succeed(t, vfs.With(other, path, func(from vfs.File) error {
			return vfs.Publish(m.disk, path, func(to vfs.File) error {
				_, err := to.WriteAt(must.Get(vfs.ReadAll(from)), 0)
				return err
			})
		}))
	}
}

func TestALogWithoutASoundEntryKeepsAnUndoneFieldThatItsMapNames(t *testing.T) {
	t.Parallel()
	must.Succeed(t, loseAFieldAndItsWholeLog(t).returnWithTheField())
}

func TestLimitAFieldIsLostWithEveryCopyOfItsName(t *testing.T) {
	t.Parallel()
	l := loseAFieldAndItsWholeLog(t)
	l.saveNewestMap()
	knownbug.Limit(t, "a node that has lost an undone field's name hands back its events without it", l.returnWithTheField(), `has the labels ""`)
}

func loseAFieldAndItsWholeLog(t *testing.T) lastWrites {
	t.Helper()
	l := loseAFieldAndTheLogsState(t)
	for _, path := range l.absent.disk.Files(dataDir + "/shards/0/log") {
		file := must.Get(l.absent.disk.Open(path))
		data := must.Get(vfs.ReadAll(file))
		must.Succeed(t, file.Close())
		for at := 100; at < len(data) && filepath.Ext(path) == ".log"; at += 100 { // no entry is left whole
			must.Succeed(t, l.absent.disk.FlipByte(path, int64(at)))
		}
	}
	return l
}

func TestLastWritesKeepAnUndoneFieldIfTheirNodeStopsBeforeItSetsTheLogAside(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 1, func(l lastWrites) { l.declareLabels("lost") })
	must.Succeed(t, smallfile.Mark(l.absent.disk, dataDir+"/shards/0/log.wrong"))
	l.absent.start()
	l.mustBeBack()
	if got := l.labels()["0"]; got != "lost=lost " {
		t.Errorf("the event has the labels %q", got)
	}
}

func TestARetiredReplicaWithoutALogFolderKeepsItsLastWrites(t *testing.T) {
	t.Parallel()
	l := loseLastWrites(t, 3, 2)
	l.shrink()
	l.saveNewestMap()
	l.absent.remove(t, dataDir+"/shards/1/log")
	l.absent.start()
	l.mustBeBack()
}
