package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// handOverUnrecorded gives a follower's seat to the spare node, and keeps the map from recording that the move has ended.
func (s *stage) handOverUnrecorded(t *testing.T) {
	t.Helper()
	s.moveToSpare(s.followers[0])
	s.network.hinderKind(hindrance{kind: otherItem})
	handedOver := func() bool {
		status := s.leader.node.Replica(0).Status()
		return status.Settled && slices.Contains(status.Holders, s.spare.id)
	}
	if !s.RunUntil(handedOver, 3*time.Second) {
		t.Fatal("the seat didn't change hands")
	}
	s.Run(500 * time.Millisecond)
}

func TestAShardResumesThoughItsNewestHolderHasNoReplica(t *testing.T) {
	s := newStage(t, 3)
	s.handOverUnrecorded(t)
	s.followers[0].kill() // or it would take the seat back
	s.spare.cutPower()
	s.spare.wipe()
	s.Run(1500 * time.Millisecond)
	callOffMoves(s.leader)
	s.Run(500 * time.Millisecond)
	s.network.hindered = nil
	if placed := s.newestMap().Shards[0]; slices.Contains(placed.Nodes(), s.spare.id) {
		t.Fatalf("the map still names the spare node: %+v", placed)
	}
	for _, m := range s.machines {
		m.cutPower()
	}
}

func TestRuleTwoLostDisksWaitForAnOperatorDuringAMoveToo(t *testing.T) {
	s := newStage(t, 3)
	s.moveToSpare(s.followers[0])
	if !s.RunUntil(func() bool { return s.spare.node.Replica(0).Status().Applied > 0 }, 3*time.Second) {
		t.Fatal("the spare node copied nothing")
	}
	s.Run(5 * time.Millisecond)
	s.spare.kill()
	s.Run(time.Second)
	s.storeOn(t, s.followers...)
	for _, m := range s.followers {
		m.swapDiskForEmpty()
	}
	s.spare.start()
	s.mustWait(t)
}

// mustWait checks that the stage's event is never read too low, and that a replica asks for an operator.
func (s *stage) mustWait(t *testing.T) {
	t.Helper()
	s.network.hindered = nil
	s.Run(12 * time.Second)
	s.readFrom(time.Second, s.machines...)
	if status := s.followers[1].node.Replica(0).Status(); !strings.Contains(status.WaitingFor, "lost their data") {
		t.Errorf("an emptied replica is %s, and waits for %q", status.Phase, status.WaitingFor)
	}
	for _, m := range s.followers { // the operator finds the right disks
		m.cutPower()
		m.disk = m.backups[0]
		m.start()
	}
	s.Run(3 * time.Second)
	for _, m := range s.machines {
		_ = m.node.AcceptRisk(cluster.Control) // if it went on with the empty disks, these are two lost ones
	}
}

func (m *machine) swapDiskForEmpty() {
	m.cutPower()
	m.backups = append(m.backups, m.disk)
	m.wipe()
	m.start()
}

func TestRuleAnEmptiedDiskCountsAsLostUntilItHasServed(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		s := newStage(t, 3)
		s.storeOn(t, s.followers...)
		s.followers[0].swapDiskForEmpty()
		s.Run(time.Second) // it copies the log, but the other follower can't drain for it
		if rebooted {
			cutPower(s.followers[0])()
		}
		s.followers[1].swapDiskForEmpty()
		s.mustWait(t)
	}
}

func TestRuleASeatThatHasNotDrainedResumesOnItsFormerHolder(t *testing.T) {
	s := newStage(t, 3)
	former, lost := s.followers[0], s.followers[1]
	s.moveToSpare(former)
	s.storeOn(t, former, lost)
	s.Run(time.Second)
	if holders := s.leader.node.Replica(0).Status().Holders; !slices.Contains(holders, 0) {
		t.Fatalf("no seat is between holders: %v", holders)
	}
	cutPower(former)()
	lost.loseDisk()
	s.readFrom(12*time.Second, s.machines...)
}

