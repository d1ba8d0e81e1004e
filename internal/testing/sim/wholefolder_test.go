package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/simfs"
)

// In each test here two folders go back, and the third node can tell that only by another shard than the one that lost an event.

// rollBackSeenByControl stops all nodes, with the followers rebooted on older copies. It returns their right disks.
func (s *stage) rollBackSeenByControl(t *testing.T) (right []*simfs.FS) {
	t.Helper()
	s.Run(time.Second)
	right = s.storeAndRollBack(t, func() {
		s.operator.changeMap(func(*cluster.Map) {})
		s.Run(time.Second)
		s.leader.kill()
	})
	for _, m := range s.followers {
		m.cutPower()
	}
	return right
}

// The seeds vary which shard opens and is heard from first.
func TestRuleAFolderGoesBackAsAWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1})
			s.mustAskAnOperator(t, s.rollBackSeenByControl(t))
		})
	}
}

func TestRuleAnyShardsBeatBringsWhatAllOfThemKnow(t *testing.T) {
	s := newStageOfThree(t)
	right := s.rollBackSeenByControl(t)
	s.network.muted = []cluster.ShardID{cluster.Control}
	for _, m := range s.machines {
		m.start()
	}
	s.readFrom(2*time.Second, s.machines...)
	s.network.muted = nil
	s.mustAskAnOperator(t, right)
}

// A replica that takes a new tag destroys the evidence against itself, and its neighbours may not have saved theirs by then.
func TestRuleAPeersWordOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for step := range 24 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: uint64(step), Seats: 3, Nodes: 3, Shards: 1})
			right := s.rollBackSeenByControl(t)
			s.leader.start()
			for _, m := range s.followers {
				heal := isolate(m)
				m.start()
				s.Run(time.Second)
				m.disk.CrashAfter(step)
				heal()
				s.RunUntil(m.disk.Crashed, time.Second)
				m.cutPower()
			}
			s.mustAskAnOperator(t, right)
		})
	}
}

// The node that knows is slow to reach one of the two, so only the other has been condemned when all seats are present.
func TestRuleADiskThatAPeerHasYetToReachIsNotCountedOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStageOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1})
			s.leader, s.followers[0] = s.followers[0], s.leader // so that an older disk has the first seat, and would found
			right := s.rollBackSeenByControl(t)
			mend := cutLinks(s.leader, "can't reach one node", true, true, s.followers[1:])
			for _, m := range s.machines {
				m.start()
			}
			s.readFrom(2*time.Second, s.machines...)
			mend()
			s.mustAskAnOperator(t, right)
		})
	}
}

// resumeElsewhere has the followers resume and store an event on other machines, and stops them on the folders that they left.
// The third node is behind, so its grant stands for its markers. It dies before its log has any of the resume.
func (s *stage) resumeElsewhere(t *testing.T, beforeTheMove func()) (right []*simfs.FS) {
	t.Helper()
	s.network.hindered = nil
	s.leader.kill()
	s.traffic.mustRecord(t, s.callers[0])
	s.Run(3 * time.Second)
	s.network.hinderKind(hindrance{to: s.leader, kind: raftMessage})
	beforeTheMove()
	var moveBack []func()
	for _, m := range s.followers {
		moveBack = append(moveBack, m.moveElsewhere())
		m.start()
	}
	s.leader.start()
	s.awaitServingOrMend(t, s.followers...)
	s.leader.kill()
	s.ledger.addGroup().closed = true
	s.storeOn(t, s.followers...)
	for i, m := range s.followers {
		right = append(right, m.disk)
		moveBack[i]()
	}
	return right
}

// awaitServingOrMend lets machines serve across cut links if they will, and otherwise mends those.
func (s *stage) awaitServingOrMend(t *testing.T, machines ...*machine) {
	t.Helper()
	for _, m := range machines {
		if !s.RunUntil(m.serves, 3*time.Second) {
			clear(s.network.cut)
		}
		s.awaitServing(t, m)
	}
}

func TestRuleAGrantShowsThatFoldersWereLeftBehind(t *testing.T) {
	s := newStageOfThree(t)
	s.mustAskAnOperator(t, s.resumeElsewhere(t, func() {}))
}

// The folders have no proof, so an id that they never had may as well be from before their reboot.
func TestRuleFoldersLeftBeforeTheyHadRejoinedAreFoundOut(t *testing.T) {
	s := newStageOfThree(t)
	s.mustAskAnOperator(t, s.resumeElsewhere(t, func() {
		for _, m := range s.followers {
			cutPower(m)()
		}
		s.Run(time.Second)
	}))
}

// The third node grants to the founder alone.
func TestRuleACopyServesOnlyOnceTheThirdNodeHasHeardOfIt(t *testing.T) {
	s := newStageOfThree(t)
	right := s.resumeElsewhere(t, func() { cutLinks(s.leader, "can't reach one node", true, true, s.followers[1:]) })
	clear(s.network.cut)
	s.mustAskAnOperator(t, right)
}

// No witness is left, and the third node has only what it had saved when the copies began to serve.
func TestRuleFoldersThatWereLeftBehindAreFoundOutAfterEveryMachineHasRebooted(t *testing.T) {
	s := newStageOfThree(t)
	right := s.resumeElsewhere(t, func() {})
	for _, m := range s.machines {
		m.cutPower()
	}
	s.mustAskAnOperator(t, right)
}

