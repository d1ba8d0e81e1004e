package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// Each test here loses an acknowledged event from both disks that had it, in a way that some present node can tell.

// mustAskAnOperator checks that no value is too low, and that the shard waits. The operator then finds the followers' right disks.
func (s *stage) mustAskAnOperator(t *testing.T, right []*simfs.FS) {
	t.Helper()
	s.network.hindered = nil
	for _, m := range s.machines {
		m.start()
	}
	s.Run(4 * time.Second)
	s.readFrom(200*time.Millisecond, s.machines...)
	if status := s.leader.node.Replica(0).Status(); !strings.Contains(status.WaitingFor, "lost their data") {
		t.Errorf("the replica with an intact disk is %s, and waits for %q", status.Phase, status.WaitingFor)
	}
	for i, m := range s.followers {
		m.cutPower()
		m.disk = right[i]
	}
}

// storeAndRollBack has the followers store an event, and stops them on older copies. It returns their right disks.
func (s *stage) storeAndRollBack(t *testing.T, between func()) (right []*simfs.FS) {
	t.Helper()
	for _, m := range s.followers {
		m.backups = []*simfs.FS{m.disk.Clone()}
	}
	between()
	s.storeOn(t, s.followers...)
	for _, m := range s.followers {
		right = append(right, m.disk)
		m.rollBack()
	}
	return right
}

func newStageOfThree(t *testing.T) *stage {
	t.Helper()
	return newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1})
}

func TestAnOlderFolderIsRememberedWhereverAStartIsStopped(t *testing.T) {
	t.Parallel()
	for step := range stepsOfAStart {
		for _, reboot := range []bool{false, true} {
			t.Run(fmt.Sprint(step, reboot), func(t *testing.T) {
				t.Parallel()
				s := newStageOfThree(t)
				right := s.storeAndRollBack(t, s.leader.kill)
				for _, m := range s.followers {
					opened := m.startAndStopAt(step)
					if m.startAndStopAt(step); opened && reboot {
						m.cutPower()
					}
				}
				s.mustAskAnOperator(t, right)
			})
		}
	}
}

func TestAFolderThatIsRolledBackTwiceIsStillKnownToBeOlder(t *testing.T) {
	s := newStageOfThree(t)
	right := s.storeAndRollBack(t, s.leader.kill)
	for _, m := range s.followers {
		m.start()
		m.rollBack()
	}
	s.mustAskAnOperator(t, right)
}

func TestAHoleInTheWriteAheadLogIsALostDiskAfterARebootToo(t *testing.T) {
	s := newStageOfThree(t)
	s.leader.kill()
	s.network.hinderKind(hindrance{kind: raftMessage})
	s.storeOn(t, s.followers...)
	s.traffic.mustRecord(t, s.callers[0]) // so that the first isn't in the last group
	var right []*simfs.FS
	for _, m := range s.followers {
		m.cutPower()
		right = append(right, m.disk.Clone())
	}
	s.followers[0].wipe()
	spoilFirstWrite(t, s.followers[1], s.event.Event)
	s.mustAskAnOperator(t, right)
}

// spoilFirstWrite flips a byte of an event in a stopped node's write-ahead log.
func spoilFirstWrite(t *testing.T, m *machine, encoded []byte) {
	t.Helper()
	for _, path := range m.disk.Files(dataDir + "/wal") {
		f := must.Get(m.disk.Open(path))
		if data := must.Get(vfs.ReadAll(f)); bytes.Contains(data, encoded) {
			at := bytes.Index(data, encoded)
			must.Succeed(t, vfs.WriteSynced(f, []byte{^data[at]}, int64(at)))
			return
		}
	}
	t.Fatal("the write-ahead log lacks the event")
}

// runFollowersElsewhere has them store an event on other machines, and stops them on the folders that they left behind.
func (s *stage) runFollowersElsewhere(t *testing.T) (right []*simfs.FS) {
	t.Helper()
	var moveBack []func()
	for _, m := range s.followers {
		moveBack = append(moveBack, m.moveElsewhere())
	}
	s.awaitHealth("on the other machines")
	s.Run(time.Second)
	s.leader.kill()
	s.storeOn(t, s.followers...)
	for i, m := range s.followers {
		right = append(right, m.disk)
		moveBack[i]()
	}
	return right
}

