package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// The crowd is the standard set-up at the peak, in simulated time. Its nodes' front threads are 57% busy.
const (
	crowdCallers                = 1000
	crowdRate                   = 170_000
	readCost, writeCost         = 4 * time.Microsecond, 6 * time.Microsecond // of a node's fronts together
	leastStoring, storingSpread = 500 * time.Microsecond, 600 * time.Microsecond
)

// A crowd is many quiet callers, and nodes that are only queues.
type crowd struct {
	*rig
	t       *testing.T
	random  *rand.Rand
	callers []*Relay
	freeAt  [4]time.Duration // of each node's fronts
	syncsAt time.Duration    // before which no node stores anything

	sends int
	took  []time.Duration
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{rig: newRig(t, 3), t: t, random: rand.New(rand.NewPCG(1, 2))}
	for range crowdCallers {
		c.callers = append(c.callers, c.newCaller(c.host))
	}
	c.Run(time.Millisecond)
	return c
}

func (c *crowd) newCaller(h *simhost.Host) (r *Relay) {
	r = New(Config{
		Host: h, Map: c.layout,
		Connect: func(id cluster.NodeID) { c.After(0, func() { r.LinkUp(id) }) },
		Send:    func(to cluster.NodeID, message []byte) { c.serve(r, to, message) },
		SetAlarm: func(at time.Duration) {
			if at != Never {
				c.After(at-h.Now(), func() {
					if r.alarmAt == at {
						r.Ring()
					}
				})
			}
		},
	})
	r.Open()
	return r
}

func (c *crowd) serve(caller *Relay, node cluster.NodeID, request []byte) {
	var call wire.Call
	var values answer.Values
	in := codec.NewReader(request)
	in.Uvarint()
	call.Read(&in)
	values.Reset(len(c.layout.Features.Features))
	reply := values.Append((&wire.Answer{Number: call.Number, Whole: true, Outcome: answer.Stored}).Append(nil))
	c.sends++
	c.work(node, readCost, func() {
		storing := leastStoring + time.Duration(c.random.Int64N(int64(storingSpread)))
		c.After(max(c.syncsAt-c.host.Now(), 0)+storing, func() {
			c.work(node, writeCost, func() { must.Succeed(c.t, caller.Receive(node, reply)) })
		})
	})
}

func (c *crowd) work(node cluster.NodeID, cost time.Duration, then func()) {
	c.freeAt[node] = max(c.freeAt[node], c.host.Now()) + cost
	c.After(c.freeAt[node]-c.host.Now(), then)
}

// call sends at the peak rate for a time, and returns the calls' times in order.
func (c *crowd) call(length time.Duration) []time.Duration {
	c.sends, c.took = 0, nil
	like := c.prepare(true)
	for ends := c.host.Now() + length; c.host.Now() < ends; c.Run(time.Duration(c.random.ExpFloat64() * float64(time.Second) / crowdRate)) {
		call := &coordinator.Call{Map: like.Map, Event: like.Event, Write: true, Timeout: time.Second}
		began := call.Begin(c.host)
		call.Done = func() { c.took = append(c.took, c.host.Now()-began) }
		c.callers[c.random.IntN(len(c.callers))].Start(call)
	}
	slices.Sort(c.took)
	return c.took
}

func TestACrowdsHedgesHideOneNodesStallAndDoNotProlongTheWholeClusters(t *testing.T) {
	for name, s := range map[string]struct{ all, one, longest time.Duration }{
		"one node stalls":        {one: 100 * time.Millisecond, longest: 5 * time.Millisecond},
		"every disk stalls":      {all: 5 * time.Millisecond, longest: 10 * time.Millisecond},
		"one node and all disks": {all: 3 * time.Millisecond, one: 10 * time.Millisecond, longest: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t)
			c.call(300 * time.Millisecond) // which earns the callers their hedges
			c.syncsAt, c.freeAt[1] = c.host.Now()+s.all, c.host.Now()+s.one
			took := c.call(150 * time.Millisecond)
			if longest := took[len(took)-1]; longest > s.longest {
				t.Errorf("%d calls took %d sends, and up to %v", len(took), c.sends, longest)
			}
		})
	}
}

func TestACrowdsHedgesDoNotProlongAStallWhileANodeIsAway(t *testing.T) {
	for name, lose := range map[string]func(*crowd){
		"killed": func(c *crowd) {
			for _, caller := range c.callers {
				caller.LinkDown(1)
			}
		},
		"paused": func(c *crowd) { c.freeAt[1] = c.host.Now() + time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t)
			c.call(150 * time.Millisecond)
			lose(c)
			failover := slices.Max(c.call(150 * time.Millisecond))
			c.syncsAt = c.host.Now() + 3*time.Millisecond
			if stall := slices.Max(c.call(150 * time.Millisecond)); max(failover, stall) > 10*time.Millisecond {
				t.Errorf("a call took %v when the node went, and one %v after the stall", failover, stall)
			}
		})
	}
}