// The third node is cut from a copy that the resume has seated, and is then gone for good.
func TestMovedFoldersResumeAcrossACutAndGoOnWithoutTheThird(t *testing.T) {
	s := newStageOfThree(t)
	s.network.hindered = nil
	s.traffic.mustRecord(t, s.callers[0])
	s.Run(time.Second)
	s.leader.kill()
	s.traffic.mustRecord(t, s.callers[0])
	s.Run(3 * time.Second)
	mend := cutLinks(s.leader, "can't reach one node", true, true, s.followers[1:])
	for _, m := range s.followers {
		m.moveElsewhere()
	}
	for _, m := range s.machines {
		m.start()
	}
	s.Run(3 * time.Second)
	s.leader.kill()
	s.Run(time.Second)
	s.traffic.mustRecord(t, s.callers[0])
	mend()
}

func TestAMovedFolderRejoinsAcrossACut(t *testing.T) {
	s := newStageOfThree(t)
	s.network.hindered = nil
	moved := s.followers[0]
	moved.moveElsewhere()
	defer cutLinks(moved, "can't reach one node", true, true, s.followers[1:])()
	cutPower(moved)()
	s.awaitServing(t, moved)
}

// resumeWithAnEmptyFolder has a follower go on from an empty folder on another machine, and store an event with the other one.
// The first is stopped on the folder that it left, and the other loses its disk. The third node logs none of the resume.
func (s *stage) resumeWithAnEmptyFolder(t *testing.T, beforeTheResume func()) (right []*simfs.FS) {
	t.Helper()
	replaced, other := s.followers[1], s.followers[0]
	s.network.hindered = nil
	s.network.hinderKind(hindrance{to: s.leader, kind: raftMessage})
	mend := isolate(s.leader)
	s.Run(3 * time.Second) // the others elect a leader, whose first entry puts the third node behind
	moveBack := replaced.moveElsewhere()
	replaced.wipe()
	other.cutPower()
	mend()
	beforeTheResume()
	replaced.start()
	other.start()
	s.awaitServingOrMend(t, s.followers...)
	s.leader.kill()
	s.ledger.addGroup().closed = true
	s.storeOn(t, s.followers...)
	right = []*simfs.FS{other.disk, replaced.disk}
	moveBack()
	other.loseDisk()
	clear(s.network.cut)
	return right
}

func TestRuleAGrantShowsThatAFolderWasReplacedByAnEmptyOne(t *testing.T) {
	s := newStageOfThree(t)
	right := s.resumeWithAnEmptyFolder(t, func() {})
	s.leader.cutPower()
	s.mustAskAnOperator(t, right)
}

// The third node learns of it only from the ballot.
func TestRuleAFolderIsFoundOutThoughTheThirdNodeNeverHeardItsEmptySuccessor(t *testing.T) {
	s := newStageOfThree(t)
	right := s.resumeWithAnEmptyFolder(t, func() { cutLinks(s.leader, "can't reach one node", true, true, s.followers[1:]) })
	s.leader.cutPower()
	s.mustAskAnOperator(t, right)
}

// The seat has a new holder, which can't drain. So the folder that goes back is no holder's, but still stands for the seat.
func TestRuleAnOlderFolderIsFoundOutWhileItsSeatIsChangingHands(t *testing.T) {
	s := newStageOfThree(t)
	older, lost := s.followers[0], s.followers[1]
	early := older.disk.Clone()
	cutPower(older)()
	s.awaitHealth("after the reboot")
	s.storeOn(t, older, lost)
	older.cutPower()
	right := []*simfs.FS{older.disk.Clone(), lost.disk}
	older.loseDisk()
	s.Run(2 * time.Second)
	older.cutPower()
	older.disk = early
	lost.loseDisk()
	s.mustAskAnOperator(t, right)
	s.Ruin = true // the control shard has gone on from the empty folder
}

// runOnceFromAnotherLog has the third node hear of a new log of a follower, which then stops on the folder that it had before.
func (s *stage) runOnceFromAnotherLog(empty bool) {
	m := s.followers[0]
	moveBack := m.moveElsewhere()
	if empty {
		m.wipe()
	}
	m.start()
	s.leader.start()
	s.Run(3 * time.Second) // a copy is found out, and takes a new tag
	moveBack()
	for _, m := range s.machines {
		m.cutPower()
	}
}

func TestRuleAFolderThatWasLeftIsFoundOutAfterItsNodeHasRunFromAnotherLog(t *testing.T) {
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", empty), func(t *testing.T) {
			s := newStageOfThree(t)
			right := s.resumeElsewhere(t, func() {})
			s.runOnceFromAnotherLog(empty)
			s.mustAskAnOperator(t, right)
		})
	}
}

func TestRuleAnOlderFolderIsFoundOutAfterItsNodeHasRunFromAnotherLog(t *testing.T) {
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", empty), func(t *testing.T) {
			s := newStageOfThree(t)
			right := s.storeAndRollBack(t, func() {
				s.traffic.mustRecord(t, s.callers[0])
				s.Run(time.Second)
				s.leader.cutPower()
			})
			s.runOnceFromAnotherLog(empty)
			s.mustAskAnOperator(t, right)
		})
	}
}
