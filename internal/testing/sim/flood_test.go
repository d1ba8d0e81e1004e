package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
)

func TestReplicasThatAFloodHasFilledStoreALightCallersWrites(t *testing.T) {
	t.Parallel()
	floods := map[string]func(w *world, events [][]byte){
		"from callers that come and go": func(w *world, events [][]byte) { w.abandon(events, 0) },
		"from another caller":           func(w *world, events [][]byte) { w.reader.flood(events, 0) },
		"from another token of a node":  func(w *world, events [][]byte) { w.callers[0].flood(events, 1) },
	}
	bounds := map[string]func(w *world) (undo func()){
		"the stream": (*world).holdStreams,
		"the log":    func(w *world) func() { return w.network.hinderKind(hindrance{kind: raftMessage}) },
	}
	for source, flood := range floods {
		for bound, stop := range bounds {
			t.Run(bound+" "+source, func(t *testing.T) {
				t.Parallel()
				w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 512 << 10, Unlogged: 64 << 10})
				w.gentle = false
				defer stop(w)()
				events, _ := w.plainEvents(4000)
				light, n := map[answer.Outcome]int{}, 0
				for some := range slices.Chunk(events, 400) {
					for few := range slices.Chunk(some, 100) {
						flood(w, few)
						w.Run(100 * time.Millisecond)
					}
					n++
					w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { light[c.Outcome]++ })
				}
				if w.Run(time.Second); light[answer.Stored] != n {
					t.Errorf("the light caller's %d writes ended as %v", n, light)
				}
				status := w.machines[0].node.Replica(0).Status()
				if held := status.PendingRows + int(status.Counts.StreamBehind); held > len(events)/2 {
					t.Errorf("the replica holds %d of the flood's %d rows", held, len(events))
				}
			})
		}
	}
}

func (w *world) holdStreams() (release func()) {
	for _, m := range w.machines {
		m.host.Hold(host.Stream)
	}
	return func() {
		for _, m := range w.machines {
			m.host.Release(host.Stream)
		}
	}
}

func (c *caller) flood(events [][]byte, token int) {
	for _, encoded := range events {
		c.coordinator.Submit(&coordinator.Call{Map: c.layout, Event: encoded, Write: true, Caller: token, Timeout: time.Second, Done: func() {}})
	}
}
