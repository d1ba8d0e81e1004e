package sim

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// withHistory gives shard 0 a log that routine work has finished with, and returns its leader and then its followers.
func (w *world) withHistory(t *testing.T) (holders []*machine) {
	t.Helper()
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(4 * time.Second)
	if err := w.examiner.audit(); err != nil {
		t.Fatal(err)
	}
	for _, m := range w.machines {
		m.disk.SetFree(space.Reserve * 3 / 2) // packing would mend a file that was damaged after it had been read
		kill(m)()                             // a new process has no old entry in memory
	}
	w.awaitHealth("after a restart")
	for _, id := range w.layout.Shards[0].Seats {
		holders = append(holders, w.machines[id-1])
		if last := len(holders) - 1; holders[last].node.Replica(0).Leader() == id {
			holders[0], holders[last] = holders[last], holders[0]
		}
	}
	return holders
}

func (m *machine) readLog() error {
	return withView(m.node.Replica(0), func(v inspect.View) error { return v.Rows(func(*event.Row) error { return nil }) })
}

// damageLog flips a byte in the first entry of shard 0's log, where it lies unnoticed.
func (m *machine) damageLog(t *testing.T) {
	t.Helper()
	trial := m.disk.Clone() // since an entry's text can't be searched for
	log := must.Get(m.w.openLog(trial, dataDir+"/shards/0/log"))
	for _, path := range trial.Files(dataDir + "/shards/0/log") {
		for at := int64(frame.HeaderSize); filepath.Ext(path) != ".joined" && trial.FlipByte(path, at) == nil; at += 16 {
			if log.Scan(log.First(), log.First(), func(shardlog.Entry) error { return nil }) != nil {
				must.Succeed(t, m.disk.FlipByte(path, at))
				return
			}
		}
	}
	t.Fatal("there is no entry to damage")
}

// damageLogAt flips the first of some bytes, where they first stand.
func (m *machine) damageLogAt(t *testing.T, content []byte) {
	t.Helper()
	for _, path := range m.disk.Files(dataDir + "/shards/0/log") {
		if strings.HasSuffix(path, vfs.TempSuffix) { // a segment under way isn't part of the log
			continue
		}
		file, err := m.disk.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := vfs.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if at := bytes.Index(data, content); at >= 0 && m.disk.FlipByte(path, int64(at)) == nil {
			return
		}
	}
	t.Fatal("there is no entry to damage")
}

func (m *machine) findDamage(t *testing.T) {
	t.Helper()
	if err := m.readLog(); !errors.Is(err, vfs.ErrDamaged) {
		t.Fatalf("reading n%d's damaged log gave %v", m.id, err)
	}
}

func (w *world) mustRebuildLogs(t *testing.T, machines ...*machine) {
	t.Helper()
	w.awaitHealth("after damage")
	for _, m := range machines {
		if err := m.readLog(); err != nil {
			t.Errorf("n%d's log is still unreadable: %v", m.id, err)
		}
	}
}

func TestOldDamageFoundWhileAnotherNodeIsDownFlagsNothing(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		first := w.rng.IntN(3)
		damaged, away := holders[first], holders[(first+1)%3]
		damaged.damageLog(t)
		w.traffic.sendTraffic(w.Now() + 12*time.Second)
		bringBack := pick(w, kill, cutPower, pause, isolate)(away)
		w.Run(w.upTo(time.Second))
		damaged.findDamage(t)
		w.Run(2 * time.Second)
		if damaged.node.Ready() {
			t.Error("a node that is waiting to rebuild a log says that another may be taken down")
		}
		w.Run(5 * time.Second)
		bringBack()
		w.mustRebuildLogs(t, damaged)
	})
}

func (tr *traffic) retry(g *group, a *attempt) *request {
	r := &request{group: g, keys: a.keys, attempt: a}
	r.Write, r.Strict = true, g.strict
	b, head := tr.describe(r, tr.Wall())
	return tr.call(tr.callers[0], r, b, head)
}

func (w *world) retryAll() {
	for _, g := range w.ledger.groups {
		for _, a := range g.attempts {
			w.traffic.retry(g, a)
		}
	}
}

