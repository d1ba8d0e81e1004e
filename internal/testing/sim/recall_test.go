package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/knownbug"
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
	var events [][]byte
	for _, id := range ids {
		b := new(event.Builder)
		b.SetInteger(amountField, 1)
		events = append(events, b.Append(nil, x.hasher, event.Head{ID: id, Time: x.began, Version: 1}))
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
	if got := x.figures()[0]; got.Status == answer.OK && got.Value != 0 {
		return fmt.Errorf("the erased card has spent %d", got.Value)
	}
	return nil
}

func TestKnownBugARestoredEventReturnsWhileItsOnlyShardIsSilent(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	x.erase()
	x.awaitOffDisk()
	id, ofID, _ := x.splitByID()
	x.restoreWithoutCard(t, id)
	x.pauseMajority(ofID, 3*time.Second)
	x.traffic.exchange(x.cardPayment(id, x.Wall()))
	knownbug.Shows(t, "a replay returns if the one shard that has its first copy is silent", x.returned())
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
