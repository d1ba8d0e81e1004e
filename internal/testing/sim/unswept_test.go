package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// membersBeside reads the device's members through a replica that has yet to sweep and another. If that is the same one, it uses all three.
func (x *erasure) membersBeside(unswept, other *machine, write bool) answer.Value {
	caller := newCaller(x.world)
	if other != unswept {
		caller.reachOnly(unswept, other)
	}
	b, head := x.payment(x.bystander, 32)
	r, done := new(request), false
	r.Map, r.Write, r.Timeout, r.Done = x.newestMap(), write, time.Second, func() { done = true }
	x.traffic.encode(r, b, head)
	caller.coordinator.Submit(&r.Call)
	x.mustAwait("the answer", func() bool { return done })
	return r.Values.At(featuresPerKey + members)
}

// expectOKBeside reads and writes through a replica that has yet to sweep and each of the others in turn, and then through all three.
func (x *erasure) expectOKBeside(t *testing.T, unswept *machine) {
	t.Helper()
	for i := range 30 {
		if got := x.membersBeside(unswept, x.machines[i%3], i%2 == 0); got != (answer.Value{Status: answer.OK, Value: 1}) {
			t.Fatalf("call %d got %+v for the device's members", i, got)
		}
	}
}

func (x *erasure) sweepAllBut(unswept *machine) {
	x.eraseWithoutSweeping()
	x.expect("before any sweep", 0, 63, erasing)
	for _, m := range x.machines {
		m.config.LongJob.Held = m == unswept
	}
	x.Run(5 * time.Second)
}

// Only a caller that also misses the key's other replica gets the flag, and that promptly. Each caller here makes one call, and so never finds out that it does.
func TestRuleAReplicaThatCannotSweepGivesItsValuesLast(t *testing.T) {
	t.Parallel()
	flagged := 0
	for number := range 3 {
		x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1}))
		unswept := x.machines[number]
		x.sweepAllBut(unswept)
		for i := range 30 {
			began, other := x.Now(), x.machines[i%3]
			got := x.membersBeside(unswept, other, i%2 == 0)
			if got == flaggedErasing && other != unswept && x.Now()-began < promptly {
				flagged++
			} else if got != (answer.Value{Status: answer.OK, Value: 1}) {
				t.Fatalf("call %d got %+v for the device's members", i, got)
			}
		}
		x.holdSweeps(false)
	}
	if flagged != 2*10 { // two replicas count the device, and each is once the caller's only one for it
		t.Errorf("%d calls were flagged", flagged)
	}
}

func TestOneReplicaThatCannotSweepFlagsNothingWhereNoKeysAreLeft(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, KeepsAllKeys: true}))
	x.sweepAllBut(x.machines[0])
	x.expectOKBeside(t, x.machines[0])

	defer kill(x.machines[1])()
	x.expectSpends("just as another dies", 0, 63, 1)
	x.Run(time.Second)
	x.expectSpends("while it is needed", 0, 63, 1)
	x.holdSweeps(false)
}

func TestOneReplicaThatCannotSweepFlagsNothingOnceCallersHaveMissedAnother(t *testing.T) {
	t.Parallel()
	for number := range 3 {
		x := newErasure(calmWorld(t, 3, 1))
		unswept := x.machines[number]
		x.sweepAllBut(unswept)
		for _, other := range x.machines {
			x.callThrough(takenOnForACallerWithin, unswept, other)
		}
		x.expectOKBeside(t, unswept)
		x.holdSweeps(false)
	}
}

func TestOneReplicaThatCannotSweepFlagsNothingWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	for number := range 3 {
		x := newErasure(calmWorld(t, 3, 1))
		unswept, sound := x.machines[number], x.machines[(number+1)%3]
		x.sweepAllBut(unswept)
		bringBack := kill(x.machines[(number+2)%3])
		x.Run(takenOnForACallerWithin)
		if got := x.membersBeside(unswept, sound, true); got != (answer.Value{Status: answer.OK, Value: 1}) {
			t.Errorf("beside n%d, the device's members are %+v", unswept.id, got)
		}
		bringBack()
		x.holdSweeps(false)
	}
}

// withOldErasures has more of them than a read looks for, all off the disks.
func withOldErasures(t *testing.T) *erasure {
	t.Helper()
	x := newErasure(calmWorld(t, 3, 1))
	many := event.TombstoneList{}.With(x.tombstone)
	for i := range 200 {
		many = many.With(event.Tombstone{Mark: x.hash("never used", i), At: x.began})
	}
	x.mustAwait("the tombstones", func() bool {
		x.operator.changeMap(func(next *cluster.Map) { next.SetTombstones(event.Sequence{}.With(many)) })
		return x.newestMap().Tombstones.Len() > 0
	})
	x.awaitOffDisk()
	return x
}

