package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
)

// beforeAMend logs a card that is to be erased, while the third holder is down.
func beforeAMend(t *testing.T, seats int) (x *erasure, holders []*machine, bringBack func()) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: seats, Nodes: seats, Shards: 1, LogFile: 4 << 10, RecomputeEvery: 300 * time.Millisecond})
	holders = w.withHistory(t)
	w.gentle = false
	bringBack = kill(holders[2])
	x = &erasure{world: w, card: w.hash("erased card"), bystander: w.hash("bystander"), began: w.Wall()}
	x.tombstone = event.Tombstone{Mark: w.hasher.Marker().Mark(x.card), At: x.began + 1}
	x.traffic.exchange(x.payment(x.card, 1))
	for range 20 { // which end its file
		x.traffic.exchange(x.payment(x.bystander, 2))
		x.traffic.mustRecord(t, x.callers[0])
	}
	x.Run(5 * time.Second)
	return x, holders, bringBack
}

func (x *erasure) expectMended() {
	x.holdSweeps(false)
	x.awaitOffDisk()
	x.awaitHealth("after the mend")
	x.expect("after the mend", 0, 3, 1)
	x.recomputeAll()
}

// The giver's log has lost the card, since it came from a leader that had swept. Its counts have yet to be amended.
func TestAMendTakesNoEntryThatItsGiverGotScrubbed(t *testing.T) {
	t.Parallel()
	x, holders, bringBack := beforeAMend(t, 3)
	leader, damaged, giver := holders[0], holders[1], holders[2]
	damaged.config.LongJob.Held = true
	x.erase()
	x.mustAwait("the leader's sweep", func() bool { return leader.node.Replica(0).Erasures().Swept == 1 })
	kill(leader)() // so that it has no old entry in memory
	x.mustAwait("the leader's return", leader.serves)
	bringBack()
	giver.config.LongJob.Held = true
	x.mustAwait("the giver's return", giver.serves)
	damaged.damageLogAt(t, x.card.Append(nil))
	damaged.findDamage(t)
	x.Run(3 * time.Second)
	x.expectMended()
}

// Only the giver's entry gets through to the damaged replica, which has heard nothing of the erasure.
func TestAMendTakesNoEntryThatWasScrubbedForATombstoneItHasYetToHearOf(t *testing.T) {
	t.Parallel()
	x, holders, bringBack := beforeAMend(t, 5)
	leader, damaged, giver := holders[0], holders[1], holders[2]
	for _, m := range []*machine{leader, holders[3], holders[4]} { // so that none has an old entry in memory
		kill(m)()
		x.mustAwait("a restart", m.serves)
		x.Run(2 * time.Second)
	}
	var undo []func()
	for _, kind := range []byte{otherItem, raftMessage, beatMessage} {
		undo = append(undo, x.network.hinderKind(hindrance{to: damaged, kind: kind}))
	}
	x.Run(3 * time.Second)
	x.erase()
	x.mustAwait("the leader's sweep", func() bool { return leader.node.Replica(0).Erasures().Swept == 1 })
	x.Run(3 * time.Second)
	bringBack()
	giver.config.LongJob.Held = true
	x.mustAwait("the giver's return", giver.serves)
	damaged.damageLogAt(t, x.card.Append(nil))
	damaged.findDamage(t)
	x.Run(5 * time.Second)
	for _, each := range undo {
		each()
	}
	x.expectMended()
}
