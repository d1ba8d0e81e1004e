package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/admission"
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

var notFlagged answer.Reason

// A crowd is many quiet callers, and nodes that are only queues.
type crowd struct {
	*rig
	t        *testing.T
	random   *rand.Rand
	callers  []*Relay
	rate     float64
	timeout  time.Duration
	spread   time.Duration    // of the time that storing takes
	slowness int              // how many times longer than the standard's its fronts take
	freeAt   [4]time.Duration // of each node's fronts
	syncsAt  time.Duration    // before which no node stores anything
	loss     float64          // of the packets to and from the first node
	resends  map[stream]time.Duration
	// coordinate has a node work on a call that reached its machine at some time.
	coordinate func(from *Relay, node cluster.NodeID, call *wire.Call, came time.Duration, reply func(answer.Reason)) admission.Ration

	sends, failed, refused int
	took                   []time.Duration
}

// A stream is one direction of a caller's link to the first node.
type stream struct {
	caller *Relay
	toNode bool
}

func newCrowd(t *testing.T) *crowd { return newCrowdOf(t, crowdCallers) }

func newCrowdOf(t *testing.T, callers int) *crowd {
	c := &crowd{
		rig: newRig(t, 3), t: t, random: rand.New(rand.NewPCG(1, 2)),
		rate: crowdRate, slowness: 1, timeout: time.Second, spread: storingSpread, resends: map[stream]time.Duration{},
	}
	c.coordinate = c.store
	for range callers {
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
	in := codec.NewReader(request)
	in.Uvarint()
	call.Read(&in)
	c.sends++
	var ration admission.Ration
	reply := func(flagged answer.Reason) {
		receive := func() {
			if ration.Share != 0 {
				must.Succeed(c.t, caller.Receive(node, appendRation(nil, ration)))
			}
			must.Succeed(c.t, caller.Receive(node, c.encodeAnswer(call.Number, flagged)))
		}
		c.work(node, writeCost, func() { c.carry(node, stream{caller, false}, receive) })
	}
	c.carry(node, stream{caller, true}, func() {
		came := c.host.Now()
		c.work(node, readCost, func() { ration = c.coordinate(caller, node, &call, came, reply) })
	})
}

// store is a node that admits every call, and never gives one up.
func (c *crowd) store(_ *Relay, _ cluster.NodeID, _ *wire.Call, _ time.Duration, reply func(answer.Reason)) (none admission.Ration) {
	storing := leastStoring + time.Duration(c.random.Int64N(int64(c.spread)))
	c.After(max(c.syncsAt-c.host.Now(), 0)+storing, func() { reply(notFlagged) })
	return none
}

func (c *crowd) encodeAnswer(number uint64, flagged answer.Reason) []byte {
	var values answer.Values
	values.Reset(len(c.layout.Features.Features))
	a := wire.Answer{Number: number, Whole: true, Outcome: answer.Stored}
	if flagged != notFlagged {
		values.Set(0, answer.Value{Status: answer.Unavailable, Reason: flagged})
		a.Whole, a.Outcome = false, answer.Unknown
	}
	if flagged == answer.Overloaded {
		a.Outcome = answer.Refused
	}
	return values.Append(a.Append(nil))
}

// carry delivers a packet. One that is lost holds up its stream until TCP sends it again.
func (c *crowd) carry(node cluster.NodeID, s stream, deliver func()) {
	const retransmitAfter = 200 * time.Millisecond
	if node != 1 || c.loss == 0 {
		deliver()
		return
	}
	now := c.host.Now()
	if c.random.Float64() < c.loss {
		c.resends[s] = max(c.resends[s], now+retransmitAfter)
	}
	c.After(max(c.resends[s]-now, 0), deliver)
}

func (c *crowd) kill() {
	for _, caller := range c.callers {
		caller.LinkDown(1)
	}
}

func (c *crowd) pause() { c.freeAt[1] = c.host.Now() + time.Hour }

// stutter stops the first node for a part of every 100 ms from now on.
func (c *crowd) stutter(stall time.Duration) {
	c.freeAt[1] = max(c.freeAt[1], c.host.Now()+stall)
	c.After(100*time.Millisecond, func() { c.stutter(stall) })
}

func (c *crowd) work(node cluster.NodeID, cost time.Duration, then func()) {
	c.freeAt[node] = max(c.freeAt[node], c.host.Now()) + time.Duration(c.slowness)*cost
	c.After(c.freeAt[node]-c.host.Now(), then)
}

// call sends at the crowd's rate for a time, and returns the calls' times in order.
func (c *crowd) call(length time.Duration) []time.Duration {
	c.sends, c.failed, c.refused, c.took = 0, 0, 0, nil
	like := c.prepare(true)
	for ends := c.host.Now() + length; c.host.Now() < ends; c.Run(time.Duration(c.random.ExpFloat64() * float64(time.Second) / c.rate)) {
		call := &coordinator.Call{Map: like.Map, Event: like.Event, Write: true, Timeout: c.timeout}
		began := call.Begin(c.host)
		call.Done = func() {
			c.took = append(c.took, c.host.Now()-began)
			if call.Unanswered() {
				c.failed++
			}
			if call.Outcome == answer.Refused {
				c.refused++
			}
		}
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
		"killed": (*crowd).kill,
		"paused": (*crowd).pause,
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

// The nodes are slow enough here that a wait of twice the usual would outlast the timeout.
func TestACrowdsCallsAreAnsweredInTimeThroughAGreyFailure(t *testing.T) {
	for name, fail := range map[string]func(*crowd){
		"stuttering":      func(c *crowd) { c.stutter(30 * time.Millisecond) },
		"throttled":       func(c *crowd) { c.stutter(80 * time.Millisecond) },
		"losing 5 in 100": func(c *crowd) { c.loss = 0.05 },
	} {
		for _, callers := range []int{crowdCallers, 6} { // the few are as busy as proxies
			t.Run(fmt.Sprint(name, " with ", callers), func(t *testing.T) {
				t.Parallel()
				c := newCrowdOf(t, callers)
				c.rate, c.timeout, c.spread = 50_000, 10*time.Millisecond, 2500*time.Microsecond
				c.call(500 * time.Millisecond)
				fail(c)
				if calls := len(c.call(time.Second)); c.failed > calls/1000 {
					t.Errorf("%d of %d calls failed", c.failed, calls)
				}
			})
		}
	}
}

func TestAtThePeakFewCallsNoticeANodeThatStopsOrStutters(t *testing.T) {
	for name, fail := range map[string]func(*crowd){
		"killed":     (*crowd).kill,
		"paused":     (*crowd).pause,
		"stuttering": func(c *crowd) { c.stutter(30 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t)
			c.call(150 * time.Millisecond)
			fail(c)
			took := c.call(time.Second)
			if p99 := took[len(took)*99/100]; p99 > 2*time.Millisecond {
				t.Errorf("the first second's p99 is %v", p99)
			}
		})
	}
}

func TestHedgesAddUnderATenthToALastingOverload(t *testing.T) {
	for _, callers := range []int{crowdCallers, 6} {
		for _, timeout := range []time.Duration{4 * time.Millisecond, 10 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(callers, " with ", timeout), func(t *testing.T) {
				t.Parallel()
				c := newCrowdOf(t, callers)
				c.timeout = timeout
				c.call(150 * time.Millisecond)
				const overload, lasts = 400_000, 300 * time.Millisecond
				c.rate = overload
				c.call(lasts)
				if calls := int(overload * lasts.Seconds()); c.sends > calls+calls/10 {
					t.Errorf("about %d calls took %d sends", calls, c.sends)
				}
			})
		}
	}
}
