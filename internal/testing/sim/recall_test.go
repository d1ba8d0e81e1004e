package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// cardPayment has no key but the card.
func (x *erasure) cardPayment(id string, time int64) (*event.Builder, event.Head) {
	b := new(event.Builder)
	b.SetIdentifier(0, x.card)
	b.SetInteger(amountField, 1)
	return b, event.Head{ID: id, Time: time, Version: 1}
}

// restoreWithoutCard imports some ids as a backup has them that was taken after the erasure.
func (x *erasure) restoreWithoutCard(t *testing.T, ids ...string) {
	t.Helper()
	x.restoreAt(t, x.began, ids...)
}

func (x *erasure) restoreAt(t *testing.T, time int64, ids ...string) {
	t.Helper()
	var events [][]byte
	for _, id := range ids {
		b := new(event.Builder)
		b.SetInteger(amountField, 1)
		events = append(events, b.Append(nil, x.hasher, event.Head{ID: id, Time: time, Version: 1}))
	}
	var outcome []error
	m := x.machines[0]
	m.host.After(0, func() { m.node.StartImport(events, func(err error) { outcome = append(outcome, err) }) })
	if x.mustAwait("the import", func() bool { return outcome != nil }); outcome[0] != nil {
		t.Fatal(outcome[0])
	}
}

func TestARestoredEventThatLostItsOnlyKeyStaysErased(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 4))
	x.erase()
	x.awaitOffDisk()
	ids := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	x.restoreWithoutCard(t, ids...)
	for _, id := range ids[:4] {
		x.traffic.exchange(x.cardPayment(id, x.Wall()))
	}
	x.recomputeAll()
	for _, id := range ids[4:] {
		x.traffic.exchange(x.cardPayment(id, x.Wall()))
	}
	x.expect("after the replays", 0, 63, 1)
	x.traffic.exchange(x.cardPayment("new", x.Wall()))
	x.expect("after a new event", 1, 63, 1)
}

// A backup's rows are in no order.
func TestAReplayStaysErasedIfItsFirstCopyWasRestoredAfterManyOthers(t *testing.T) {
	t.Parallel()
	for where, recomputes := range map[string][2]bool{"RAM": {}, "one run": {false, true}, "two runs": {true, true}, "a run and RAM": {true, false}} {
		x := newErasure(calmWorld(t, 3, 1))
		x.erase()
		x.awaitOffDisk()
		x.Run(5 * time.Second)
		leaveRAM := func(due bool) {
			if due {
				x.recomputeAll()
				for _, m := range x.machines {
					kill(m)()
				}
				x.awaitHealth("after a restart")
			}
		}
		for range 6 {
			x.restoreAt(t, x.Wall(), "a")
		}
		leaveRAM(recomputes[0])
		x.restoreWithoutCard(t, "a")
		leaveRAM(recomputes[1])
		x.traffic.exchange(x.cardPayment("a", x.Wall()))
		if err := x.returned(); err != nil {
			t.Errorf("with the copies in %s, %v", where, err)
		}
	}
}

// splitByID returns an id whose shard isn't the card's, and those two shards.
func (x *erasure) splitByID() (id string, ofID, ofCard *cluster.Shard) {
	for n, layout := 0, x.newestMap(); ; n++ {
		b, head := x.cardPayment(fmt.Sprint("id ", n), x.began)
		var e event.Event
		_ = e.Decode(b.Append(nil, x.hasher, head)) // it was just encoded
		if byID, byCard := layout.ShardOf(e.Copy.ID()), layout.Split(nil, &e)[0].Shard; byID != byCard {
			return head.ID, layout.Shard(byID), layout.Shard(byCard)
		}
	}
}

func (x *erasure) pauseMajority(shard *cluster.Shard, pause time.Duration) {
	x.gentle = false
	for _, id := range shard.Seats[:2] {
		process := x.machines[id-1].host
		process.Pause()
		x.After(pause, process.Resume)
	}
}

func TestARecallWaitsForAKeysShardThoughTheIDsHasAnswered(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	id, _, ofCard := x.splitByID()
	x.traffic.exchange(x.cardPayment(id, x.began))
	x.erase()
	x.awaitOffDisk()
	x.pauseMajority(ofCard, time.Second)
	x.traffic.exchange(x.cardPayment(id, x.Wall()))
	x.awaitHealth("after the pause")
	x.expect("after the replay", 0, 63, 1)
}

func (x *erasure) returned() error {
	x.awaitHealth("after the replay")
	x.awaitOffDisk()
	if got := x.figures()[0]; got != (answer.Value{Status: answer.OK}) {
		return fmt.Errorf("the erased card has spent %+v", got)
	}
	return nil
}

// payOnce makes one call with the card.
func (x *erasure) payOnce(id string, timeout time.Duration) *request {
	r, done := new(request), false
	r.Map, r.Write, r.Timeout, r.Done = x.newestMap(), true, timeout, func() { done = true }
	b, head := x.cardPayment(id, x.Wall())
	x.traffic.encode(r, b, head)
	newCaller(x.world).coordinator.Submit(&r.Call)
	x.mustAwait("the answer", func() bool { return done })
	return r
}

func (x *erasure) killMajority(shard *cluster.Shard) {
	x.gentle = false
	for _, id := range shard.Seats[:2] {
		x.machines[id-1].kill()
	}
	x.Run(2 * time.Second)
}

