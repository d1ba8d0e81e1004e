package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/transport/wire"
)

// Each retry is a new write, which any replica that has room logs and delivers.
func TestAnOverloadedShardIsNotFloodedWhileACallWaitsForAnother(t *testing.T) {
	layout, err := cluster.NewMap("test", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 20, featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	scheduler := simhost.New(1)
	var c *coordinator.Coordinator
	writes, overloaded, h := map[cluster.ShardID]int{}, cluster.Control, scheduler.NewHost()
	send := func(to cluster.NodeID, message []byte) {
		in := codec.NewReader(message)
		for wire.ReadRequestHead(&in); in.Len() > 0; {
			var f wire.Frame
			if f.Read(&in); len(writes) == 0 {
				overloaded = f.Shard
			}
			if writes[f.Shard]++; f.Shard == overloaded {
				reply := wire.Reply{Number: f.ID.Number, Refusal: wire.Overloaded}
				h.After(100*time.Microsecond, func() { _ = c.Receive(to, reply.Append(nil)) })
			}
		}
	}
	c = coordinator.New(coordinator.Config{Host: h, Map: layout, Send: send, Wake: func() { h.After(0, c.Flush) }})
	var b event.Builder
	hasher := event.NewHasher(nil)
	for field := range uint8(4) {
		b.SetIdentifier(field, hasher.Identifier([]byte{field}))
	}
	encoded := b.Append(nil, hasher, event.Head{ID: "id", Time: h.Wall(), Version: layout.Features.Version})
	c.Submit(&coordinator.Call{Map: layout, Event: encoded, Write: true, Timeout: timeout, Done: func() {}})
	scheduler.Run(timeout)
	if sends := writes[overloaded] / len(layout.Nodes); len(writes) < 2 || sends > 10 {
		t.Errorf("of %d shards, the overloaded one was sent the event %d times", len(writes), sends)
	}
}

func TestACallThatHasWaitedLongForRoomIsSentWithARecentTime(t *testing.T) {
	layout, err := cluster.NewMap("test", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 1, featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	for _, left := range []time.Duration{2 * time.Second, 900 * time.Millisecond, 700 * time.Millisecond} {
		const patience = 8 * time.Second
		scheduler := simhost.New(1)
		var c *coordinator.Coordinator
		h, frames := scheduler.NewHost(), 0
		send := func(_ cluster.NodeID, message []byte) {
			in := codec.NewReader(message)
			for wire.ReadRequestHead(&in); in.Len() > 0; frames++ {
				var f wire.Frame
				if f.Read(&in); !wire.InTime(f.AsOf, h.Wall()) {
					t.Fatalf("with %v left, a frame was %d ms old", left, h.Wall()-f.AsOf)
				}
			}
		}
		c = coordinator.New(coordinator.Config{Host: h, Map: layout, Send: send, Wake: func() { h.After(0, c.Flush) }})
		var b event.Builder
		hasher := event.NewHasher(nil)
		b.SetIdentifier(0, hasher.Identifier([]byte{1}))
		submit := func(timeout time.Duration) {
			encoded := b.Append(nil, hasher, event.Head{ID: "id", Time: h.Wall(), Version: layout.Features.Version})
			c.Submit(&coordinator.Call{Map: layout, Event: encoded, Write: true, Timeout: timeout, Done: func() {}})
		}
		for range 2048 { // they fill the window, and get no answer
			submit(time.Second)
		}
		submit(patience)
		scheduler.Run(time.Millisecond)
		h.Pause()
		scheduler.Run(patience - left)
		frames = 0
		h.Resume()
		if scheduler.Run(left); frames == 0 {
			t.Errorf("with %v left, it wasn't sent", left)
		}
	}
}
