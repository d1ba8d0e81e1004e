package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A caller that is found missing only after a second or two would leave an emptied node time to found a cluster.
func TestANodeThatIsDownIsCalledByTwoMembers(t *testing.T) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 1})
	w.gentle = false
	placed := slices.Concat(w.layout.Shards[0].Seats, w.layout.Control.Seats)
	standby := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(placed, m.id) })]
	standby.kill()
	w.Run(5 * time.Second)
	callers := 0
	for _, m := range w.machines {
		if m == standby {
			continue
		}
		for _, other := range w.machines { // it reaches nobody, and only m reaches it
			w.network.cut[[2]cluster.NodeID{standby.id, other.id}] = true
			w.network.cut[[2]cluster.NodeID{other.id, standby.id}] = other != m
		}
		standby.wipe()
		standby.start()
		if w.RunUntil(func() bool { return !standby.node.Map().Provisional() }, 2500*time.Millisecond) {
			callers++
		}
		standby.kill()
		clear(w.network.cut)
	}
	if callers < 2 {
		t.Errorf("%d members call it", callers)
	}
}
