package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
)

func nearlyFillDisk(m *machine) func() {
	m.disk.SetFree(space.Reserve - 1)
	return func() { m.disk.SetFree(simfs.Plenty) }
}

// eachRefusal has the faults with which a replica serves and follows the log, but takes no writes.
func eachRefusal(t *testing.T, test func(*testing.T, func(*machine) (mend func()))) {
	t.Helper()
	for name, fault := range map[string]func(*machine) func(){
		"wrong clock": skewClock,
		"nearly full": nearlyFillDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fault)
		})
	}
}

func TestADamagedReplicaStaysBesideAPeerThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	eachRefusal(t, func(t *testing.T, fault func(*machine) func()) {
		w := calmWorld(t, 3, 1)
		holders := w.withHistory(t)
		damaged := holders[1]
		damaged.damageLog(t)
		mend := fault(holders[2])
		w.Run(3 * time.Second)
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		damaged.findDamage(t)
		if w.RunUntil(func() bool { return !damaged.serves() }, 5*time.Second) {
			t.Error("it left the shard with one replica that stores")
		}
		mend()
		w.mustRebuildLogs(t, damaged)
	})
}

func TestAReplicaThatIsFarBehindStoresBesideAPeerThatTakesNoWrites(t *testing.T) {
	eachRefusal(t, func(t *testing.T, fault func(*machine) func()) {
		s := newStage(t, 3)
		defer s.network.hinderKind(hindrance{to: s.followers[0], kind: raftMessage})()
		s.storeOn(t, s.leader, s.followers[1])
		s.Run(time.Second)
		defer fault(s.followers[1])()
		s.Run(3 * time.Second)
		caller := newCaller(s.world)
		caller.beside = 0 // or it might share the wrong clock
		if r := s.traffic.record(caller); r.Outcome != answer.Stored {
			t.Errorf("an event is %s, with %+v", r.Outcome, r.featureValues()[0])
		}
	})
}

func TestTwoDamagedReplicasDoNotWaitForAPeerThatTakesNoWrites(t *testing.T) {
	eachRefusal(t, func(t *testing.T, fault func(*machine) func()) {
		w := calmWorld(t, 3, 1)
		holders := w.withHistory(t)
		w.gentle = false
		defer fault(holders[2])()
		w.Run(3 * time.Second)
		for _, m := range holders[:2] {
			m.failReads(t, ".run", syscall.EIO)
		}
		for range 10 {
			w.traffic.readAllSoon()
			w.Run(time.Second)
		}
		caller := newCaller(w)
		caller.beside = 0
		w.traffic.mustRecord(t, caller)
	})
}

func TestDamagedLogsLeaveANodeReadyBesideAPeerThatTakesNoWrites(t *testing.T) {
	eachRefusal(t, func(t *testing.T, fault func(*machine) func()) {
		w := calmWorld(t, 3, 1)
		holders := w.withOldDamage(t, 2)
		mend := fault(holders[2])
		w.Run(3 * time.Second)
		for _, m := range holders[:2] {
			m.findDamage(t)
		}
		if w.Run(2 * time.Second); !holders[0].node.Ready() || !holders[1].node.Ready() {
			t.Error("a balancer has no node left")
		}
		mend()
		w.Run(3 * time.Second) // they look healthy until they have heard of that
		w.mustRebuildLogs(t, holders[:2]...)
	})
}

func TestARecomputeEndsWithDamageThatCannotBeRepairedYet(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, RecomputeEvery: time.Hour})
	holders := w.withHistory(t)
	damaged := holders[1]
	defer kill(holders[2])()
	w.Run(2 * time.Second)
	w.traffic.mustRecord(t, w.callers[0])
	w.Run(time.Second)
	damaged.failReads(t, ".log", syscall.EIO)
	w.network.hinderKind(hindrance{kind: copyingMessage}) // or the recompute would go on after a mend
	for range 2 {                                         // the first meets the damage, and the second comes after it
		var ended []error
		damaged.node.Replica(0).Recompute(func(err error) { ended = append(ended, err) })
		if w.Run(3 * time.Second); len(ended) != 1 || ended[0] == nil {
			t.Errorf("the recompute gave %v", ended)
		}
	}
	if status := damaged.status(); !strings.Contains(status.WaitingFor, "damaged log") {
		t.Errorf("the replica says %+v", status)
	}
}