func TestOldErasuresFlagNothingWhileMostReplicasAreNew(t *testing.T) {
	t.Parallel()
	x := withOldErasures(t)
	for _, m := range x.machines[:2] {
		m.loseDisk()
		x.holdSweeps(true)
		x.awaitHealth("after a rebuild")
	}
	for range 30 {
		if got := x.figures()[2]; got.Status != answer.OK {
			t.Fatalf("the device's members are %+v", got)
		}
	}
	x.holdSweeps(false)
}

func TestManyErasuresFlagOnlyTheirOwnKeysUntilTheSweep(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	elsewhere, head := x.payment(x.bystander, 64)
	elsewhere.SetIdentifier(1, x.hash("another device"))
	x.traffic.exchange(elsewhere, head)
	x.Run(time.Second)
	must.Succeed(t, x.examiner.audit()) // it also puts the members in runs
	x.holdSweeps(true)
	x.eraseAmongMany()
	for _, when := range []string{"at first", "after a restart"} {
		x.Run(2 * time.Second)
		x.expect(when, 0, 63, erasing)
		if got := x.traffic.exchange(elsewhere, event.Head{})[featuresPerKey+members]; got != (answer.Value{Status: answer.OK, Value: 1}) {
			t.Errorf("%s, the other device's members are %+v", when, got)
		}
		for _, m := range x.machines {
			kill(m)()
		}
		x.holdSweeps(true)
		x.awaitHealth("after a restart")
	}
	x.holdSweeps(false)
	x.awaitOffDisk()
	x.expect("after the sweep", 0, 63, 1)
}

func TestOldErasuresFlagNothingWhileAReplicaIsRebuilt(t *testing.T) {
	t.Parallel()
	x := withOldErasures(t)
	x.machines[0].loseDisk()
	x.holdSweeps(true)
	x.awaitHealth("after the rebuild")
	x.expectOKBeside(t, x.machines[0])
	x.holdSweeps(false)
}

func TestALongListNeverFlagsAnotherKey(t *testing.T) {
	t.Parallel()
	for name, followersTake := range map[string]time.Duration{"alike": searchStep, "slow followers": 15 * searchStep} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eraseALongList(t, followersTake)
		})
	}
}

// searchStep is what each job of a leader's search takes, as on a large log.
const searchStep = 200 * time.Millisecond

func eraseALongList(t *testing.T, followersTake time.Duration) {
	t.Helper()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	elsewhere, head := x.payment(x.bystander, 64)
	elsewhere.SetIdentifier(1, x.hash("another device"))
	x.traffic.exchange(elsewhere, head)
	x.holdSweeps(true)
	for _, m := range x.machines {
		m.host.Delay(host.Batch, followersTake)
		if m.node.Replica(0).Leader() == m.id {
			m.host.Delay(host.Batch, searchStep)
		}
	}
	list := x.tombstone.Append(x.strangers(manyTombstones))
	for logged := 0; logged < list.Len() && x.Now() < time.Minute; logged = x.someReplica(0).Erasures().Logged {
		x.eraseABatchOf(list)
		if got := x.traffic.exchange(elsewhere, event.Head{})[featuresPerKey+members]; got != (answer.Value{Status: answer.OK, Value: 1}) {
			t.Fatalf("with %d tombstones logged, the other device's members are %+v", logged, got)
		}
		x.Run(20 * time.Millisecond)
	}
	x.Run(time.Second)
	x.expect("before the amendment", 0, 63, erasing)
	for _, m := range x.machines {
		m.host.Delay(host.Batch, 0)
	}
	x.holdSweeps(false)
	x.awaitOffDisk()
	x.expect("after it", 0, 63, 1)
}

func TestALongListIsSearchedForOnce(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	list := x.tombstone.Append(x.strangers(manyTombstones))
	for x.newestMap().Erased.Count < list.Len() && x.Now() < time.Minute {
		if logged := x.someReplica(0).Erasures().Logged; logged > 0 {
			t.Fatalf("%d tombstones have had a search of their own", logged)
		}
		x.eraseABatchOf(list)
		x.Run(900 * time.Millisecond)
	}
	x.awaitOffDisk()
}
