package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

// Each test here stages the schedule that one rule of the protocol is there for. Without the rule, the ledger finds a
// value too low; testdata/flaws shows that.

// A stage is a cluster with one shard, whose replicas can neither push nor fetch. An event that the leader lacks therefore stays unlogged.
type stage struct {
	*world
	leader    *machine
	followers []*machine
	spare     *machine
	event     *request
	builder   *event.Builder
	head      event.Head
}

func newStage(t *testing.T, seats int) *stage {
	t.Helper()
	return newStageOf(t, Options{Seed: 1, Seats: seats, Nodes: seats + 1, Shards: 1})
}

// newStageOf casts the nodes by their part in the first shard.
func newStageOf(t *testing.T, options Options) *stage {
	t.Helper()
	s := &stage{world: startCalmWorld(t, options)}
	s.gentle = false
	placed := s.layout.Shards[0].Seats
	for _, m := range s.machines {
		switch {
		case !slices.Contains(placed, m.id):
			s.spare = m
		case m.node.Replica(0).Leader() == m.id:
			s.leader = m
		default:
			s.followers = append(s.followers, m)
		}
	}
	atEnd(t, func() {
		s.network.hindered, s.callers[0].avoids, s.reader.avoids = nil, 0, 0
		clear(s.network.cut)
	})
	s.network.keepUnlogged()
	return s
}

func (c *caller) reachOnly(machines ...*machine) {
	c.avoids = ^uint64(0)
	for _, m := range machines {
		c.avoids &^= 1 << m.id
	}
}

// send starts a request for the stage's one event.
func (s *stage) send(then func(*request), to ...*machine) {
	if s.event == nil {
		s.event, s.builder, s.head = s.traffic.compose(s.Wall())
	}
	r, c := &request{group: s.event.group, keys: s.event.keys, attempt: s.event.attempt, declined: s.event.declined}, s.callers[0]
	r.Write = true
	c.reachOnly(to...)
	s.traffic.submit(c, r, s.builder, s.head, then)
	c.coordinator.Flush()
}

func (s *stage) storeOn(t *testing.T, machines ...*machine) {
	t.Helper()
	s.send(func(*request) {}, machines...)
	if !s.RunUntil(func() bool { return s.event.attempt.acknowledgedAt != never }, time.Second) {
		t.Fatal("the event wasn't acknowledged")
	}
}

// readFrom keeps reading the event's keys from some nodes, in both modes.
func (s *stage) readFrom(length time.Duration, machines ...*machine) {
	for end, strict := s.Now()+length, false; s.Now() < end; strict = !strict {
		s.Run(10 * time.Millisecond)
		r := &request{group: s.event.group, keys: s.event.keys}
		r.Strict = strict
		s.reader.reachOnly(machines...)
		s.traffic.submit(s.reader, r, new(event.Builder), event.Head{}, nil)
		s.reader.coordinator.Flush()
	}
}

// readUnawareFrom reads for half a second through ever new callers. One that has heard of a seat's new holder
// would itself turn down the old one's values.
func (s *stage) readUnawareFrom(machines ...*machine) {
	for range 10 {
		s.reader = newCaller(s.world)
		s.readFrom(50*time.Millisecond, machines...)
	}
}

func (m *machine) loseDisk() {
	m.kill()
	m.wipe()
	m.start()
}

func (s *stage) awaitServing(t *testing.T, m *machine) {
	t.Helper()
	serves := func() bool {
		r := m.node.Replica(0)
		return r != nil && withView(r, func(inspect.View) error { return nil }) == nil
	}
	if !s.RunUntil(serves, 3*time.Second) {
		t.Fatalf("n%d doesn't serve", m.id)
	}
}

// moveToSpare returns once the spare node has heard that it is to have a holder's seat.
func (s *stage) moveToSpare(holder *machine) {
	s.operator.moveSeat(0, slices.Index(s.layout.Shards[0].Seats, holder.id), s.spare.id)
	s.RunUntil(func() bool { return s.spare.node.Replica(0) != nil }, 3*time.Second)
}

// awaitNewHolder also tells the stage's caller of the spare. That can't fetch a frame that it missed, and would then never be covered.
func (s *stage) awaitNewHolder(t *testing.T) {
	t.Helper()
	s.awaitServing(t, s.spare)
	s.callers[0].learnMap()
}

