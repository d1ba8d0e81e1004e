package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// lengthenLog adds about two dozen catch-up messages' worth of entries that change nothing.
func (tr *traffic) lengthenLog() {
	for range 100 {
		tr.machines[0].node.Replica(0).ProposeMap(new(cluster.Map), make([]byte, 64<<10))
		tr.Run(5 * time.Millisecond)
	}
	tr.awaitQuiet()
	tr.Run(7 * time.Second) // every caller is done
}

// logNothing adds one such entry.
func (w *world) logNothing(leader *machine) {
	leader.node.Replica(0).ProposeMap(new(cluster.Map), nil)
	w.Run(100 * time.Millisecond)
}

// acceptRisk does what the command does, and lets the emptied replicas serve without what only their old disks had.
func (op *operator) acceptRisk(t *testing.T, present ...*machine) {
	t.Helper()
	for _, m := range present {
		m.debts = nil
		_ = m.node.AcceptRisk(cluster.Control) // it may have lost nothing
		if err := m.node.AcceptRisk(0); err != nil {
			t.Fatal(err)
		}
	}
}

func (m *machine) status() replica.Status { return m.node.Replica(0).Status() }

func (m *machine) serves() bool { return m.status().Phase == membership.Serving }

func (m *machine) asksForOperator() bool {
	return strings.Contains(m.status().WaitingFor, "accept-risk")
}

// loseDisks empties disks under a shard, and waits until it has noticed.
func (sab *saboteur) loseDisks(lost ...*machine) {
	for _, m := range lost {
		m.kill()
	}
	for _, m := range lost {
		m.loseDisk()
	}
	sab.Run(3 * time.Second)
}

// mustAskAgain checks that the shard stays down, and then has an operator end that.
func (op *operator) mustAskAgain(t *testing.T, present ...*machine) {
	t.Helper()
	if op.RunUntil(func() bool { return slices.ContainsFunc(present, (*machine).serves) }, 20*time.Second) {
		t.Fatal("an acceptance covered a later loss")
	}
	if !slices.ContainsFunc(present, (*machine).asksForOperator) {
		t.Errorf("no replica asks for an operator, and one says %+v", present[0].status())
	}
	op.acceptRisk(t, present...)
}

// Each emptied replica's log is longer than the others' beats say, as it draws level. Ballots from both would void each other.
func TestOneAcceptanceOfRiskIsEnoughHoweverSlowTheCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1})
		w.traffic.mustRecord(t, w.callers[0])
		w.awaitQuiet()
		w.gentle = false
		founder, stall := w.machines[0], time.Duration(3+5*seed)*time.Second
		w.saboteur.loseDisks(w.machines[1:]...)
		w.network.hinderKind(hindrance{kind: beatMessage, delay: 200 * time.Millisecond})
		w.network.hinderKind(hindrance{kind: ballotMessage, delay: 100 * time.Millisecond})
		w.network.hinderKind(hindrance{to: founder, kind: raftMessage, delay: 100 * time.Millisecond})
		w.operator.acceptRisk(t, w.machines...)
		w.Run(200 * time.Millisecond)
		w.mustAwait("the election", func() bool { return founder.status().Leader == founder.id })
		release := w.network.hinderKind(hindrance{from: founder, kind: raftMessage})
		w.Run(stall)
		release()
		resumed := func() bool {
			founder.node.Replica(0).ProposeMap(new(cluster.Map), nil) // it changes nothing
			return w.everyMachine((*machine).serves)
		}
		if !w.await(resumed) {
			t.Errorf("after a stall of %v the shard waits for %q", stall, founder.status().WaitingFor)
		}
		w.network.hindered = nil
	}
}

func TestAShardThatIsBeingCopiedAsksForNoOperator(t *testing.T) {
	w := busyWorld(t, 3, 1)
	w.traffic.lengthenLog()
	w.saboteur.loseDisks(w.machines[:2]...)
	w.network.hinderKind(hindrance{kind: raftMessage, delay: 100 * time.Millisecond})
	w.operator.acceptRisk(t, w.machines...)
	for w.Run(time.Second); !w.everyMachine((*machine).serves); w.Run(100 * time.Millisecond) {
		if slices.ContainsFunc(w.machines, (*machine).asksForOperator) || w.Now() > 2*recoverWithin {
			t.Fatalf("at %v a replica waits for %q", w.Now(), w.machines[0].status().WaitingFor)
		}
	}
	w.network.hindered = nil
}

