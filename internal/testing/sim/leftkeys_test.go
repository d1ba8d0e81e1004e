package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// These stage the rules by which a replica leaves keys to its peers. The ledger holds every value to the events, so a zero for a left key fails any of them.

// takenOnWithin is long enough for a replica to miss its peers' values, and to take on their keys.
const takenOnWithin = 2 * time.Second

// newKeysStage has events on so many keys that each seat leaves some.
func newKeysStage(t *testing.T, options Options) *stage {
	t.Helper()
	options.Seed, options.Shards = 1, 1
	s := newStageOf(t, options)
	s.network.hindered = nil
	for range 6 {
		s.ledger.addGroup()
		s.traffic.mustRecord(t, s.callers[0])
	}
	s.awaitQuiet()
	return s
}

func newKeysStageOfThree(t *testing.T) *stage {
	t.Helper()
	return newKeysStage(t, Options{Seats: 3, Nodes: 3})
}

func (m *machine) leavesKeys() bool { return m.status().Counts.LeavesKeys }

// statusesFrom reads every key from some nodes, and counts the values by their status.
func (s *stage) statusesFrom(machines ...*machine) map[answer.Status]int {
	statuses, caller := map[answer.Status]int{}, s.freshCaller()
	caller.reachOnly(machines...)
	for _, g := range s.ledger.groups {
		for _, v := range s.spends(caller, g) {
			statuses[v.Status]++
		}
	}
	return statuses
}

func (s *stage) mustReadAll(t *testing.T, status answer.Status, from ...*machine) {
	t.Helper()
	if got := s.statusesFrom(from...); len(got) != 1 || got[status] == 0 {
		t.Fatalf("at %v the values are %v, and not all %s", s.Now(), got, status)
	}
}

func TestRuleEveryMajorityCountsEveryKey(t *testing.T) {
	for _, seats := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			s := newKeysStage(t, Options{Seats: seats, Nodes: seats})
			for chosen := range 1 << seats {
				some := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return chosen>>(m.id-1)&1 == 0 })
				if len(some) == cluster.Majority(seats) {
					s.mustReadAll(t, answer.OK, some...)
				}
			}
			for _, m := range s.machines {
				if m.leavesKeys() != (seats >= 3) {
					t.Errorf("n%d leaves keys: %v", m.id, m.leavesKeys())
				}
			}
		})
	}
}

// callThrough keeps a caller that reaches only some nodes reading, for a while.
func (w *world) callThrough(length time.Duration, machines ...*machine) {
	caller := newCaller(w)
	caller.beside = 0
	caller.reachOnly(machines...)
	for n, end := 0, w.Now()+length; w.Now() < end; n++ {
		w.traffic.plainCall(caller, n, false, ignore)
		w.Run(50 * time.Millisecond)
	}
}

// The caller takes 750 ms to find that its other nodes are silent.
const takenOnForACallerWithin = 1300 * time.Millisecond

func TestRuleAReplicaTakesOnItsKeysForACallerThatReachesNoOther(t *testing.T) {
	s := newKeysStageOfThree(t)
	s.Run(time.Second) // so that it can date its values
	first := s.ask(now(s.leader))
	if s.Run(promptly); !s.leader.leavesKeys() || first.done {
		t.Fatal("a moment's trouble has had an effect")
	}
	s.callThrough(takenOnForACallerWithin, s.leader)
	if s.leader.leavesKeys() || !s.followers[0].leavesKeys() || !s.followers[1].leavesKeys() {
		t.Fatal("the keys aren't taken on, or not only where the caller needs that")
	}
	s.mustReadAll(t, answer.Stale, s.leader)
	s.mustAwait("the leaving", s.leader.leavesKeys)
}

func TestRuleNoKeysAreTakenOnForACallerThatHearsNoReplica(t *testing.T) {
	s := newKeysStageOfThree(t)
	caller, end := s.freshCaller(), s.Now()+2*takenOnForACallerWithin
	for _, conn := range caller.connections {
		conn.returnAt = end
	}
	for n := 0; s.Now() < end; n++ {
		s.traffic.plainCall(caller, n, false, ignore)
		s.Run(50 * time.Millisecond)
	}
	if !s.everyMachine((*machine).leavesKeys) {
		t.Error("a replica has taken on all keys")
	}
}

func TestRuleAReplicaGivesNoFigureForAKeyThatItLeaves(t *testing.T) {
	s := newKeysStage(t, Options{Seats: 3, Nodes: 3, Active: version.Third}) // whose callers can't say whom they miss
	s.Run(time.Second)
	if got := s.statusesFrom(s.leader); got[answer.Stale] == 0 || got[answer.Unavailable] == 0 {
		t.Errorf("one replica of a healthy shard gives %v", got)
	}
}

func TestRuleKeysAreTakenOnOnlyForACallerWhoseOtherReplicaGivesNoValues(t *testing.T) {
	s := newKeysStageOfThree(t)
	reached, missed, valueless := s.leader, s.followers[0], s.followers[1]
	defer s.keepUncovered(valueless)()
	s.callThrough(time.Second, s.machines...)
	if s.callThrough(2*time.Second, reached, missed); !reached.leavesKeys() || !missed.leavesKeys() {
		t.Fatal("keys are taken on for a caller that misses only the replica which gives no values")
	}
	if s.callThrough(takenOnForACallerWithin, reached, valueless); reached.leavesKeys() || !missed.leavesKeys() {
		t.Error("the keys aren't taken on, or not only where the caller needs that")
	}
}

