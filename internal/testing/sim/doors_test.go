package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// doorGap is longer than the network's delays, so that frames which are sent together are joined.
const doorGap = time.Millisecond

// A doorway is a cluster whose callers all use one door of each shard.
type doorway struct{ *world }

func newDoorway(t *testing.T, options Options) doorway {
	t.Helper()
	options.Seed, options.Seats, options.DoorGap = 1, 3, doorGap
	d := doorway{startCalmWorld(t, options)}
	for _, c := range d.callers {
		d.admit(c)
	}
	return d
}

// doorOf returns the node whose door a shard's frames take. It differs for neighbouring shards on the same nodes.
func (d doorway) doorOf(shard cluster.ShardID) *machine {
	seats := slices.Sorted(slices.Values(d.layout.Shard(shard).Seats))
	return d.machines[seats[int(shard)%len(seats)]-1]
}

// admit has a caller ask every shard, and hear of the doors. Its frames then go through them for most of a second.
func (d doorway) admit(c *caller) {
	for round := range 3 {
		for n := range 8 * len(d.layout.Shards) {
			d.traffic.plainCall(c, round<<10+n, false, ignore)
			d.Run(time.Millisecond)
		}
		d.Run(20 * time.Millisecond)
	}
	for _, s := range d.layout.Shards {
		for _, id := range s.Seats {
			if id != d.doorOf(s.ID).id {
				_ = c.end.Receive(id, wire.DoorState{Shard: s.ID}.Append(nil)) // it is well formed
			}
		}
	}
}

// together has the frames of some calls reach their doors while those are gathering.
func (d doorway) together(send ...func()) {
	for n := range 4 * len(d.layout.Shards) {
		d.traffic.plainCall(d.callers[2], n, false, ignore)
	}
	frames := d.doorOf(0).node.Traffic().Door.Frames
	d.RunUntil(func() bool { return d.doorOf(0).node.Traffic().Door.Frames > frames }, 10*time.Millisecond)
	for _, each := range send {
		each()
	}
}

func (d doorway) parts() (parts, frames uint64) {
	for _, m := range d.machines {
		if m.up() {
			totals := m.node.Traffic().Door
			parts, frames = parts+totals.Parts, frames+totals.Frames
		}
	}
	return parts, frames
}

// writeOn sends a new event whose two keys are on the given shards.
func (d doorway) writeOn(c *caller, shards [keyFields]cluster.ShardID) {
	for {
		d.ledger.addGroup()
		r, b, head := d.traffic.compose(d.Wall())
		d.traffic.setKeys(r, b)
		r.Map, r.Strict = d.layout, false
		if d.traffic.encode(r, b, head); d.shardOf(r, 0) == shards[0] && d.shardOf(r, 1) == shards[1] {
			d.traffic.submit(c, r, b, head, func(*request) {})
			c.coordinator.Flush()
			return
		}
	}
}

// The ledger checks each value, also of the windows that calls choose.
func TestRuleADoorGivesEachCallerItsOwnValues(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 2})
	d.network.offers = map[cluster.ShardID]int{}
	partsBefore, framesBefore := d.parts()
	for range 40 {
		for _, c := range d.callers {
			d.traffic.write(c)
			d.traffic.read(c, d.ledger.someGroup(), [keyFields]int{}, nil)
		}
		d.Run(2 * time.Millisecond)
	}
	d.Run(2 * time.Second)
	if parts, frames := d.parts(); parts-partsBefore < 200 || 4*(frames-framesBefore) > 3*(parts-partsBefore) {
		t.Errorf("the doors made %d frames of %d", frames-framesBefore, parts-partsBefore)
	}
	if len(d.network.offers) > 0 {
		t.Errorf("though every frame was confirmed, the shards were sent %v bytes of offers", d.network.offers)
	}
}

func TestRuleADoorsFaultCostsOnlyAHedge(t *testing.T) {
	t.Parallel()
	faults := map[string]fault{
		"paused": pause, "killed": kill,
		"unheard by its peers": func(m *machine) func() { return m.w.network.hinderKind(hindrance{from: m, kind: doorRequest}) },
		"with a wrong clock": func(m *machine) func() {
			m.host.SetClockOffset(time.Hour)
			return func() { m.host.SetClockOffset(0) }
		},
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDoorway(t, Options{Nodes: 3, Shards: 1})
			c, longest, stored := newCaller(d.world), time.Duration(0), 0
			write := func(n int) {
				began := d.Now()
				d.traffic.plainCall(c, n, true, func(call *coordinator.Call) {
					if longest = max(longest, d.Now()-began); call.Outcome == answer.Stored && !call.Duplicate {
						stored++
					}
				})
				d.Run(time.Millisecond)
			}
			for n := range 100 {
				write(n)
			}
			usual := longest
			var used *machine
			for _, m := range d.machines { // the one that this caller prefers
				if before := m.node.Traffic().Door.Parts; d.traffic.record(c) != nil && m.node.Traffic().Door.Parts > before {
					used = m
				}
			}
			defer strike(used)()
			other := d.machines[int(used.id)%len(d.machines)].node
			framesBefore := other.Traffic().Frames
			for n := range 500 {
				write(100 + n)
			}
			if d.Run(time.Second); stored != 600 || longest > 4*usual {
				t.Errorf("%d of 600 were stored. The longest took %v, and %v before the fault", stored, longest, usual)
			}
			if frames := other.Traffic().Frames - framesBefore; frames > 520 {
				t.Errorf("500 calls took %d frames", frames)
			}
		})
	}
}