func TestRuleFoldersThatWereLeftBehindMakeNoMajority(t *testing.T) {
	s := newStageOfThree(t)
	right := s.runFollowersElsewhere(t)
	for _, m := range s.followers {
		m.start()
	}
	s.readFrom(3*time.Second, s.followers...)
	if status := s.followers[0].node.Replica(0).Status(); status.Phase != membership.Waiting {
		t.Errorf("a replica on a folder that was left behind is %s", status.Phase)
	}
	s.mustAskAnOperator(t, right)
}

func TestRuleAPeersLogShowsThatRebootedFoldersAreOlder(t *testing.T) {
	s := newStageOfThree(t)
	right := s.runFollowersElsewhere(t)
	for _, m := range s.machines {
		m.cutPower()
	}
	for _, shard := range []string{"0", "control"} {
		log := must.Get(s.leader.w.openLog(s.leader.disk, dataDir+"/shards/"+shard+"/log"))
		state := log.State()
		state.Note = nil // as if it had heard of them only through the log
		must.Succeed(t, errors.Join(log.Append(nil, state), log.Close()))
	}
	s.mustAskAnOperator(t, right)
}

func TestRuleARunningPeerRemembersHowFarRebootedFoldersWere(t *testing.T) {
	s := newStageOfThree(t)
	right := s.storeAndRollBack(t, func() {
		for range 2 { // each write saves what was applied before it
			s.traffic.mustRecord(t, s.callers[0])
			s.Run(time.Second)
		}
	})
	for _, m := range s.followers {
		m.cutPower()
	}
	s.mustAskAnOperator(t, right)
}

func TestRuleARebootedPeerRemembersHowFarRebootedFoldersWere(t *testing.T) {
	s := newStageOfThree(t)
	right := s.storeAndRollBack(t, func() {
		s.traffic.mustRecord(t, s.callers[0])
		s.Run(time.Second)
		s.leader.cutPower()
	})
	for _, m := range s.followers {
		m.cutPower()
	}
	s.mustAskAnOperator(t, right)
}

func TestKilledNodesKeepTheirSeatsOnceAllAreBackOrOneKeptRunning(t *testing.T) {
	s := newStageOfThree(t)
	before := s.leader.node.Replica(0).Status().Applied
	for _, test := range []struct{ killed, started []*machine }{{s.machines, s.machines}, {s.followers, s.followers[:1]}} {
		for _, m := range test.killed {
			m.kill()
		}
		for _, m := range test.started {
			m.start()
		}
		for _, m := range test.started {
			s.awaitServing(t, m)
		}
		s.Run(2 * time.Second)
	}
	const elections = 2 // each opens its term with an entry, and a resume would log markers too
	if after := s.leader.node.Replica(0).Status().Applied; after > before+elections {
		t.Errorf("the log went from entry %d to %d", before, after)
	}
	s.traffic.mustRecord(t, s.callers[0])
}

// Nothing that is present differs from a cluster whose nodes all lost power before the event.
func TestLimitOlderDisksAfterARebootThatNoPeerSaw(t *testing.T) {
	s := newStageOfThree(t)
	s.storeAndRollBack(t, s.leader.cutPower)
	for _, m := range s.followers {
		m.cutPower()
	}
	s.showsLostEvent(t, "older disks after a reboot")
}

// The copy rejoins through the leader, whose disk is then lost. The third replica is cut from it, and misses its promotion.
func TestRuleAFolderLeftBeforeItRejoinedARunningShardIsFoundOut(t *testing.T) {
	s := newStageOfThree(t)
	moved, third := s.followers[0], s.followers[1]
	s.Run(time.Second)
	mend := isolate(moved)
	cutPower(moved)()
	s.Run(time.Second)
	moveBack := moved.moveElsewhere()
	mend()
	mend = cutLinks(moved, "can't reach one node", true, true, []*machine{third})
	moved.start()
	s.awaitServingOrMend(t, moved)
	third.kill()
	s.storeOn(t, moved, s.leader)
	right := []*simfs.FS{moved.disk, s.leader.disk}
	moveBack()
	s.leader.kill()
	s.leader.wipe()
	mend()
	s.leader, s.followers = third, []*machine{moved, s.leader}
	s.mustAskAnOperator(t, right)
}

