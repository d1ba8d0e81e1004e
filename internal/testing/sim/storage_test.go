package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
)

func TestAnAttackIsCountedWhileTheStreamIsHeldBack(t *testing.T) {
	const perSecond, seconds = 60, 5
	w := calmWorld(t, 3, 2)
	for _, m := range w.machines {
		m.host.Hold(host.Stream)
		m.host.Hold(host.Batch)
	}
	answered := int64(0)
	for n := int64(1); n <= perSecond*seconds; n++ {
		var b event.Builder
		b.SetIdentifier(0, w.hash("stolen card"))
		b.SetIdentifier(memberField, w.hash(n))
		b.SetInteger(amountField, 1)
		b.SetLabel(outcomeField, "declined")
		head := event.Head{ID: fmt.Sprint("attack-", n), Time: w.Wall(), Version: w.layout.Features.Version}
		call := &coordinator.Call{Map: w.layout, Event: b.Append(nil, w.hasher, head), Write: true, Timeout: time.Second}
		call.Done = func() {
			answered++
			for kind, v := range call.Values.All()[:largest] { // two short windows and two long ones
				if v.Status != answer.OK || v.Value != n {
					t.Errorf("attempt %d read %+v on feature %d", n, v, kind)
				}
			}
		}
		pick(w, w.callers...).coordinator.Submit(call)
		w.Run(time.Second / perSecond)
	}
	for _, m := range w.machines {
		lag := m.node.Replica(0).Status().Counts.StreamLag + m.node.Replica(1).Status().Counts.StreamLag
		if lag < (seconds-1)*time.Second || answered != perSecond*seconds {
			t.Errorf("n%d's stream is %v behind after %d answers", m.id, lag, answered)
		}
		m.host.Release(host.Stream)
		m.host.Release(host.Batch)
	}
}

// rowsKept counts the rows in a node's log of shard 0.
func rowsKept(t *testing.T, m *machine) (rows int) {
	t.Helper()
	if err := withView(m.node.Replica(0), func(v inspect.View) error {
		return v.Rows(func(*event.Row) error { rows++; return nil })
	}); err != nil {
		t.Fatal(err)
	}
	return rows
}

// age leaps past all that any feature needs, and leaves time for a recompute and for the logs to be trimmed.
func (w *world) age(t *testing.T) {
	t.Helper()
	for range 3 {
		w.saboteur.leap(26 * time.Hour)
		w.Run(time.Second)
		w.traffic.mustRecord(t, w.callers[0])
		w.Run(time.Second)
	}
	w.Run(90 * time.Second)
}

func TestANodeThatWasAwayPastExpiryCatchesUp(t *testing.T) {
	t.Parallel()
	for _, away := range []fault{kill, cutPower, isolate} {
		w := busyWorld(t, 3, 1)
		w.Run(time.Second)
		before := rowsKept(t, w.machines[0])
		bringBack := away(w.machines[2])
		w.age(t)
		w.age(t)
		w.machines[0].kill() // a new process has none of the old entries in memory
		w.machines[1].kill()
		w.machines[0].start()
		w.machines[1].start()
		w.Run(2 * time.Second)
		bringBack()
		w.awaitHealth("after expiry")
		if after := rowsKept(t, w.machines[2]); after >= before {
			t.Errorf("the log had %d rows, and has %d after they expired", before, after)
		}
	}
}

func TestAClockAYearAheadDeletesNothing(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(3 * time.Second)
	before := rowsKept(t, w.machines[0])
	for _, m := range w.machines {
		m.host.SetClockOffset(year)
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(70 * time.Second)
		m.host.SetClockOffset(0)
		w.awaitHealth("after a wrong clock")
	}
	for _, m := range w.machines {
		if after := rowsKept(t, m); after <= before {
			t.Errorf("n%d's log had %d rows, and has %d", m.id, before, after)
		}
	}
}

func TestFullDisksRefuseImportsAndSayWhy(t *testing.T) {
	h := newHistory(t, feature.Hour)
	for _, m := range h.machines {
		m.disk.SetFull(true)
	}
	h.Run(2 * time.Second)
	var refusal error
	h.machines[0].node.StartImport(nil, func(err error) { refusal = err })
	if shown := h.machines[0].node.Status().WALError; refusal == nil || shown != refusal.Error() {
		t.Errorf("an import gave %v, and the status shows %q", refusal, shown)
	}
	for _, m := range h.machines {
		m.disk.SetFull(false)
	}
	h.Run(2 * time.Second)
	h.awaitHealth("after space returned")
	h.spend(1)
}

func TestAStuckShardDoesNotPinTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 5, 2)
	stuck, working := w.layout.Shards[0].Seats, w.layout.Shards[1].Seats
	survivor := w.machines[stuck[slices.IndexFunc(stuck, func(id cluster.NodeID) bool { return slices.Contains(working, id) })]-1]
	undo := w.network.hinderKind(hindrance{kind: raftMessage})
	for range 40 {
		w.ledger.addGroup()
		w.traffic.write(w.callers[0])
		w.Run(time.Millisecond)
	}
	for _, id := range stuck {
		if id != survivor.id {
			w.machines[id-1].kill()
		}
	}
	undo()
	w.traffic.sendTraffic(w.Now() + 60*time.Second)
	var largest, freed int64
	for range 60 {
		w.Run(time.Second)
		size := survivor.node.Status().WALBytes
		largest, freed = max(largest, size), max(freed, largest-size)
	}
	if pending := survivor.node.Replica(0).Status().PendingRows; pending == 0 || freed < largest/2 {
		t.Errorf("with %d rows stuck, the log reached %d bytes, and shrank by at most %d", pending, largest, freed)
	}
	survivor.cutPower()
}

func TestDamageThatAReadFindsTakesOutOnlyItsReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1})
		m := w.machines[0]
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(3 * time.Second)
		if err := w.examiner.audit(); err != nil { // it also writes every key to a run
			t.Fatal(err)
		}
		m.kill()
		for _, path := range m.disk.Files(dataDir) {
			if strings.HasSuffix(path, ".run") && m.disk.FlipByte(path, 64) == nil {
				m.flipped = true
			}
		}
		m.start()
		if !m.flipped {
			t.Fatal("there was no run to damage")
		}
		w.Run(200 * time.Millisecond)
		w.traffic.sendTraffic(w.Now() + time.Second)
	}
}

func TestAnImportIsCountedByEveryMajorityOnceItEnds(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 2)
	undo := w.network.hinderKind(hindrance{kind: raftMessage, delay: 50 * time.Millisecond})
	for range 50 {
		w.traffic.importEvents(pick(w, w.machines...))
		w.Run(500 * time.Millisecond)
	}
	undo()
}
