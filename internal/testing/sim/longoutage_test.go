package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAMajorityThatReturnsAfterALongWhileKeepsItsSeats(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		var log strings.Builder
		w := calmWorldOf(t, Options{Seed: 1 + seed, Seats: 3, Nodes: 3, Shards: 1, Story: &log})
		w.Run(3 * time.Second)
		log.Reset()
		w.gentle = false
		for i, m := range w.machines {
			if uint64(i) != seed%3 {
				m.kill()
			}
		}
		w.Run(15 * time.Second)
		w.awaitHealth("after the outage")
		w.Run(time.Second)
		if seats := strings.Count(log.String(), "giving up the seat"); seats > 0 {
			t.Errorf("seed %d: %d seats were given up", 1+seed, seats)
		}
	}
}