// showsLostEvent starts the stopped nodes, and expects a documented limit to give a value that is too low.
func (s *stage) showsLostEvent(t *testing.T, limit string) {
	t.Helper()
	if len(s.report.Broken) > 0 {
		t.Fatal(s.report.Broken)
	}
	s.network.hindered = nil
	for _, m := range s.machines {
		m.start()
	}
	s.Run(4 * time.Second)
	s.readFrom(100*time.Millisecond, s.machines...)
	s.Run(longestRequest)
	var wrong error
	if len(s.report.Broken) > 0 {
		wrong = errors.New(s.report.Broken[0])
	}
	knownbug.Limit(t, limit, wrong, "ok value too low")
	s.report.Broken = nil
	s.ledger.forfeitFrom(0)
}

// The absent replica knows both disks to have been further, in a history that the operator has given up.
func TestAReturningNodeDoesNotCondemnDisksWhoseRiskWasAccepted(t *testing.T) {
	s := newStageOfThree(t)
	s.network.hindered = nil
	for _, m := range s.followers {
		m.backups = []*simfs.FS{m.disk.Clone()}
	}
	s.traffic.lengthenLog()
	s.Run(longestRequest)
	wake := pause(s.leader)
	for _, m := range s.followers {
		m.rollBack()
		cutPower(m)()
	}
	s.ledger.forfeitFrom(0)
	s.ledger.addGroup()
	s.operator.accept(s.followers[0])
	wake()
	if s.RunUntil(func() bool { return !s.followers[0].serves() || !s.followers[1].serves() }, 10*time.Second) {
		t.Errorf("the resumed replicas are now %+v and %+v", s.followers[0].status(), s.followers[1].status())
	}
}

// It learns of the resume from one of them, and hears no beat from the other.
func TestAReturningNodeDoesNotCondemnSuchADiskAcrossACut(t *testing.T) {
	t.Parallel()
	s := newStageOfThree(t)
	s.network.hindered = nil
	older, emptied := s.followers[0], s.followers[1]
	older.backups = []*simfs.FS{older.disk.Clone()}
	for range 3 {
		s.traffic.lengthenLog()
		s.Run(longestRequest)
	}
	s.leader.cutPower()
	older.rollBack()
	cutPower(older)()
	s.ledger.forfeitFrom(0)
	s.ledger.addGroup()
	s.operator.accept(older, emptied)
	for s.Run(time.Second); older.status().Leader != emptied.id; s.Run(3 * time.Second) {
		wake := pause(older)
		s.Run(2 * time.Second)
		wake()
	}
	defer cutLinks(older, "can't reach the returning node", true, false, []*machine{s.leader})()
	s.leader.start()
	if s.RunUntil(func() bool { return !older.serves() }, 10*time.Second) {
		t.Errorf("the resumed replica is now %+v", older.status())
	}
}

// The other two can elect a founder, and commit its entry, before its own disk has saved the term.
func TestAFounderWhoseDiskHangsIsNotTakenForAnOlderOne(t *testing.T) {
	for founder := range 2 {
		s := newStageOfThree(t)
		s.network.hindered = nil
		s.traffic.mustRecord(t, s.callers[0])
		s.Run(time.Second)
		release := s.network.hinderKind(hindrance{kind: grantMessage})
		for _, m := range s.machines {
			m.cutPower()
		}
		s.machines[2].wipe()
		for _, m := range s.machines {
			m.start()
		}
		s.Run(time.Second)
		hangDisk(s.machines[founder])
		release()
		s.Run(time.Second)
		cutPower(s.machines[founder])()
		s.awaitHealth("with one disk lost")
	}
}

// A hole is reported until it is released, and a write behind it that the leader never gets holds that up.
func TestAHoleThatWasRecoveredFromDoesNotCountAgainAfterAReboot(t *testing.T) {
	s := newStageOfThree(t)
	healed, other := s.followers[0], s.followers[1]
	var first []byte
	for range 2 {
		s.event = nil
		s.ledger.addGroup()
		s.send(func(*request) {}, healed)
		if s.Run(20 * time.Millisecond); first == nil {
			first = s.builder.Append(nil, s.hasher, s.head)[:8]
		}
	}
	healed.cutPower()
	spoilFirstWrite(t, healed, first)
	healed.start()
	s.awaitServing(t, healed)
	s.Run(time.Second)
	for _, m := range s.machines {
		m.cutPower()
	}
	right := other.disk
	other.wipe()
	s.network.hindered = nil
	for _, m := range s.machines {
		m.start()
	}
	if !s.RunUntil(s.leader.serves, 10*time.Second) {
		t.Errorf("with one disk lost, the shard waits for %s", s.leader.status().WaitingFor)
	}
	other.cutPower()
	other.disk = right
}