// The damaged replica can't judge the retries, or recompute them. Its notices and syncs still let the other one answer.
func TestRetriesThatMeetOldDamageWhileAnotherNodeIsDownFlagNothing(t *testing.T) {
	for first := range 3 {
		w := calmWorld(t, 4, 1)
		holders := w.withHistory(t)
		damaged, away := holders[first], holders[(first+1)%3]
		damaged.damageLogAt(t, w.hash(0, 0, 0).Append(nil)) // a card of the first group
		bringBack := kill(away)
		w.retryAll()
		w.traffic.sendTraffic(w.Now() + 4*time.Second)
		if w.Run(4 * time.Second); damaged.node.Ready() {
			t.Error("no retry met the damage")
		}
		bringBack()
		w.mustRebuildLogs(t, damaged)
	}
}

func TestASeatIsRebuiltThoughTheLeaderCantReadItsLog(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		holders[0].damageLog(t)
		w.traffic.sendTraffic(w.Now() + 4*time.Second)
		holders[1].cutPower()
		holders[1].wipe()
		w.mustRebuildLogs(t, holders[0])
	})
}

func TestTwoDamagedLogsAreRebuiltInTurn(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		w.traffic.sendTraffic(w.Now() + 4*time.Second)
		for _, m := range holders[:2] {
			m.damageLog(t)
			m.findDamage(t)
		}
		w.mustRebuildLogs(t, holders...)
	})
}

// A node is unready from finding damage until it has rebuilt the log, so whoever heeds that never makes a second fault.
func TestANodeThatRebuildsALogIsReadyOnlyOnceAnotherMayFail(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		first := w.rng.IntN(3)
		damaged, next := holders[first], holders[(first+1)%3]
		damaged.damageLog(t)
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		damaged.findDamage(t)
		if !w.RunUntil(func() bool { return !damaged.node.Ready() }, time.Millisecond) {
			t.Fatal("a node that has found damage is still ready")
		}
		if !w.RunUntil(damaged.node.Ready, time.Second) {
			t.Fatal("a small log wasn't rebuilt within a second")
		}
		undo := pick(w, fillDisk, failSyncs, hangDisk, kill, cutPower, isolate)(next)
		w.Run(7 * time.Second)
		undo()
		w.mustRebuildLogs(t, damaged)
	})
}

func TestNoSecondFaultIsCalledTheOnlyOneWhileALogIsRebuilt(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		damaged := pick(w, w.withHistory(t)...)
		damaged.damageLog(t)
		damaged.flipped, damaged.spoiled = true, true
		w.traffic.sendTraffic(w.Now() + 3*time.Second)
		damaged.findDamage(t)
		if !w.RunUntil(func() bool { return !damaged.serves() }, time.Second) {
			t.Fatal("the damaged replica never left")
		}
		w.saboteur.strikeGently()
	})
}

// A replica whose disk hangs goes on serving, so that alone does not show that the damaged one can be spared.
func TestOldDamageFoundWhileAnotherDiskStoresNothingFlagsNothing(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		first := w.rng.IntN(3)
		damaged, stuck := holders[first], holders[(first+1)%3]
		damaged.damageLog(t)
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		mend := pick(w, hangDisk, hangDisk, fillDisk, failSyncs)(stuck)
		w.traffic.mustRecord(t, w.reader) // a disk that is given nothing to store shows no fault
		w.Run(50*time.Millisecond + w.upTo(2*time.Second))
		damaged.findDamage(t)
		w.Run(7 * time.Second)
		mend()
		w.mustRebuildLogs(t, damaged)
	})
}

func TestADamagedLogIsRebuiltThoughNothingMoreIsWritten(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		damaged := pick(w, w.withHistory(t)...)
		damaged.damageLog(t)
		w.traffic.mustRecord(t, w.reader)
		w.Run(w.upTo(100 * time.Millisecond))
		damaged.findDamage(t)
		w.Run(2 * time.Second)
		if err := damaged.readLog(); err != nil {
			t.Errorf("the log is still unreadable: %v", err)
		}
	})
}

