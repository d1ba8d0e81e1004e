package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A trickle is erasures that come one at a time, while a caller reads a device that none of them concerns.
type trickle struct {
	*erasure
	other    *event.Builder
	list     event.TombstoneList
	cameAt   []time.Duration
	inEffect int
	slowest  time.Duration // from the map to the logs
	rounds   int           // in which some took effect
}

// newTrickle holds the amendments back, as on a large log, and gives each step of a search some time.
func newTrickle(t *testing.T) *trickle {
	t.Helper()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 1))}
	x.gentle = false
	other, head := x.payment(x.bystander, 64)
	other.SetIdentifier(1, x.hash("another device"))
	x.other = other
	x.traffic.exchange(other, head)
	x.holdSweeps(true)
	for i, m := range x.machines {
		m.host.Delay(host.Batch, time.Duration(1+i)*searchStep/2)
	}
	return x
}

// run erases nothing if every is zero.
func (x *trickle) run(t *testing.T, lasts, every time.Duration) {
	t.Helper()
	for end, next := x.Now()+lasts, x.Now(); x.Now() < end; x.Run(50 * time.Millisecond) {
		if every != 0 && x.Now() >= next {
			x.list, next = slices.Concat(x.list, x.strangers(1)), next+every
			x.eraseABatchOf(x.list)
		}
		x.readOther(t)
		x.follow()
	}
}

func (x *trickle) readOther(t *testing.T) {
	t.Helper()
	if got := x.traffic.exchange(x.other, event.Head{})[featuresPerKey+members]; got != (answer.Value{Status: answer.OK, Value: 1}) {
		t.Fatalf("with %d tombstones in effect, the other device's members are %+v", x.inEffect, got)
	}
}

func (x *trickle) follow() {
	for len(x.cameAt) < x.newestMap().Erased.Count {
		x.cameAt = append(x.cameAt, x.Now())
	}
	if logged := x.someReplica(0).Erasures().Logged; logged > x.inEffect {
		x.slowest, x.inEffect, x.rounds = max(x.slowest, x.Now()-x.cameAt[x.inEffect]), logged, x.rounds+1
	}
}

func (x *trickle) end() {
	x.holdSweeps(false)
	x.awaitOffDisk()
}

// Each round has the replicas go through the rows that their runs lack.
func TestRuleTenErasuresASecondTakeEffectInARoundASecond(t *testing.T) {
	t.Parallel()
	const seconds = 20
	x := newTrickle(t)
	x.run(t, seconds*time.Second, time.Second/10)
	x.run(t, 5*time.Second, 0)
	if x.inEffect < 10*seconds || x.slowest > 5*time.Second || x.rounds > seconds+1 {
		t.Errorf("%d took effect in %d rounds, the slowest after %v", x.inEffect, x.rounds, x.slowest)
	}
	x.end()
}

// Each read of a distinct count looks for the members of every tombstone that is in effect and hasn't been searched for.
func TestRuleOnlyAFewErasuresTakeEffectWithoutASearch(t *testing.T) {
	t.Parallel()
	x := newTrickle(t)
	for _, m := range x.machines {
		m.host.Hold(host.Batch)
	}
	x.run(t, 30*time.Second, 3*time.Second)
	if x.inEffect != 4 || x.slowest > 3*time.Second {
		t.Errorf("%d took effect, the slowest after %v", x.inEffect, x.slowest)
	}
	for _, m := range x.machines {
		m.host.Release(host.Batch)
	}
	if x.run(t, 5*time.Second, 0); x.inEffect != x.list.Len() {
		t.Errorf("after the searches, %d of %d are in effect", x.inEffect, x.list.Len())
	}
	x.end()
}

func TestErasuresLeaveTheDisksWhileMoreKeepComing(t *testing.T) {
	t.Parallel()
	x := newTrickle(t)
	x.holdSweeps(false)
	x.run(t, 30*time.Second, time.Second/10)
	for _, m := range x.machines {
		if status := m.node.Status(); status.ErasuresOffDisk() == 0 {
			t.Errorf("n%d has purged its write-ahead log of %d, and its replica has %+v", m.id, status.WALErasures, status.Shards[0].Erasures)
		}
	}
	x.end()
}

func TestAShardIsAddedWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Reshards: true}))}
	x.gentle = false
	added := func() bool { return len(x.newestMap().Shards) == 2 && x.resharded() }
	for end, asked := x.Now()+time.Minute, false; !added() && x.Now() < end; x.Run(time.Second / 10) {
		x.list = slices.Concat(x.list, x.strangers(1))
		if x.eraseABatchOf(x.list); !asked {
			x.operator.fixShards(2)
			asked = true
		}
	}
	if !added() {
		t.Errorf("after %d erasures, the map is %s", x.list.Len(), x.newestMap().Encode())
	}
	x.end()
}

// eraseUntil has erasures come faster than they are amended for, until done holds or two minutes have passed.
func (x *trickle) eraseUntil(done func() bool) bool {
	x.gentle = false
	for _, m := range x.machines {
		m.host.Delay(host.Stream, 2*time.Second)
	}
	for end := x.Now() + 2*time.Minute; !done() && x.Now() < end; x.Run(time.Second / 4) {
		x.list = slices.Concat(x.list, x.strangers(1))
		x.eraseABatchOf(x.list)
	}
	return done()
}

// hurry takes back the delay of eraseUntil, and waits for the sweeps.
func (x *trickle) hurry() {
	for _, m := range x.machines {
		m.host.Delay(host.Stream, 0)
	}
	x.awaitOffDisk()
}

func TestAnEmptiedNodeGetsReadyWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 1))}
	x.eraseUntil(func() bool { return x.someReplica(0).Erasures().Logged > 10 })
	emptied := x.machines[0]
	emptied.loseDisk()
	if !x.eraseUntil(func() bool { r := emptied.node.Replica(0); return r != nil && r.Ready() }) {
		t.Errorf("after %d erasures, its status is %+v", x.list.Len(), emptied.status())
	}
	x.hurry()
}

func TestAmendmentsThatFollowEachOtherLeaveTheSweepItsTurn(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 1))}
	status := x.someReplica(0).Erasures
	if !x.eraseUntil(func() bool { return status().Swept > 0 }) {
		t.Errorf("%d are in effect, and none is swept", status().Logged)
	}
	x.hurry()
}

func TestAmendmentsThatFollowEachOtherLeaveAnotherShardItsTurn(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 2))}
	x.eraseUntil(func() bool { return false })
	node := x.machines[0].node
	one, other := node.Replica(0).Status().Counts.Recomputes, node.Replica(1).Status().Counts.Recomputes
	if few, many := min(one, other), max(one, other); many > 3*few {
		t.Errorf("one shard has recounted %d times, and the other only %d", many, few)
	}
	x.hurry()
}

// Each round holds the stream while the rows that it lacks are corrected, which here takes longer than the erasures are apart.
func TestRoundsOfErasuresLeaveTheStreamAndTheAmendmentTheirTurns(t *testing.T) {
	t.Parallel()
	x := &trickle{erasure: newErasure(calmWorld(t, 3, 1))}
	delay := func(by time.Duration) {
		for _, m := range x.machines {
			m.host.Delay(host.Pressing, by)
		}
	}
	delay(3 * time.Second)
	amended := func(m *machine) bool { return m.node.Replica(0).Inspector().Amended > 10 }
	if !x.eraseUntil(func() bool { return x.everyMachine(amended) }) {
		t.Errorf("after %d erasures, the counts are %+v", x.list.Len(), x.someReplica(0).Status().Counts)
	}
	delay(0)
	x.hurry()
}
