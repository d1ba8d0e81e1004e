package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
)

func TestAReplicaKeepsItsSeatOnlyIfTheWitnessProvesItsDisk(t *testing.T) {
	s := newTestShard(t)
	_, n, _ := s.byRole()
	id, incarnation := n.View().ID(), n.incarnation()
	n.kill()
	if n.start(); n.View().Serving() {
		t.Error("it serves before a peer has confirmed its seat")
	}
	if !s.RunUntil(n.View().Serving, BeatEvery) || n.View().ID() != id || n.incarnation() != incarnation {
		t.Errorf("after a restart it is %x in incarnation %d", n.View().ID(), n.incarnation())
	}
	if n.reboot(); n.View().Serving() {
		t.Error("it serves straight after a reboot")
	}
	s.awaitServing(n)
	if now := n.View().ID(); now == id || !sameDisk(now, id) || n.incarnation() <= incarnation {
		t.Errorf("after a reboot %x became %x, in incarnation %d", id, now, n.incarnation())
	}
}

func TestANewHolderWaitsForTheOthersUnloggedWrites(t *testing.T) {
	s := newTestShard(t)
	leader, n, _ := s.byRole()
	leader.unloggedSince = s.Now()
	n.wipe()
	if s.Run(10 * time.Second); n.phase() != Draining {
		t.Fatalf("it is %s while a write is unlogged", n.phase())
	}
	leader.logWrites()
	s.awaitServing(s.nodes...)
}

func TestTheOthersElectALeaderAndTheOneCutOffStops(t *testing.T) {
	s := newTestShard(t)
	leader, a, b := s.byRole()
	leader.cutOff = true
	s.Run(5 * time.Second)
	if !a.core.Raft.Leading() && !b.core.Raft.Leading() || a.phase() != Serving || b.phase() != Serving {
		t.Errorf("the majority follows %x, and is %s and %s", a.core.Raft.Leader(), a.phase(), b.phase())
	}
	if v := leader.View(); v.InMajority(s.Now()) || v.Led(s.Now()) || v.AgreedTime() != 0 {
		t.Errorf("the former leader is %s", leader.phase())
	}
	leader.cutOff = false
	s.awaitServing(s.nodes...)
}

func TestAWrongClockIsNeverAgreed(t *testing.T) {
	s := newTestShard(t)
	right, wrong, _ := s.byRole()
	wrong.host.SetClockOffset(time.Minute)
	if s.RunUntil(func() bool { return wrong.View().AgreedTime() != 0 }, 10*time.Second) || wrong.phase() != Minority {
		t.Errorf("it is %s, and agrees on %d", wrong.phase(), wrong.View().AgreedTime())
	}
	if agreed := right.View().AgreedTime(); agreed != s.Wall() {
		t.Errorf("the majority agrees on %d at %d", agreed, s.Wall())
	}
	wrong.host.SetClockOffset(0)
	s.awaitServing(wrong)
}

func TestAShardThatLostEveryProofResumesOnlyWithEverySeat(t *testing.T) {
	s := newTestShard(t)
	absent, a, b := s.byRole()
	absent.kill()
	a.reboot()
	b.reboot()
	s.Run(30 * time.Second)
	if phase, waitingFor := a.View().Phase(); phase != Waiting || !strings.HasPrefix(waitingFor, fmt.Sprint("n", absent.id, " to return")) {
		t.Fatalf("it is %s, for %s", phase, waitingFor)
	}
	absent.reboot()
	s.awaitServing(s.nodes...)
}

func TestLostDisksNeedEachReplicaToAcceptTheRisk(t *testing.T) {
	s := newTestShard(t)
	kept, a, b := s.byRole()
	if err := kept.AcceptRisk(); !errors.Is(err, ErrNotStuck) {
		t.Errorf("a healthy shard answers %v", err)
	}
	a.wipe()
	b.wipe()
	s.Run(5 * time.Second)
	for _, n := range s.nodes {
		if s.Run(5 * time.Second); a.phase() != Waiting {
			t.Fatalf("it is %s before n%d has accepted", a.phase(), n.id)
		}
		s.must(n.AcceptRisk())
	}
	s.awaitServing(s.nodes...)
}

func TestASeatMovesToTheNodeThatTheMapNames(t *testing.T) {
	s := newTestShard(t)
	leader, _, _ := s.byRole()
	seat, _ := leader.View().Seat()
	heir := &testNode{shard: s, id: 4, disk: simfs.New(1), witness: witness.InMemory()}
	s.nodes, s.layout.Control.Move = append(s.nodes, heir), &cluster.Move{Seat: seat, To: heir.id}
	heir.start()
	s.awaitServing(heir)
	if taken, _ := heir.View().Seat(); taken != seat || leader.View().Serving() || leader.View().Released() {
		t.Errorf("the heir has seat %d, and the former holder of %d is %s", taken, seat, leader.phase())
	}
	s.layout.Control.Seats[seat], s.layout.Control.Move = heir.id, nil
	if !s.RunUntil(leader.View().Released, 10*time.Second) {
		t.Error("the former holder is never released")
	}
}

func TestAReplicaIsCompleteOnlyOnceAPeerHasLoggedItsWrites(t *testing.T) {
	s := newTestShard(t)
	n, a, b := s.byRole()
	a.unloggedSince, b.unloggedSince = s.Now(), s.Now()
	complete := false
	if !n.WhenComplete(time.Minute, func() { complete = true }) || s.RunUntil(func() bool { return complete }, 2*time.Second) {
		t.Fatalf("complete is %v while both peers have unlogged writes", complete)
	}
	if a.logWrites(); !s.RunUntil(func() bool { return complete }, 2*time.Second) {
		t.Error("one peer's proof isn't enough")
	}
}

func TestALeaderWithAWrongClockPassesTheLeadOn(t *testing.T) {
	s := newTestShard(t)
	leader, _, _ := s.byRole()
	leader.host.SetClockOffset(30 * time.Second)
	s.Run(2 * disagreeFor)
	if now, _, _ := s.byRole(); now == leader || now.View().AgreedTime() == 0 {
		t.Errorf("n%d leads, and its agreed time is %d", now.id, now.View().AgreedTime())
	}
}

func TestAProcessThatWasGivenUpDoesNotDisturbItsSuccessor(t *testing.T) {
	s := newTestShard(t)
	leader, n, _ := s.byRole()
	former := *n // it goes on sending, and hears nothing
	former.disk, former.witness = n.disk.Clone(), witness.InMemory()
	n.wipe()
	s.awaitServing(n)
	former.start()
	for range 100 {
		s.Run(20 * time.Millisecond)
		if !leader.View().Hears(n.id) || n.phase() != Serving {
			t.Fatalf("at %v the leader has lost the successor, which is %s", s.Now(), n.phase())
		}
	}
}