// A replica that starts again from where the log now begins takes a new Raft id, so the shard is founded twice.
func TestOneAcceptanceOfRiskIsEnoughForALogThatHasExpired(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.age(t)
	w.age(t)
	kill(w.machines[2])() // a new process has none of the old entries in memory
	w.traffic.lengthenLog()
	w.saboteur.loseDisks(w.machines[:2]...)
	w.operator.acceptRisk(t, w.machines...)
}

func TestRuleAnAcceptanceOfRiskEndsWhenTheShardServes(t *testing.T) {
	t.Parallel()
	for survivor := range 2 {
		w := busyWorld(t, 3, 1)
		w.traffic.lengthenLog()
		w.saboteur.loseDisks(w.machines[:2]...)
		w.operator.acceptRisk(t, w.machines...)
		w.awaitHealth("after accepting the risk")
		w.saboteur.loseDisks(w.machines[1-survivor], w.machines[2])
		w.operator.mustAskAgain(t, w.machines...)
	}
}

func TestRuleAnAcceptanceOfRiskCoversNoDiskThatIsLostAfterIt(t *testing.T) {
	t.Parallel()
	for _, held := range []byte{ballotMessage, grantMessage, pushMessage} { // the last lets the founding entry commit
		s := newStage(t, 3)
		lost, later := s.followers[0], s.followers[1]
		mend := s.network.hinderKind(hindrance{to: later, kind: raftMessage})
		s.logNothing(s.leader)
		older := s.leader.disk.Clone() // it will have the most complete log, and so lead
		s.logNothing(s.leader)
		s.storeOn(t, lost, later)
		s.leader.kill()
		s.leader.disk = older
		s.saboteur.loseDisks(lost)
		s.leader.start()
		s.Run(3 * time.Second)
		mend()
		release := s.network.hinderKind(hindrance{kind: held})
		s.operator.acceptRisk(t, s.leader, lost, later)
		s.Run(time.Second)
		later.loseDisk()
		s.event.group.forfeit()
		release()
		s.operator.mustAskAgain(t, s.leader, lost, later)
	}
}

func TestAShardThatNeedsASecondAcceptanceSaysSo(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.traffic.lengthenLog()
	replaced, away := w.machines[1], w.machines[2]
	away.cutPower()
	replaced.swapDiskForEmpty()
	w.Run(3 * time.Second)
	w.operator.acceptRisk(t, w.machines[:2]...)
	w.mustAwait("the resume", replaced.serves)
	replaced.cutPower()
	replaced.disk = replaced.backups[0]
	replaced.start()
	away.start()
	w.Run(time.Second)
	w.operator.mustAskAgain(t, w.machines...)
}

func TestAResumeDoesNotWaitForAnEmptiedReplicasCopy(t *testing.T) {
	for emptied := range 3 {
		s := newStage(t, 3)
		seated := append([]*machine{s.leader}, s.followers...)
		lost, intact := seated[emptied], seated[(emptied+1)%3]
		s.storeOn(t, s.followers...)
		for _, m := range seated {
			m.cutPower()
		}
		lost.wipe()
		s.network.hindered = nil
		s.network.hinderKind(hindrance{to: lost, kind: raftMessage})
		for _, m := range seated {
			m.start()
		}
		s.readFrom(3*time.Second, seated...)
		if !intact.serves() {
			t.Errorf("an intact replica waits for %q", intact.status().WaitingFor)
		}
		s.network.hindered = nil
	}
}

// The replica that is behind has the only copy of an event that is left.
func TestRuleAResumeWaitsForAReplicaThatIsBehindAndHoldsRows(t *testing.T) {
	s := newStage(t, 3)
	behind, lost := s.followers[0], s.followers[1]
	s.network.hinderKind(hindrance{to: behind, kind: raftMessage})
	s.storeOn(t, behind, lost)
	s.logNothing(s.leader)
	cutPower(s.leader)()
	cutPower(behind)()
	lost.swapDiskForEmpty()
	s.readFrom(5*time.Second, s.machines...)
}
