package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/gateway"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/realhost"
)

func TestCallsGatherLongerOnlyWhileAllAreSlow(t *testing.T) {
	const ms = time.Millisecond
	var r roundTrip
	var now time.Duration
	open := 0
	call := &coordinator.Call{Write: true, Done: func() { open-- }}
	for _, c := range []struct {
		name    string
		took    []time.Duration
		times   int
		outcome answer.Outcome
		gap     time.Duration
	}{
		{"a prompt network", []time.Duration{ms}, 300, answer.Stored, 0},
		{"one slow shard", []time.Duration{ms, 40 * ms}, 10, answer.Stored, 0},
		{"distant zones", []time.Duration{2 * ms}, 150, answer.Stored, ms / 2},
		{"a network that queues", []time.Duration{8 * ms, 20 * ms}, 10, answer.Stored, 5 * ms},
		{"quick refusals", []time.Duration{ms}, 300, answer.Refused, 5 * ms},
		{"a stall", []time.Duration{time.Second}, 2, answer.Stored, 20 * ms},
		{"its end", []time.Duration{ms}, 1, answer.Stored, 0},
	} {
		for range c.times {
			for _, took := range c.took {
				r.watch(call, func() time.Duration { return now })
				open, now, call.Outcome = open+1, now+took, c.outcome
				call.Done()
			}
		}
		if gap := r.gap(); gap != c.gap || open != 0 {
			t.Errorf("after %s the gap is %v, want %v, and %d calls are open", c.name, gap, c.gap, open)
		}
	}
}

func TestOnlyALargeClustersGatewayGathersForItsRoundTrip(t *testing.T) {
	for nodes, want := range map[int]time.Duration{16: gateway.ShortGap, 17: 5 * time.Millisecond} {
		p := &Pool{host: realhost.New()}
		p.current.Store(&cluster.Map{Nodes: make([]cluster.Node, nodes)})
		q := &p.queue
		q.meter = gateway.NewMeter(func() time.Duration { return 0 })
		q.roundTrip.note(time.Second, time.Second+8*time.Millisecond)
		p.scheduleLocked(&batch{calls: []*coordinator.Call{{}}, lane: new(lane)}, 0)
		if q.dueAt.get() != want || q.readsDueAt.get() != want {
			t.Errorf("with %d nodes, writes are due at %v and reads at %v, want %v", nodes, q.dueAt.get(), q.readsDueAt.get(), want)
		}
	}
}