// withOldDamage flips a byte in another early entry of each of the first holders' logs. Those entries are in different pieces.
func (w *world) withOldDamage(t *testing.T, damaged int) (holders []*machine) {
	t.Helper()
	for i := range damaged {
		b := new(event.Builder)
		b.SetIdentifier(0, w.hash("damaged", i))
		w.traffic.exchange(b, event.Head{ID: fmt.Sprint("damaged ", i), Time: w.Wall(), Version: 1})
		w.Run(time.Second)
	}
	holders = w.withHistory(t)
	w.rng.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	for i, m := range holders[:damaged] {
		m.damageLogAt(t, w.hash("damaged", i).Append(nil))
	}
	return holders
}

func TestTwoDamagedLogsServeForAsLongAsTheThirdNodeIsDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1})
		holders := w.withOldDamage(t, 2)
		bringBack := kill(holders[2])
		w.Run(2 * time.Second)
		w.traffic.sendTraffic(w.Now() + 9*time.Second)
		for _, m := range holders[:2] {
			m.findDamage(t)
		}
		w.Run(2 * time.Second) // each hears of the other's
		leader := holders[0].node.Replica(0).Leader()
		if w.RunUntil(func() bool { return holders[0].node.Replica(0).Leader() != leader }, 7*time.Second) {
			t.Error("the lead was passed to a replica that is no better off")
		}
		if !holders[0].node.Ready() || !holders[1].node.Ready() {
			t.Error("callers are sent away from the only nodes that serve")
		}
		bringBack()
		w.mustRebuildLogs(t, holders...)
	}
}

func TestLogsThatAreAllDamagedInDifferentEntriesAreRebuiltFromEachOther(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withOldDamage(t, 3)
		w.network.hinderKind(hindrance{kind: copyingMessage}) // as if they had too much damage to mend
		for _, m := range holders[:1+w.rng.IntN(3)] {         // the others find theirs as they send their logs
			m.findDamage(t)
		}
		w.mustRebuildLogs(t, holders...)
	})
}

func TestLogsThatAreAllDamagedInDifferentEntriesAreMendedFromEachOther(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withOldDamage(t, 3)
		for _, m := range holders {
			m.findDamage(t)
		}
		w.mustRebuildLogs(t, holders...)
	})
}

func TestAPassingFaultDoesNotCostADamagedLogThatCannotBeSpared(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withOldDamage(t, 1)
		w.gentle = false
		holders[1].cutPower()
		holders[1].wipe()
		holders[0].findDamage(t)
		mend := failSyncs(holders[0])
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(2 * time.Second)
		mend()
		w.mustRebuildLogs(t, holders[0])
	})
}

func TestTheOnlyCopyOfAnEntryIsKeptBesideTwoDamagedOnes(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	holders := w.withOldDamage(t, 2)
	// The first two have different damage. The third gets that of the second, so the first has that entry alone.
	holders[2].damageLogAt(t, w.hash("damaged", 1).Append(nil))
	for _, m := range holders {
		if !m.foundDamage { // as it does when a peer asks it for that entry
			m.findDamage(t)
		}
		w.Run(10 * time.Second)
		w.mustRebuildLogs(t, m)
	}
}

func TestADamagedFileIsMendedInPlace(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(m *machine, path string) error{
		"a block":      func(m *machine, path string) error { return m.disk.FlipByte(path, frame.HeaderSize) },
		"its index":    func(m *machine, path string) error { return m.disk.FlipByte(path, int64(len(readAll(m.disk, path))-1)) },
		"a bad sector": func(m *machine, path string) error { return m.disk.FailReads(path, syscall.EIO) },
	} {
		w, _ := packedWorld(t)
		m := w.machines[0]
		before := m.disk.Files(dataDir + "/shards/0/log")
		must.Succeed(t, spoil(m, before[0]))
		m.findDamage(t)
		w.Run(5 * time.Second)
		w.mustRebuildLogs(t, m)
		if after := m.disk.Files(dataDir + "/shards/0/log"); slices.Contains(after, before[0]) || !slices.Contains(after, before[1]) || m.hasCopied() {
			t.Errorf("after damage in %s of %s, the log has %v", name, before[0], after)
		}
	}
}