// A call's answer takes about a millisecond here.
func TestAPausedDoorCostsHurriedCallsFewTimeouts(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1})
	d.gentle = false
	outcomes := map[answer.Outcome]int{}
	for n := range 400 {
		if n == 200 {
			defer pause(d.doorOf(0))()
		}
		d.traffic.plainCallWithin(4*time.Millisecond, d.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
		d.Run(time.Millisecond)
	}
	if d.Run(time.Second); outcomes[answer.Stored] < 397 {
		t.Errorf("400 writes ended as %v", outcomes)
	}
}

// The examiner requires the dead caller's event on both its keys.
func TestRuleADoorsFrameIsConfirmedOnlyByAllItsParts(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][keyFields]cluster.ShardID{"one that is confirmed": {0, 1}, "one that needs no confirming": {0, 0}} {
		t.Run("beside "+name, func(t *testing.T) {
			t.Parallel()
			d := newDoorway(t, Options{Nodes: 3, Shards: 2})
			d.gentle = false
			living, dying := d.callers[0], d.callers[1]
			dying.reachOnly(d.doorOf(0))
			d.together(func() { d.writeOn(living, others) }, func() {
				dying.connections[d.doorOf(0).id-1].sentAt = living.connections[d.doorOf(0).id-1].sentAt + time.Microsecond
				d.writeOn(dying, [keyFields]cluster.ShardID{0, 1})
				dying.host.Kill()
			})
			d.callers[1] = newCaller(d.world)
		})
	}
}

// Every joined frame has an event of the stalled shard, and events that the two others share.
func TestWhileAShardStallsTheOthersDoorsHaveNothingDeliveredToEachOther(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 9, Shards: 3})
	d.gentle, d.network.offers = false, map[cluster.ShardID]int{}
	for _, id := range d.layout.Shards[2].Seats {
		defer pause(d.machines[id-1])()
	}
	for range 5 {
		d.together(func() { d.writeOn(d.callers[0], [keyFields]cluster.ShardID{0, 1}) }, func() { d.writeOn(d.callers[1], [keyFields]cluster.ShardID{0, 2}) })
		d.Run(10 * time.Millisecond)
	}
	d.Run(2 * time.Second)
	if offers := d.network.offers; offers[0]+offers[1] > 0 || offers[2] == 0 {
		t.Errorf("the shards were sent %v bytes of offers", offers)
	}
}

// loseLink lets what the caller has sent arrive.
func (c *caller) loseLink(m *machine) {
	c.connections[m.id-1] = nil
	c.end.LinkDown(m.id)
}

func (w *world) setAllClocks(offset time.Duration) {
	for _, m := range w.machines {
		m.host.SetClockOffset(offset)
	}
}

func TestRuleAWriteWhoseDoorIsLostIsNotRefused(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1})
	c, door := d.callers[0], d.doorOf(0)
	d.gentle = false
	var outcome answer.Outcome
	d.traffic.plainCall(c, 0, true, func(call *coordinator.Call) { outcome = call.Outcome })
	c.coordinator.Flush()
	for _, conn := range c.connections {
		conn.sentAt = d.Now() + 100*time.Millisecond
	}
	c.loseLink(door)
	d.Run(50 * time.Millisecond) // the replicas have it by now, and decline every later send
	d.setAllClocks(time.Hour)
	defer d.setAllClocks(0)
	if d.Run(2 * time.Second); outcome != answer.Unknown {
		t.Errorf("a write that its door had passed on was %s", outcome)
	}
}

func TestAWriteThatADoorTurnsAwayAndAllReplicasDeclineIsRefused(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1})
	d.gentle = false
	d.setAllClocks(time.Hour)
	defer d.setAllClocks(0)
	if r := d.traffic.record(d.callers[0]); r.Outcome != answer.Refused || r.Values.At(0).Reason != answer.ClockSkew {
		t.Errorf("the write was %s, with %+v", r.Outcome, r.Values.At(0))
	}
}

func TestRuleEveryReplicaChecksTheClockOfEachPart(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1})
	d.gentle = false
	for d.Run(time.Second); d.Wall()%1000 != 900; {
		d.Run(time.Millisecond)
	}
	for _, c := range d.callers {
		d.admit(c)
	}
	tolerable, door := time.Duration(2000-d.Wall()%1000)*time.Millisecond-time.Second, d.doorOf(0)
	door.host.SetClockOffset(tolerable)
	defer door.host.SetClockOffset(0)
	var outcome answer.Outcome
	write := func(c *caller, offset time.Duration) func() {
		return func() {
			c.host.SetClockOffset(offset)
			d.traffic.plainCallWithin(20*time.Millisecond, c, int(offset), true, func(call *coordinator.Call) {
				if offset > time.Second {
					outcome = call.Outcome
				}
			})
		}
	}
	d.together(write(d.callers[0], tolerable), write(d.callers[1], tolerable+700*time.Millisecond))
	if d.Run(time.Second); outcome != answer.Unknown {
		t.Errorf("a write from a clock that only its door allows was %s", outcome)
	}
}