// Otherwise a caller that reads only keys which it leaves would take it for a node that is down.
func TestRuleAReplicaAnswersAReadOfLeftKeys(t *testing.T) {
	s := newKeysStageOfThree(t)
	defer kill(s.leader)()
	for _, g := range s.ledger.groups {
		for key := range keysPerField {
			caller := s.freshCaller()
			s.traffic.read(caller, g, [keyFields]int{key, key}, func(*request) {})
			s.Run(time.Second)
			began := s.Now()
			if s.traffic.mustRecord(t, caller); s.Now()-began >= coordinator.FirstPause {
				t.Fatalf("an event took %v", s.Now()-began)
			}
		}
	}
}

func TestRuleOneFaultyNodeHasNoKeysTakenOn(t *testing.T) {
	for name, strike := range map[string]fault{"killed": kill, "paused": pause} {
		t.Run(name, func(t *testing.T) {
			s := newKeysStageOfThree(t)
			s.traffic.sendTraffic(s.Now() + 8*time.Second)
			mend := strike(s.leader)
			s.After(4*time.Second, mend)
			countsAll := func(m *machine) bool {
				return m.up() && m.node.Replica(0) != nil && m.serves() && !m.leavesKeys()
			}
			if s.RunUntil(func() bool { return slices.ContainsFunc(s.machines, countsAll) }, 8*time.Second) {
				t.Errorf("at %v a replica has taken on all keys", s.Now())
			}
		})
	}
}

func TestRuleAReplicaWithoutPeersTakesOnAllKeysUntilTheyAreBack(t *testing.T) {
	s := newKeysStageOfThree(t)
	alone := s.followers[0]
	for range 2 { // the second time, nothing may remain from the first
		s.traffic.sendTraffic(s.Now() + time.Second)
		s.Run(time.Second)
		mend := isolate(alone)
		s.Run(takenOnWithin)
		s.mustReadAll(t, answer.Stale, alone)
		mend()
		s.mustAwait("the leaving", alone.leavesKeys)
		s.mustReadAll(t, answer.OK, alone, s.leader)
	}
}

// keepUncovered has a replica store events, and give no values for them.
func (s *stage) keepUncovered(m *machine) (undo func()) {
	return s.network.hinderKind(hindrance{to: m, kind: noticeMessage})
}

func TestRuleAPeerThatGivesNoValuesHasItsKeysTakenOn(t *testing.T) {
	for name, strike := range map[string]fault{"beside a dead one": kill, "beside a nearly full disk": nearlyFillDisk} {
		t.Run(name, func(t *testing.T) {
			s := newKeysStageOfThree(t)
			defer strike(s.followers[0])()
			defer s.keepUncovered(s.followers[1])()
			s.callThrough(2*takenOnWithin, s.machines...) // a caller that missed a node would have the keys taken on anyway
			for range 10 {
				s.ledger.addGroup()
				s.traffic.mustRecord(t, s.freshCaller())
			}
			s.mustReadAll(t, answer.OK, s.machines...)
		})
	}
}

func TestRuleAPeerWithDamagedRunsHasItsKeysTakenOn(t *testing.T) {
	s := newKeysStageOfThree(t)
	damaged := s.followers[1]
	must.Succeed(t, s.examiner.audit()) // it also writes every key to a run
	kill(damaged)()                     // which leaves the keys cold
	s.awaitHealth("after a restart")
	defer kill(s.followers[0])()
	s.Run(time.Second)
	defer damaged.failReads(t, ".run", vfs.ErrDamaged)()
	s.statusesFrom(s.machines...) // these reads find the damage
	s.Run(takenOnWithin)
	s.mustReadAll(t, answer.OK, s.machines...)
	if s.leader.leavesKeys() {
		t.Error("no read met the damage")
	}
}

// A fold on a hung disk would hold up the keys that the replica does count.
func TestRuleAReplicaWithAHungDiskTakesOnNoKeys(t *testing.T) {
	s := newKeysStageOfThree(t)
	for _, m := range s.machines {
		defer hangDisk(m)()
	}
	s.traffic.sendTraffic(s.Now() + 3*time.Second)
	s.Run(3*time.Second + takenOnWithin)
	for _, m := range s.machines {
		if !m.leavesKeys() {
			t.Errorf("n%d takes on all keys", m.id)
		}
	}
}

func TestRuleAReplicaThatStartedForAnotherSeatCountsAllKeys(t *testing.T) {
	s := newKeysStage(t, Options{Seats: 3, Nodes: 4})
	seatOf := func(m *machine) int { return slices.Index(s.layout.Shards[0].Seats, m.id) }
	catchUp := s.network.hinderKind(hindrance{to: s.spare, kind: raftMessage})
	s.moveToSpare(s.followers[0])
	s.Run(300 * time.Millisecond)
	s.operator.changeMap(func(next *cluster.Map) {
		next.Shards[0].Move = &cluster.Move{Seat: seatOf(s.followers[1]), To: s.spare.id}
	})
	s.Run(time.Second)
	catchUp()
	s.awaitServing(t, s.spare)
	s.Run(takenOnWithin)
	s.mustReadAll(t, answer.OK, s.spare, s.followers[0])
}

// A replica reads no values for an old write that the log has brought first, unless the caller shows that it still lacks some.
func TestRuleAWriteThatIsSentAgainGetsValuesFromALateReplica(t *testing.T) {
	s := newKeysStageOfThree(t)
	const delay = 600 * time.Millisecond
	for range 10 {
		s.ledger.addGroup()
		s.mustBeOK(t, s.attempt(now(s.leader), late(s.followers[0], delay)), delay+promptly)
	}
}
