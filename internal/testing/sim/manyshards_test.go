package sim

import (
	"testing"
	"time"
)

// Work that grows with the trouble would keep a cluster in it.
func TestNodesWithManyShardsSendLittleMoreWithoutAMajority(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 40, Memory: 16 << 20})
	sentInASecond := func() int {
		w.Run(time.Second)
		before := w.network.sent
		w.Run(time.Second)
		return w.network.sent - before
	}
	well := sentInASecond()
	w.gentle = false
	heal := []func(){isolate(w.machines[0]), isolate(w.machines[1])}
	if unwell := sentInASecond(); unwell > 3*well {
		t.Errorf("the nodes send %d bytes a second, and %d when all is well", unwell, well)
	}
	for _, each := range heal {
		each()
	}
	w.awaitHealth("after the cut")
}
