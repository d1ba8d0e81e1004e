package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
)

func TestPromptFramesReachAPeerUnlessItIsCutOff(t *testing.T) {
	w := calmWorld(t, 3, 1)
	from, to := w.machines[0], w.machines[1]
	arrivals := func() uint64 {
		before := to.node.PromptFrames()
		for range 10 {
			w.network.sendPrompt(from, from.host, to.id, []byte("notice"))
		}
		w.Run(time.Millisecond)
		return to.node.PromptFrames() - before
	}
	whole := arrivals()
	w.network.cut[[2]cluster.NodeID{from.id, to.id}] = true
	if cut := arrivals(); whole != 10 || cut != 0 {
		t.Errorf("of 10 frames %d arrived, and %d across a cut", whole, cut)
	}
	clear(w.network.cut)
}
