package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/testing/must"
)

// failReads makes shard 0's files of one kind, or the write-ahead log's, give an error, and returns the undoing of that.
func (m *machine) failReads(t *testing.T, suffix string, with error) (mend func()) {
	t.Helper()
	var paths []string
	for _, path := range append(m.disk.Files(dataDir+"/shards/0"), m.disk.Files(dataDir+"/wal")...) {
		if strings.HasSuffix(path, suffix) {
			must.Succeed(t, m.disk.FailReads(path, with))
			paths = append(paths, path)
		}
	}
	if paths == nil {
		t.Fatal("there is no such file")
	}
	return func() {
		for _, path := range paths {
			_ = m.disk.FailReads(path, nil) // it may have gone since
		}
	}
}

// failFirstLogFile takes the first that has an entry. It spares the active file, which is the one that a start reads.
func (m *machine) failFirstLogFile(t *testing.T, with error) (mend func()) {
	t.Helper()
	m.kill()
	log := must.Get(m.w.openLog(m.disk, dataDir+"/shards/0/log"))
	must.Get(log.Roll())
	must.Succeed(t, log.Close())
	m.w.awaitHealth("after a restart")
	paths := m.disk.Files(dataDir + "/shards/0/log")
	hasFirstEntry := func(path string) bool {
		disk := m.disk.Clone()
		log := must.Get(m.w.openLog(disk, dataDir+"/shards/0/log"))
		must.Succeed(t, disk.FailReads(path, with))
		return log.Scan(log.First(), log.First(), func(shardlog.Entry) error { return nil }) != nil
	}
	return m.failReads(t, paths[slices.IndexFunc(paths, hasFirstEntry)], with)
}

func TestUnreadableFilesAreMadeAgain(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".run", "manifest", ".log", "MANIFEST", "opening", "owner"} {
		w := calmWorld(t, 3, 1)
		m := w.withHistory(t)[0]
		m.failReads(t, suffix, syscall.EIO)
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		kill(m)()
		w.mustRebuildLogs(t, m)
	}
}

func TestAFolderThatCannotBeListedIsMadeAgain(t *testing.T) {
	t.Parallel()
	for folder, aside := range map[string]string{"views": "0/views.unreadable-1", "log": "kept/0.1"} {
		x := newErasure(calmWorld(t, 3, 1))
		m := x.withHistory(t)[0]
		must.Succeed(t, m.disk.FailReads(dataDir+"/shards/0/"+folder, syscall.EIO))
		kill(m)()
		x.mustRebuildLogs(t, m)
		x.erase()
		x.Run(30 * time.Second)
		swept := map[string]int{"views": 0, "log": 1}[folder] // a kept log is the node's, and no longer the replica's
		if s := m.node.Replica(0).Erasures(); s.Logged != 1 || s.Swept != swept || new(m.node.Status()).ErasuresOffDisk() != 0 || !m.whole() {
			t.Errorf("beside its former %s, the replica has come to %+v", folder, s)
		}
		must.Succeed(t, m.disk.FailReads(dataDir+"/shards/"+aside, nil))
		x.awaitOffDisk()
		x.expectGone("once the folder can be listed")
	}
}

func TestAnUnreadableOldLogFileFlagsNothingWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		first := w.rng.IntN(3)
		damaged, away := holders[first], holders[(first+1)%3]
		letMend := w.network.hinderKind(hindrance{kind: copyingMessage})
		damaged.failFirstLogFile(t, syscall.EIO)
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		bringBack := pick(w, kill, cutPower)(away)
		w.Run(time.Second)
		if damaged.readLog() == nil {
			t.Fatal("the log can be read")
		}
		w.Run(4 * time.Second)
		bringBack()
		letMend()
		w.mustRebuildLogs(t, damaged)
	})
}

func TestAPassingReadErrorCostsAReplicaNeitherItsProofNorItsLog(t *testing.T) {
	w := calmWorld(t, 3, 1)
	holders := w.withHistory(t)
	w.gentle = false
	holders[1].kill()
	mend := holders[0].failReads(t, ".log", syscall.EMFILE)
	if holders[0].readLog() == nil {
		t.Fatal("the log can be read")
	}
	w.Run(time.Second)
	mend()
	w.Run(3 * time.Second)
	w.traffic.mustRecord(t, w.callers[0])
}

func TestReadErrorsOnAllDisksAtOnceLoseNoLog(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		w.gentle = false
		var mends []func()
		for _, m := range holders {
			mends = append(mends, m.failReads(t, ".log", syscall.EIO))
			kill(m)()
			w.Run(w.upTo(100 * time.Millisecond))
		}
		w.Run(3 * time.Second)
		for _, mend := range mends {
			mend()
		}
		w.mustRebuildLogs(t, holders...)
	})
}

func TestAnUnreadableLogDoesNotHoldUpAResume(t *testing.T) {
	w := calmWorld(t, 3, 1)
	holders := w.withHistory(t)
	w.gentle = false
	for _, m := range holders {
		m.cutPower()
	}
	holders[0].failReads(t, ".log", syscall.EIO)
	w.mustRebuildLogs(t, holders...)
}