// replayThroughDoor has a caller who has yet to hear of the erasure send an erased payment again, with a new time.
func replayThroughDoor(t *testing.T, meanwhile func(doorway, *caller)) {
	t.Helper()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1})
	x, unaware := newErasure(d.world), d.callers[0]
	x.erase()
	x.awaitOffDisk()
	d.gentle = false
	d.admit(d.callers[1])
	d.admit(d.callers[2])
	unaware.reachOnly() // its next frame goes directly, and would bring it the map
	d.traffic.plainCallWithin(time.Millisecond, unaware, 0, false, ignore)
	d.Run(2 * time.Millisecond)
	unaware.avoids = 0
	d.together(func() {
		d.traffic.plainCall(d.callers[1], 0, true, ignore)
		d.callers[1].coordinator.Flush()
		unaware.connections[d.doorOf(0).id-1].sentAt = d.callers[1].connections[d.doorOf(0).id-1].sentAt + time.Microsecond
		r := &request{}
		r.Map, r.Write, r.Timeout, r.Done = d.layout, true, time.Second, func() {}
		b, head := x.cardPayment("payment 1", d.Wall())
		d.traffic.encode(r, b, head)
		unaware.coordinator.Submit(&r.Call)
		meanwhile(d, unaware)
	})
	d.Run(2 * time.Second)
	if err := x.returned(); err != nil {
		t.Error(err)
	}
}

func TestRuleAPartIsCheckedAgainstTheTombstonesThatItsCallerLacks(t *testing.T) {
	t.Parallel()
	replayThroughDoor(t, func(doorway, *caller) {})
}

func TestRuleAHedgeIsCheckedAgainstNewTombstones(t *testing.T) {
	t.Parallel()
	replayThroughDoor(t, func(d doorway, c *caller) {
		c.reachOnly()
		c.coordinator.Flush()
		c.avoids = 0
		c.coordinator.SetMap(d.newestMap())
		c.loseLink(d.doorOf(0))
	})
}

// Forty coordinators send a lone row every 1.6 ms, which is 25,000 requests a second.
func TestManyCoordinatorsOpenTheDoorsAndKeepThemOpen(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	var callers []*caller
	for range 40 {
		callers = append(callers, newCaller(w))
	}
	framesIn := func(length time.Duration) (calls int, frames uint64) {
		before := w.machines[0].node.Traffic().Frames
		for end := w.Now() + length; w.Now() < end; calls++ {
			w.traffic.plainCall(callers[calls%len(callers)], calls%10, false, ignore)
			w.Run(40 * time.Microsecond)
		}
		return calls, w.machines[0].node.Traffic().Frames - before
	}
	framesIn(time.Second)
	var before []uint64
	for _, m := range w.machines {
		before = append(before, m.node.Traffic().Door.Parts)
	}
	calls, frames := framesIn(time.Second / 2)
	for i, m := range w.machines {
		if parts := m.node.Traffic().Door.Parts - before[i]; frames > uint64(calls)*3/5 || parts < uint64(calls)/6 {
			t.Errorf("%d calls took %d frames, and %d of them the door of n%d", calls, frames, parts, m.id)
		}
	}
	w.Run(time.Second)
	for _, c := range callers {
		w.traffic.record(c) // which hears that its door has shut
	}
	if calls, frames := framesIn(10 * time.Millisecond); frames < uint64(calls)*9/10 {
		t.Errorf("after a quiet second, %d calls took %d frames", calls, frames)
	}
}

func TestAFloodThroughADoorGetsNoLightCallersWriteDeclined(t *testing.T) {
	t.Parallel()
	d := newDoorway(t, Options{Nodes: 3, Shards: 1, Memory: 512 << 10, Unlogged: 64 << 10})
	d.gentle = false
	defer d.holdStreams()()
	events, _ := d.plainEvents(4000)
	light, sent := map[answer.Outcome]int{}, 0
	for some := range slices.Chunk(events, 200) {
		for few := range slices.Chunk(some, 4) {
			d.Run(doorGap / 2)
			d.callers[1].flood(few, 0)
		}
		sent++
		d.traffic.plainCallWithin(20*time.Millisecond, d.callers[0], sent, true, func(c *coordinator.Call) { light[c.Outcome]++ })
	}
	if d.Run(time.Second); light[answer.Stored] != sent {
		t.Errorf("the light caller's %d writes ended as %v", sent, light)
	}
	status := d.machines[0].node.Replica(0).Status()
	if held := status.PendingRows + int(status.Counts.StreamBehind); held > len(events)/2 {
		t.Errorf("the replica holds %d of the flood's %d rows", held, len(events))
	}
}
