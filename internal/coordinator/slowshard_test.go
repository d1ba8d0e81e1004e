package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

func TestTimeoutsHoldACallerBackFromTheirShardAndFromNoOther(t *testing.T) {
	const slow, calls = 0, 12_000
	for _, count := range []int{3, 6} {
		var nodes []cluster.Node
		for i := range count {
			nodes = append(nodes, cluster.Node{ID: cluster.NodeID(i + 1)})
		}
		layout := must.Get(cluster.NewMap("test", "", nodes, 3, 2, newShard(t).call.Map.Features))
		scheduler, hasher := simhost.New(1), event.NewHasher(nil)
		h := scheduler.NewHost()
		var caller *coordinator.Coordinator
		send := func(to cluster.NodeID, message []byte) {
			in := codec.NewReader(message)
			for wire.ReadRequestHead(&in); in.Len() > 0; {
				var f wire.Frame
				if f.Read(&in); f.Shard != slow {
					reply := wire.Reply{Number: f.ID.Number, Values: new(wire.Figures).Append(nil, []int64{1})}
					reply.Cover.Find(voice(1), []wire.Voice{voice(2)})
					h.After(time.Millisecond, func() { must.Succeed(t, caller.Receive(to, reply.Append(nil))) })
				}
			}
		}
		caller = coordinator.New(coordinator.Config{Host: h, Map: layout, Send: send, Wake: func() { h.After(0, caller.Flush) }})
		var sent, ok, refused [2]int
		for card := range calls {
			var b event.Builder
			b.SetIdentifier(0, hasher.Identifier([]byte{byte(card), byte(card >> 8)}))
			encoded := b.Append(nil, hasher, event.Head{ID: "id", Time: h.Wall(), Version: layout.Features.Version})
			var e event.Event
			must.Succeed(t, e.Decode(encoded))
			shard := layout.Split(nil, &e)[0].Shard
			call := &coordinator.Call{Map: layout, Event: encoded, Groups: 1, Timeout: 30 * time.Millisecond}
			call.Done = func() {
				if v := call.Values.At(0); v.Status == answer.OK {
					ok[shard]++
				} else if v.Reason == answer.Overloaded {
					refused[shard]++
				}
			}
			sent[shard]++
			caller.Submit(call)
			scheduler.Run(30 * time.Microsecond)
		}
		scheduler.Run(30 * time.Millisecond)
		if taken := sent[slow] - refused[slow]; ok[1] != sent[1] || taken > 1500 || taken != caller.InFlight(0, slow) {
			t.Errorf("on %d nodes, of %v calls %v were ok and %v refused", count, sent, ok, refused)
		}
	}
}
