package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/must"
)

func TestASlowShardHoldsBackNoOtherRelayedCall(t *testing.T) {
	hasher, scheduler := event.NewHasher([]byte("secret")), simhost.New(1)
	m := must.Get(cluster.NewMap("test", hasher.Fingerprint(), []cluster.Node{{ID: 1, Name: "n1"}}, 1, 2, featurefile.Reference()))
	m.ID = "founded"
	const healthy, slow, both = 1, 2, 3
	shardsOf := func(call *coordinator.Call) (mask int) {
		var e event.Event
		must.Succeed(t, e.Decode(call.Event))
		for _, part := range m.Split(nil, &e) {
			mask |= 1 << (part.Shard - m.Shards[0].ID)
		}
		return mask
	}
	for _, stuck := range []int{slow, both} {
		h := scheduler.NewHost()
		var session *relay.Session
		r := newRelaying(relay.Config{
			Host: h, Map: m, Connect: func(cluster.NodeID) {}, SetAlarm: func(time.Duration) {},
			Send: func(_ cluster.NodeID, message []byte) { must.Succeed(t, session.Handle(message)) },
		})
		caller := relay.Caller{MayWrite: true, MayHash: true, Memory: quota.New(1<<30, false).For(""), Submit: func(call *coordinator.Call) {
			if call.Begin(h); shardsOf(call) == healthy {
				call.Outcome = answer.Stored
				call.NoteAnswered()
				call.Done()
			}
		}}
		sent, submit := 0, caller.Submit
		caller.Submit = func(call *coordinator.Call) { sent++; submit(call) }
		session = relay.NewDesk(h, hasher, func() *cluster.Map { return m }).NewSession(caller, func(message []byte) { must.Succeed(t, r.Receive(1, message)) })
		r.Open()
		r.LinkUp(1)
		var key int64
		record := func(shards int) *coordinator.Call {
			for ; ; key++ {
				var request intake.Request
				e := intake.Event{ID: "a", Type: "auth", Fields: []intake.Field{intake.Int("card", key), intake.Int("device", key+1)}}
				must.Succeed(t, request.Record(m.Features, hasher, &e, h.Wall()))
				if call := (&coordinator.Call{Map: m, Event: request.Encoded, Write: true, Timeout: time.Second, Done: func() {}}); shardsOf(call) == shards {
					call.Begin(h)
					r.Start(call)
					return call
				}
			}
		}
		const rounds, stuckInEach = 100, 100
		for round := range rounds {
			for range stuckInEach {
				record(stuck)
			}
			call := record(healthy)
			if scheduler.Run(time.Millisecond); call.Outcome != answer.Stored {
				t.Fatalf("behind %d calls for the shards %b, one for the healthy shard waits", (round+1)*stuckInEach, stuck)
			}
		}
		if sent > rounds*stuckInEach/2 {
			t.Errorf("%d calls reached the node", sent)
		}
	}
}
