package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
)

// slowSyncWorld has one shard on three nodes, whose syncs take some time.
func slowSyncWorld(t *testing.T, sync time.Duration) *world {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 16 << 20})
	for _, m := range w.machines {
		m.host.Delay(host.Urgent, sync)
	}
	return w
}

func TestWritesThatShareASyncShareANotice(t *testing.T) {
	t.Parallel()
	const frames, peerPairs = 1000, 6
	w := slowSyncWorld(t, 500*time.Microsecond)
	before, stored := w.network.prompts, 0
	for n := range frames {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) {
			if c.Outcome == answer.Stored {
				stored++
			}
		})
		w.callers[0].coordinator.Flush()
		w.Run(100 * time.Microsecond)
	}
	w.Run(10 * time.Millisecond)
	if notices := (w.network.prompts - before) / peerPairs; stored != frames || notices > frames/3 {
		t.Errorf("%d of %d frames were stored, and each peer got %d notices", stored, frames, notices)
	}
}

func TestAReadsNoticeWaitsForNoSync(t *testing.T) {
	t.Parallel()
	const reads = 200
	w := slowSyncWorld(t, 20*time.Millisecond)
	meanRead := func(afterAWrite bool) (mean time.Duration) { // in simulated time
		for n := range reads {
			if afterAWrite {
				w.traffic.plainCall(w.callers[0], n, true, ignore)
			}
			w.Run(700 * time.Microsecond)
			began := w.Now()
			w.traffic.plainCall(w.callers[0], n, false, func(*coordinator.Call) { mean += (w.Now() - began) / reads })
			w.Run(3 * time.Millisecond)
		}
		return mean
	}
	if alone, amongWrites := meanRead(false), meanRead(true); alone == 0 || amongWrites > alone*5/4 {
		t.Errorf("a read took %v alone, and %v while a sync was under way", alone, amongWrites)
	}
}
