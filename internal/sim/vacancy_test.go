package sim

import (
	"testing"
	"time"
)

// An older disk claims the seat that it had then, and the seat that the map has for its node is left vacant.
func TestANodeThatResumesOnItsFormerSeatGetsItsOwnBack(t *testing.T) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 5, Nodes: 6, Shards: 1})
	w.gentle = false
	moved, heir := w.machines[w.layout.Shards[0].Seats[0]-1], w.machines[5]
	older := moved.disk.Clone()
	for seat, to := range []*machine{heir, moved} {
		w.moveSeat(0, seat, to.id)
		w.Run(time.Second)
		w.awaitHealth("after a move")
	}
	for _, m := range w.machines {
		m.cutPower()
	}
	heir.wipe()
	moved.disk = older
}