func TestRuleAShardThatLostEveryDiskIsNotTakenForNew(t *testing.T) {
	t.Parallel()
	for id := range cluster.ShardID(2) { // the first has the control shard's nodes
		loseEveryDisk(t, id, func(*machine) {})
		loseEveryDisk(t, id, (*machine).cutPower)
	}
}

// loseEveryDisk empties a shard's disks, after something has happened to every node.
func loseEveryDisk(t *testing.T, id cluster.ShardID, before func(*machine)) {
	t.Helper()
	w := busyWorld(t, 6, 2)
	w.Run(7 * time.Second)
	var lost []*machine
	for _, m := range w.machines {
		before(m)
		if slices.Contains(w.layout.Shards[id].Seats, m.id) {
			m.kill()
			lost = append(lost, m)
		}
	}
	for _, m := range lost {
		m.swapDiskForEmpty()
	}
	for range 2 {
		w.Run(3 * time.Second)
		w.traffic.readAllSoon()
		w.Run(time.Second)
		for _, m := range w.machines {
			m.start()
		}
	}
	for _, m := range lost {
		if status := m.node.Replica(id).Status(); status.Phase != membership.Waiting {
			t.Errorf("n%d is %s", m.id, status.Phase)
		}
	}
	for _, m := range lost { // the operator finds the right disks
		m.cutPower()
		m.disk = m.backups[0]
	}
}

func TestRuleADiskLostDuringAResumeCountsWithTheOthers(t *testing.T) {
	loseADiskDuringAResume(t, pushMessage)
	loseADiskDuringAResume(t, proposalMessage) // before any founder has drained
}

func loseADiskDuringAResume(t *testing.T, lost byte) {
	t.Helper()
	s := newStage(t, 3)
	s.storeOn(t, s.followers...)
	s.network.hinderKind(hindrance{kind: lost})
	cutPower(s.leader)()
	s.followers[0].swapDiskForEmpty()
	s.Run(3 * time.Second) // they are founded again, but the other follower can't drain
	s.followers[1].swapDiskForEmpty()
	s.mustWait(t)
}

// The spare node hands its seat back, and knows that its successor has drained. The successor hasn't heard.
func TestRuleAResumeUsesTheLogOfAHolderThatHasJustHandedOver(t *testing.T) {
	s := newStage(t, 3)
	returning, third := s.followers[0], s.followers[1]
	status := func(m *machine) replica.Status { return m.node.Replica(0).Status() }
	s.handOverUnrecorded(t)
	s.traffic.record(s.callers[0]) // it learns of the move
	s.Run(2500 * time.Millisecond)
	s.ledger.addGroup()

	before := status(s.leader).Applied
	s.network.hinderKind(hindrance{from: s.leader, to: s.spare, kind: raftMessage, delay: 60 * time.Millisecond})
	callOffMoves(s.leader)
	s.RunUntil(func() bool { return s.leader.node.Map().Shards[0].Move == nil }, time.Second)
	s.network.hinderKind(hindrance{to: third, kind: raftMessage})
	if !s.RunUntil(func() bool { return status(returning).Applied > before }, 5*time.Second) {
		t.Fatal("the first holder never became a learner")
	}
	s.Run(30 * time.Millisecond)
	s.network.hinderKind(hindrance{to: returning, kind: raftMessage})
	s.storeOn(t, s.leader, s.spare)
	s.Run(2500 * time.Millisecond)
	if holders := status(s.spare).Holders; !slices.Contains(holders, returning.id) {
		t.Fatalf("the seat wasn't handed back: %v", holders)
	}

	for _, m := range s.machines {
		m.cutPower()
	}
	s.leader.wipe()
	s.network.hindered = nil
	for _, m := range s.machines {
		m.start()
	}
	s.readFrom(12*time.Second, s.machines...)
}