// The replica gives no values from then on. Its notices and syncs still let the other one answer.
func TestAnUnreadableRunFlagsNothingWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		holders := w.withHistory(t)
		first := w.rng.IntN(3)
		damaged, away := holders[first], holders[(first+1)%3]
		bringBack := kill(away)
		damaged.failReads(t, ".run", syscall.EIO)
		damaged.host.Hold(host.Batch)
		damaged.host.Hold(host.Stream) // so that a recount would last
		for range 4 {
			w.traffic.readAllSoon()
			w.traffic.sendTraffic(w.Now() + time.Second)
			w.Run(time.Second)
		}
		for range 20 { // a caller that only reads has no syncs to tell it that the replica is there
			w.traffic.read(w.callers[0], w.ledger.groups[0], [keyFields]int{}, nil)
			w.Run(100 * time.Millisecond)
		}
		w.traffic.mustRecord(t, w.callers[0])
		if status := damaged.status(); !strings.Contains(status.WaitingFor, "damaged run") {
			t.Errorf("the replica says %+v", status)
		}
		damaged.host.Release(host.Batch)
		damaged.host.Release(host.Stream)
		bringBack()
	})
}

// What waits for the entry fills the counters' memory, and a returning peer needs this replica to apply its log further.
func TestARetryThatMeetsOldDamageDoesNotStopTheLog(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 256 << 10})
	holders := w.withHistory(t)
	damaged, away := holders[1], holders[2]
	damaged.damageLogAt(t, w.hash(0, 0, 0).Append(nil))
	away.cutPower()
	w.retryAll()
	w.traffic.sendTraffic(w.Now() + 20*time.Second)
	if w.Run(20 * time.Second); damaged.node.Ready() {
		t.Error("no retry met the damage")
	}
	w.traffic.mustRecord(t, w.callers[0])
	w.mustRebuildLogs(t, damaged)
}

func TestANodeWithAnUnreadableWriteAheadLogRebuildsFromTheOthers(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		m := w.withHistory(t)[0]
		w.traffic.sendTraffic(w.Now() + 3*time.Second)
		w.Run(time.Second)
		bringBack := pick(w, kill, cutPower)(m)
		m.failReads(t, ".wal", syscall.EIO)
		bringBack()
		w.mustAwait("the node to be ready", m.node.Ready)
	})
}

func TestARunningNodeGivesUpAWriteAheadLogThatItCannotOpenAgain(t *testing.T) {
	w := calmWorld(t, 3, 1)
	m := w.withHistory(t)[0]
	m.failReads(t, ".wal", syscall.EIO)
	mend := failSyncs(m)
	w.traffic.mustRecord(t, w.callers[0])
	w.mustAwait("the log to fail", func() bool { return m.node.Status().WALError != "" })
	mend()
	w.mustAwait("the node to be ready", m.node.Ready)
}

// The event is only in two write-ahead logs, and one node's word that it has its own open isn't enough for the other.
func TestRuleAPassingReadErrorLosesNoWriteAheadLog(t *testing.T) {
	for unreadable := 1; unreadable <= 2; unreadable++ {
		s := newStageOfThree(t)
		s.leader.kill()
		s.network.hinderKind(hindrance{kind: raftMessage})
		s.storeOn(t, s.followers...)
		var mends []func()
		for i, m := range s.followers {
			if m.cutPower(); i < unreadable {
				mends = append(mends, m.failReads(t, ".wal", syscall.EIO))
			}
			m.start()
		}
		s.network.hindered = nil
		if unreadable == 2 {
			s.leader.start()
		}
		s.Run(5 * time.Second)
		for _, mend := range mends {
			mend()
		}
		s.leader.start()
		s.awaitHealth("once the disks read again")
		s.readFrom(200*time.Millisecond, s.machines...)
	}
}

// Its folder still says that it holds the seat, and would make up a majority with the third holder.
func TestAFormerHolderIsNoReasonToGiveUpAnUnreadableLog(t *testing.T) {
	for _, suffix := range []string{".wal", ".log"} {
		s := newStage(t, 3)
		s.network.hindered = nil
		former, holders := s.followers[0], []*machine{s.followers[1], s.spare}
		former.cutPower()
		s.moveToSpare(former)
		s.awaitServing(t, s.spare)
		s.Run(3 * time.Second)
		s.leader.kill()
		s.network.hinderKind(hindrance{kind: raftMessage})
		s.storeOn(t, holders...)
		var mends []func()
		for _, m := range holders {
			m.cutPower()
			mends = append(mends, m.failReads(t, suffix, syscall.EIO))
		}
		s.network.hindered = nil
		for _, m := range s.machines {
			m.start()
		}
		s.Run(5 * time.Second)
		for _, mend := range mends {
			mend()
		}
		s.awaitHealth("once the disks read again")
		s.readFrom(200*time.Millisecond, s.leader, s.spare)
	}
}