func TestARestoredEventStaysErasedWhileItsOnlyShardIsAway(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	x.erase()
	x.awaitOffDisk()
	id, ofID, _ := x.splitByID()
	x.restoreWithoutCard(t, id)
	expectRefused := func(when string) {
		r := x.payOnce(id, time.Second)
		if got := r.Values.At(spend); r.Outcome != answer.Refused || got.Status != answer.Stale || got.Value != 1 {
			t.Errorf("while the shard is %s, the replay is %s, and its card has %+v", when, r.Outcome, got)
		}
	}
	x.pauseMajority(ofID, 3*time.Second)
	expectRefused("silent")
	x.Run(3 * time.Second)
	x.awaitHealth("after the pause")
	x.killMajority(ofID)
	expectRefused("down")
	x.awaitHealth("after the outage")
	x.traffic.exchange(x.cardPayment(id, x.Wall()))
	if err := x.returned(); err != nil {
		t.Error(err)
	}
}

// replayPastALaggard has a caller with an old map replay an erased event, while one of three nodes gets no messages of some kinds.
func replayPastALaggard(t *testing.T, lost ...byte) error {
	t.Helper()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	for _, kind := range lost {
		x.network.hinderKind(hindrance{to: x.machines[2], kind: kind})
	}
	x.erase()
	x.mustAwait("the tombstone", func() bool {
		return x.machines[0].node.Map().Tombstones.Len() > 0 && x.machines[1].node.Map().Tombstones.Len() > 0
	})
	x.Run(500 * time.Millisecond)
	x.sendAgain(1)
	x.network.hindered = nil
	x.awaitOffDisk()
	return x.returned()
}

func TestAReplicaWhoseLogLacksATombstoneStoresNoReplay(t *testing.T) {
	t.Parallel()
	if err := replayPastALaggard(t, raftMessage); err != nil {
		t.Error(err)
	}
}

func TestANodeWhoseMapLacksATombstoneStoresNoReplay(t *testing.T) {
	t.Parallel()
	const forNoShard = 0 // as a map is
	if err := replayPastALaggard(t, raftMessage, forNoShard); err != nil {
		t.Error(err)
	}
}

func TestAReplayStaysErasedAfterItsKeysHaveChanged(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 8))
	ids := []string{"a", "b", "c", "d"}
	for _, id := range ids {
		x.traffic.exchange(x.cardPayment(id, x.began))
	}
	x.erase()
	x.awaitOffDisk()
	for repeats := 2; repeats <= 3; repeats++ { // each makes other keys, on other shards
		wanted := x.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By[:1], repeats) })
		x.mustAwait("the change", func() bool {
			x.operator.applyFeatures(wanted)
			return x.newestMap().LatestFeatures().Matches(wanted)
		})
		x.operator.awaitRollout()
		for _, id := range ids {
			x.payOnce(id, time.Second)
		}
		if x.awaitHealth("after the replays"); x.holders(x.card) != nil {
			t.Fatalf("the hash is in %v", x.holders(x.card))
		}
	}
}

// eraseAlso adds a second tombstone.
func (x *erasure) eraseAlso(identifier event.Hash) {
	second := event.Tombstone{Mark: x.hasher.Marker().Mark(identifier), At: x.Wall()}
	x.mustAwait("the second tombstone", func() bool {
		x.operator.changeMap(func(next *cluster.Map) {
			next.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(x.tombstone).With(second)))
		})
		return x.newestMap().Tombstones.Len() == 2
	})
	x.Run(2 * time.Second)
}

func TestARecallBeginsAgainWhenItsMapGainsATombstone(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, time.Second} { // so that it learns the map with an answer, or before a retry
		x := newErasure(calmWorld(t, 3, 1))
		x.erase()
		x.awaitOffDisk()
		x.traffic.exchange(x.cardPayment("returned", x.Wall()))
		caller, former := newCaller(x.world), x.newestMap()
		caller.coordinator.SetMap(former)
		x.eraseAlso(x.card)

		r, done := new(request), false
		r.Map, r.Write, r.Timeout, r.Done = former, true, 3*time.Second, func() { done = true }
		b, head := x.cardPayment("returned", x.Wall())
		x.traffic.encode(r, b, head)
		if pause > 0 {
			x.pauseMajority(&former.Shards[0], pause)
		}
		caller.coordinator.Submit(&r.Call)
		x.mustAwait("the answer", func() bool { return done })
		if err := x.returned(); err != nil || r.Outcome != answer.Stored {
			t.Errorf("after a pause of %v the replay is %s: %v", pause, r.Outcome, err)
		}
	}
}

func TestAShardThatTellsOfOneLossDoesNotEndARecallOfTwo(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	id, _, ofCard := x.splitByID()
	member := x.hash("erased later")
	send := func(time int64) {
		b, head := x.cardPayment(id, time)
		b.SetIdentifier(memberField, member)
		x.traffic.exchange(b, head)
	}
	send(x.began)
	x.erase()
	x.awaitOffDisk()
	send(x.Wall()) // without its key, this copy goes to the id's shard
	x.eraseAlso(member)
	x.pauseMajority(ofCard, time.Second)
	send(x.Wall())
	if err := x.returned(); err != nil {
		t.Error(err)
	}
}

func TestARecallThatWaitsForOneShardTakesNoRoomAtAnother(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	x.erase()
	x.awaitOffDisk()
	id, ofID, _ := x.splitByID()
	x.pauseMajority(ofID, time.Second)
	r, caller := new(request), newCaller(x.world)
	r.Map, r.Write, r.Timeout, r.Done = x.newestMap(), true, 3*time.Second, func() {}
	b, head := x.cardPayment(id, x.Wall())
	x.traffic.encode(r, b, head)
	caller.coordinator.Submit(&r.Call)
	x.Run(600 * time.Millisecond)
	if waits := caller.coordinator.InFlight(0, 0) + caller.coordinator.InFlight(0, 1); waits != 1 {
		t.Errorf("it waits for %d shards", waits)
	}
	x.Run(3 * time.Second)
	x.awaitHealth("after the pause")
}