// The new holder keeps the seat in a resume, while only the old one's log has what the leader delivered to another shard.
func TestRuleAResumeUsesTheLogOfAVoterWithoutASeat(t *testing.T) {
	s := handOverWithoutAVote(t)
	s.network.hinderKind(hindrance{to: s.spare, kind: raftMessage})
	s.deliverAndLoseTheLeadersDisk()
}

// The same, when the seat has gone back to the old holder, which has yet to drain.
func TestRuleAResumeUsesTheLogOfAVoterThatIsGettingItsSeatBack(t *testing.T) {
	s := handOverWithoutAVote(t)
	callOffMoves(s.leader)
	s.network.hinderKind(hindrance{from: s.followers[1], kind: proposalMessage}) // its marker is late
	if !s.RunUntil(func() bool { return !slices.Contains(s.leader.node.Replica(0).Status().Holders, s.spare.id) }, 5*time.Second) {
		t.Fatal("the seat wasn't handed back")
	}
	s.deliverAndLoseTheLeadersDisk()
}

// handOverWithoutAVote moves the first follower's seat to the spare node, whose beats are lost. A second shard has other nodes.
func handOverWithoutAVote(t *testing.T) *stage {
	t.Helper()
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 2})
	s.moveToSpare(s.followers[0])
	s.awaitUnsettled(s.leader.id)
	s.network.hinderKind(hindrance{from: s.spare, kind: beatMessage})
	s.awaitServing(t, s.spare)
	return s
}

// writeThroughTheLeader gives the leader alone events on enough keys to span both shards, and time to log them.
func (s *stage) writeThroughTheLeader() {
	s.callers[0].reachOnly(s.leader)
	for range 10 {
		s.ledger.addGroup()
		s.traffic.write(s.callers[0])
	}
	s.Run(750 * time.Millisecond)
	s.callers[0].reachOnly()
}

// deliverAndLoseTheLeadersDisk has the leader commit events without the second follower, and deliver them to the other shard.
func (s *stage) deliverAndLoseTheLeadersDisk() {
	s.network.hinderKind(hindrance{to: s.followers[1], kind: raftMessage}) // whoever comes to lead
	s.writeThroughTheLeader()
	for _, m := range s.machines {
		m.cutPower()
	}
	s.leader.wipe()
	s.Run(7 * time.Second) // the caller gives up
}

// The most complete log is on a hung disk, so the resume waits for it. An operator can stop that node, and go on without it.
func TestAResumeThatAHungDiskHoldsUpEndsWithoutItsNode(t *testing.T) {
	t.Parallel()
	s := handOverWithoutAVote(t)
	old, holders := s.followers[0], []*machine{s.leader, s.spare, s.followers[1]}
	hangDisk(old)
	s.network.hinderKind(hindrance{from: s.leader, to: s.spare, kind: raftMessage})
	s.network.hinderKind(hindrance{from: s.leader, to: s.followers[1], kind: raftMessage})
	s.writeThroughTheLeader()
	for _, m := range holders {
		m.cutPower()
	}
	s.leader.wipe()
	s.Run(7 * time.Second) // the caller gives up
	s.network.hindered = nil
	for _, m := range holders {
		m.start()
	}
	serves := func() bool { return s.spare.node.Replica(0).Status().Phase == "serving" }
	if s.RunUntil(serves, 20*time.Second) {
		t.Fatal("the shard resumed without the most complete log")
	}
	kill(old)
	s.Run(3 * time.Second)
	for _, m := range holders {
		err := m.node.AcceptRisk(0)
		if m.node.Replica(cluster.Control) != nil { // that shard has lost the same two disks
			err = errors.Join(err, m.node.AcceptRisk(cluster.Control))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !s.RunUntil(serves, 20*time.Second) {
		t.Fatal("the shard didn't resume")
	}
	old.start()
}
