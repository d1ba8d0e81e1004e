package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/testing/must"
)

// recountDamagedLog restarts a node without its views.
func (m *machine) recountDamagedLog(t *testing.T) {
	t.Helper()
	m.damageLog(t)
	m.kill()
	must.Succeed(t, m.disk.RemoveAll(dataDir+"/shards/0/views"))
	m.start()
}

func TestDamageThatAReplayMeetsIsMendedFromTheOnlyPeer(t *testing.T) {
	t.Parallel()
	for _, peerIsLate := range []bool{false, true} {
		w, _ := packedWorld(t)
		m, peer := w.machines[0], w.machines[1]
		w.gentle = false
		bringBack := kill(w.machines[2])
		if w.Run(3 * time.Second); peerIsLate {
			peer.kill()
		}
		m.recountDamagedLog(t)
		if peerIsLate {
			w.Run(time.Minute)
			peer.start()
		}
		if w.Run(10 * time.Second); !m.foundDamage || len(m.disk.Files(dataDir+"/shards/kept")) > 0 {
			t.Errorf("the peer is late: %v; the log was given up, or no damage was met", peerIsLate)
		}
		if !peerIsLate {
			w.traffic.mustRecord(t, w.callers[0])
		}
		bringBack()
		w.awaitHealth("after the mend")
		must.Succeed(t, m.readLog())
	}
}

func TestAReplayDoesNotWaitForPeersThatCannotMendItsLog(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	w.gentle = false
	mend := w.network.hinderKind(hindrance{to: m, kind: copyingMessage})
	m.recountDamagedLog(t)
	w.mustAwait("giving up the log", func() bool { return len(m.disk.Files(dataDir+"/shards/kept")) > 0 })
	mend()
}

func TestAReplayKeepsItsLogWhileOnlyOtherShardsNodesAreUp(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	w.gentle = false
	defer kill(w.machines[1])()
	defer kill(w.machines[2])()
	m.recountDamagedLog(t)
	const stranger = 9
	for range 20 {
		w.Run(time.Second)
		m.node.Replica(0).Receive(stranger, delivery.Offer{Origin: stranger})
	}
	if !m.foundDamage || len(m.disk.Files(dataDir+"/shards/kept")) > 0 {
		t.Error("the log was given up, or no damage was met")
	}
}

func TestAReplayWaitsForTheLastPeerUntilAnOperatorGivesThatUp(t *testing.T) {
	t.Parallel()
	for _, accepts := range []bool{false, true} {
		w, _ := packedWorld(t)
		m := w.machines[0]
		w.gentle = false
		bringBack, mend := kill(w.machines[2]), w.network.hinderKind(hindrance{to: m, kind: copyingMessage})
		m.recountDamagedLog(t)
		if w.Run(10 * time.Second); accepts {
			_ = m.node.Replica(0).AcceptRisk() // which a replica that doesn't run can't grant yet
		}
		w.Run(10 * time.Second)
		if gaveUp := len(m.disk.Files(dataDir+"/shards/kept")) > 0; gaveUp != accepts {
			t.Errorf("the risk was accepted: %v; the log was given up: %v", accepts, gaveUp)
		}
		mend()
		bringBack()
	}
}

// A file is mended only once all its entries are committed, and a replica that is still replaying learns of no commits.
func TestAReplayGivesUpADamagedFileThatEndsInAnUncommittedEntry(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, LogFile: 1 << 20})
	w.gentle = false
	m := w.machines[0]
	m.kill()
	w.traffic.sendTraffic(w.Now() + time.Second)
	w.Run(5 * time.Second)

	const dir = dataDir + "/shards/0/log"
	log, peers := must.Get(w.openLog(m.disk, dir)), must.Get(w.openLog(w.machines[1].disk.Clone(), dir))
	var entries []shardlog.Entry
	must.Succeed(t, peers.Scan(log.Last()+1, peers.Last(), func(e shardlog.Entry) error {
		e.Data = bytes.Clone(e.Data)
		entries = append(entries, e)
		return nil
	}))
	state := log.State()
	state.Term, state.Commit = peers.State().Term, peers.Last()-1
	must.Succeed(t, log.Append(entries, state))
	must.Get(log.Roll())
	must.Succeed(t, errors.Join(log.Close(), peers.Close()))

	m.recountDamagedLog(t)
	if w.awaitHealth("after the damage"); !m.foundDamage {
		t.Error("no damage was met")
	}
}