func TestRuleAReplyDiesWithItsIncarnation(t *testing.T) {
	s := newStage(t, 3)
	late, lost := s.followers[0], s.followers[1]
	s.callers[0].connections[late.id-1].sentAt = s.Now() + 600*time.Millisecond
	s.send(func(*request) {}, late, lost)
	s.Run(3 * time.Millisecond)
	s.callers[0].reachOnly(late)
	lost.loseDisk()
	s.readFrom(time.Second, s.leader, lost)
}

func TestRuleANewHolderWaitsUntilWhatOthersHoldIsApplied(t *testing.T) {
	s := newStage(t, 3)
	s.storeOn(t, s.followers...)
	s.followers[0].loseDisk()
	s.readFrom(time.Second, s.leader, s.followers[0])
}

func TestRuleAMarkerIsForOneIncarnation(t *testing.T) {
	s := newStage(t, 3)
	slow, lost := s.followers[0], s.followers[1]
	s.network.hinderKind(hindrance{from: slow, kind: proposalMessage, delay: 2 * time.Second})
	lost.loseDisk()
	s.awaitServing(t, lost)
	s.Run(300 * time.Millisecond)
	s.storeOn(t, slow, lost)
	lost.loseDisk()
	s.readFrom(2*time.Second, s.leader, lost)
}

func TestRuleOnlyAServingHolderVouches(t *testing.T) {
	s := newStage(t, 5)
	s.storeOn(t, s.followers[:3]...)
	s.followers[0].loseDisk()
	s.followers[1].loseDisk()
	s.readFrom(time.Second, s.leader, s.followers[0], s.followers[3])
}

func TestRuleADuplicateWaitsForTheSync(t *testing.T) {
	s := newStage(t, 3)
	hung := s.followers[0]
	s.Run(time.Second) // the followers come level, so that their replies will fit
	hangDisk(hung)
	s.send(func(*request) {}, s.followers...) // it has a long timeout, and so is still there to be resent
	s.send(nil, s.followers...)
	s.Run(3 * time.Millisecond)
	// A retry is a row of its own. Only a resend finds its very copy pending, and a new link causes one.
	s.callers[0].coordinator.LinkDown(hung.id)
	s.callers[0].coordinator.LinkUp(hung.id)
	s.Run(5 * time.Millisecond)
	s.callers[0].reachOnly()
	kill(hung)()
	s.readFrom(time.Second, s.leader, hung)
}

func TestRuleAReplacedHolderCountsForNothing(t *testing.T) {
	for _, unaware := range []bool{true, false} {
		s := newStage(t, 3)
		zombie := s.followers[0]
		s.moveToSpare(zombie)
		s.network.hinderKind(hindrance{to: zombie, kind: otherItem}) // a new map would have it delete its replica
		if unaware {
			isolate(zombie)
		}
		s.awaitServing(t, s.spare)
		s.storeOn(t, s.spare, s.followers[1])
		s.readUnawareFrom(s.leader, zombie)
	}
}

func TestRuleAnOldHolderDrainsBeforeItVouches(t *testing.T) {
	s := newStage(t, 3)
	s.storeOn(t, s.followers...)
	s.moveToSpare(s.followers[0])
	s.readFrom(2*time.Second, s.leader, s.spare)
}

func TestRuleAReplacedHolderProvesNoAge(t *testing.T) {
	s := newStage(t, 5)
	zombie, lagging := s.followers[0], s.followers[1]
	s.useKeysOf(lagging)
	catchUp := s.network.hinderKind(hindrance{to: lagging, kind: raftMessage})
	s.moveToSpare(zombie)
	cutLinks(zombie, "cut from all but one", true, true, []*machine{s.leader, s.spare, s.followers[2], s.followers[3]})
	s.awaitNewHolder(t)
	s.storeOn(t, s.spare, s.followers[2], s.followers[3])
	s.Run(400 * time.Millisecond)
	catchUp()
	s.readFrom(time.Second, lagging)
}

func TestRuleAMajorityOfUnprovenDisksWaits(t *testing.T) {
	s := newStage(t, 3)
	old := s.followers[0]
	backup := old.disk.Clone()
	s.storeOn(t, s.followers...)
	for _, m := range s.machines {
		m.cutPower()
	}
	old.disk = backup
	old.start()
	s.leader.start()
	s.readFrom(3*time.Second, s.leader, old)
}
