package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
)

func TestTimeoutsHoldACallerBackOnlyIfNoShardOnOtherNodesKeepsUp(t *testing.T) {
	const calls = 100
	for name, c := range map[string]struct {
		nodes    int
		slow     []cluster.ShardID
		heldBack bool
	}{
		"one shard is slow":                   {6, []cluster.ShardID{0}, false},
		"both are":                            {6, []cluster.ShardID{0, 1}, true},
		"one is, and the other has its nodes": {3, []cluster.ShardID{0}, true},
	} {
		var nodes []cluster.Node
		for i := range c.nodes {
			nodes = append(nodes, cluster.Node{ID: cluster.NodeID(i + 1)})
		}
		layout := must.Get(cluster.NewMap("test", "", nodes, 3, 2, newShard(t).call.Map.Features))
		scheduler, hasher := simhost.New(1), event.NewHasher(nil)
		h := scheduler.NewHost()
		caller := coordinator.New(coordinator.Config{Host: h, Map: layout, Send: func(cluster.NodeID, []byte) {}, Wake: func() {}})
		for card, sent := 0, 0; sent < calls; card++ {
			var b event.Builder
			b.SetIdentifier(0, hasher.Identifier([]byte{byte(card), byte(card >> 8)}))
			encoded := b.Append(nil, hasher, event.Head{ID: "id", Time: h.Wall(), Version: layout.Features.Version})
			var e event.Event
			must.Succeed(t, e.Decode(encoded))
			if parts := layout.Split(nil, &e); len(parts) == 1 && slices.Contains(c.slow, parts[0].Shard) {
				caller.Submit(&coordinator.Call{Map: layout, Event: encoded, Write: true, Timeout: 30 * time.Millisecond, Done: func() {}})
				sent++
			}
		}
		caller.Flush()
		scheduler.Run(100 * time.Millisecond)
		inFlight, wasted := calls-caller.Finished(), caller.RoundTrips.TakeWasted()
		if c.heldBack && min(inFlight, wasted) < calls/2 || !c.heldBack && max(inFlight, wasted) > 0 {
			t.Errorf("%s: of %d calls that timed out, %d fill the window and %d close it", name, calls, inFlight, wasted)
		}
	}
}
