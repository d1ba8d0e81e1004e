package relay

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// The times are those of the standard set-up on a calm host.
const (
	scorersTimeout = 4 * time.Millisecond
	frontsPerNode  = 2
	frameEvery     = 300 * time.Microsecond
	rowCost        = 2600 * time.Nanosecond // of the shard
	frameTravel    = 200 * time.Microsecond
	medianSync     = 500 * time.Microsecond
	syncSpread     = 0.376 // of the logarithm, for a p99 of 1.2 ms
)

// A gatedCrowd's nodes admit calls through real gates, send them to one shard in frames, and flag those that run out of time.
type gatedCrowd struct {
	*crowd
	fronts      map[frontOf]*front
	shardFreeAt time.Duration
	syncs       time.Duration // their median
}

type frontOf struct {
	node   cluster.NodeID
	thread uint64
}

// A front stands for a coordinator.
type front struct {
	*gatedCrowd
	gate       *admission.Gate[*admitted]
	filling    []*admitted
	answeredAt time.Duration // of the latest frame
}

type admitted struct {
	reply  func(answer.Reason) // nil once it has been answered
	ticket admission.Ticket
}

func newGatedCrowd(t *testing.T, syncs time.Duration) *gatedCrowd {
	c := &gatedCrowd{crowd: newCrowd(t), fronts: map[frontOf]*front{}, syncs: syncs}
	c.timeout, c.coordinate = coordinator.LessWayBack(scorersTimeout), c.offer
	return c
}

func (c *gatedCrowd) offer(from *Relay, node cluster.NodeID, call *wire.Call, came time.Duration, reply func(answer.Reason)) {
	key := frontOf{node, from.seed % frontsPerNode}
	f := c.fronts[key]
	if f == nil {
		f = &front{gatedCrowd: c}
		f.gate = admission.New[*admitted](f, c.host, func() { f.gate.Tick(c.host.Now()) }, nil)
		c.fronts[key] = f
	}
	a := &admitted{reply, admission.Ticket{Writes: true, Timeout: call.Timeout, Deadline: came + call.Timeout}}
	f.gate.Offer(a, a.ticket, c.host.Now())
}

func (f *front) flow() *admission.Flow[*admitted] { return f.gate.Flow(admission.Route{Writes: true}) }

func (f *front) AppendFlows(flows []*admission.Flow[*admitted], _ *admitted) []*admission.Flow[*admitted] {
	return append(flows, f.flow())
}

func (f *front) Refuse(a *admitted, _ time.Duration) { a.reply(answer.Overloaded) }

func (f *front) Start(a *admitted, now time.Duration) {
	f.flow().Enter(now)
	if f.filling = append(f.filling, a); len(f.filling) == 1 {
		f.After(frameEvery-now%frameEvery, func() { f.flush(now) })
	}
	f.After(a.ticket.Deadline-now, func() {
		if a.reply != nil {
			f.flow().NoteTimeout(f.host.Now()-now, f.host.Now())
			a.reply(answer.Timeout)
			a.reply = nil
		}
	})
}

func (f *front) flush(madeAt time.Duration) {
	rows, now := f.filling, f.host.Now()
	f.filling, f.shardFreeAt = nil, max(f.shardFreeAt, now)+time.Duration(len(rows))*rowCost
	sync := time.Duration(float64(f.syncs) * math.Exp(syncSpread*f.random.NormFloat64()))
	f.answeredAt = max(f.answeredAt, max(f.shardFreeAt, max(now, f.syncsAt)+sync)+frameTravel)
	f.After(f.answeredAt-now, func() {
		now := f.host.Now()
		for _, a := range rows {
			f.flow().NoteAnswer(now-madeAt, a.reply == nil, now)
			f.flow().Leave()
			if a.reply != nil {
				a.reply(notFlagged)
				a.reply = nil
			}
		}
		f.gate.Advance(now)
	})
}

// checkFailures sends the peak, which is under half of what the shard can take, and allows some share of it to fail.
func (c *gatedCrowd) checkFailures(allowed float64) error {
	c.call(500 * time.Millisecond)
	calls := len(c.call(time.Second))
	c.t.Logf("%d calls took %d sends, and %d failed", calls, c.sends, c.failed)
	if float64(c.failed) > allowed*float64(calls) {
		return fmt.Errorf("%d of %d calls failed", c.failed, calls)
	}
	return nil
}

// With windows that never close, 0.4% fail when syncs take twice as long.
func TestShortTimeoutsAreMetWithinCapacityThoughSyncsAreSlow(t *testing.T) {
	for syncs, allowed := range map[time.Duration]float64{medianSync: 0, 2 * medianSync: 0.03} {
		t.Run(syncs.String(), func(t *testing.T) {
			t.Parallel()
			must.Succeed(t, newGatedCrowd(t, syncs).checkFailures(allowed))
		})
	}
}

// With windows that never close, 2.3% fail.
func TestKnownBugWindowsCloseOnADelayThatIsNoQueue(t *testing.T) {
	t.Parallel()
	err := newGatedCrowd(t, 1200*time.Microsecond).checkFailures(0.04)
	knownbug.Shows(t, "calls are refused within capacity, once answers take half of their timeout", err, "calls failed")
}

func TestKnownBugShortTimeoutsHedgeWithNoFault(t *testing.T) {
	t.Parallel()
	c := newGatedCrowd(t, 3*medianSync/2)
	must.Succeed(t, c.checkFailures(0.001))
	var err error
	if calls := len(c.took); c.sends > calls+calls/50 {
		err = fmt.Errorf("%d calls took %d sends", calls, c.sends)
	}
	knownbug.Shows(t, "calls that would be answered in time are hedged", err, "sends")
}
