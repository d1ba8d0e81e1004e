package relay

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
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
	node       cluster.NodeID
	gate       *admission.Gate[*admitted]
	filling    []*admitted
	answeredAt time.Duration // of the latest frame
}

type admitted struct {
	reply  func(answer.Reason) // nil once it has been answered
	ticket admission.Ticket
	waited time.Duration
}

func newGatedCrowd(t *testing.T, syncs time.Duration) *gatedCrowd {
	return newGatedCrowdOf(t, crowdCallers, syncs)
}

func newGatedCrowdOf(t *testing.T, callers int, syncs time.Duration) *gatedCrowd {
	c := &gatedCrowd{crowd: newCrowdOf(t, callers), fronts: map[frontOf]*front{}, syncs: syncs}
	c.timeout, c.coordinate = coordinator.LessWayBack(scorersTimeout), c.offer
	return c
}

func (c *gatedCrowd) offer(from *Relay, node cluster.NodeID, call *wire.Call, came time.Duration, reply func(answer.Reason)) admission.Ration {
	key := frontOf{node, from.seed % frontsPerNode}
	f := c.fronts[key]
	if f == nil {
		f = &front{gatedCrowd: c, node: node}
		f.gate = admission.New[*admitted](f, c.host, func() { f.gate.Tick(c.host.Now()) }, nil)
		c.fronts[key] = f
	}
	a := &admitted{reply, admission.Ticket{Writes: true, Rationed: true, Timeout: call.Timeout, Deadline: came + call.Timeout}, c.host.Now() - came}
	return f.gate.Offer(a, a.ticket, c.host.Now())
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
	take := func() {
		now := f.host.Now()
		for _, a := range rows {
			f.flow().NoteAnswer(now-madeAt, a.waited, a.reply == nil, now)
			f.flow().Leave()
			if a.reply != nil {
				a.reply(notFlagged)
				a.reply = nil
			}
		}
		f.gate.Advance(now)
	}
	f.After(f.answeredAt-now, func() { f.work(f.node, 0, take) })
}

// The peak is under half of what the shard can take. The failures allowed are about those with windows that never close.
func TestWithinCapacitySlowSyncsGetNoCallRefusedAndFewHedged(t *testing.T) {
	for syncs, allowed := range map[time.Duration]float64{medianSync: 0, 3 * medianSync / 2: 0.001, 12 * medianSync / 5: 0.03} {
		t.Run(syncs.String(), func(t *testing.T) {
			t.Parallel()
			c := newGatedCrowd(t, syncs)
			c.call(500 * time.Millisecond)
			early := len(c.call(200 * time.Millisecond)) // new windows still refuse a few, as they learn how long answers take
			failed, sends := c.failed, c.sends
			later := len(c.call(800 * time.Millisecond))
			calls, failed, sends := early+later, failed+c.failed, sends+c.sends
			if float64(failed) > allowed*float64(calls) || c.refused > later/1000 || sends > calls+calls/50 {
				t.Errorf("%d calls took %d sends; %d failed, and %d of those were refused", calls, sends, failed, c.refused)
			}
		})
	}
}

func TestKnownBugNewWindowsRefuseCallsUntilTheyHaveLearnedSlowSyncs(t *testing.T) {
	t.Parallel()
	c := newGatedCrowd(t, 12*medianSync/5)
	var broken error
	if calls := len(c.call(500 * time.Millisecond)); c.refused > calls/1000 {
		broken = fmt.Errorf("%d of %d calls were refused", c.refused, calls)
	}
	knownbug.Shows(t, "New clients refuse calls at first if syncs are slow", broken, "were refused")
}

// newSmallCrowd has nodes whose front threads can answer, or refuse, 60,000 calls a second.
func newSmallCrowd(t *testing.T, rate float64) *gatedCrowd {
	c := newGatedCrowdOf(t, 300, medianSync)
	c.slowness, c.rate = 5, rate
	c.call(300 * time.Millisecond)
	return c
}

func TestAStallOfEveryDiskGetsNoCallRefusedAndSendsNoCallerToAnotherNode(t *testing.T) {
	t.Parallel()
	c := newSmallCrowd(t, 20_000)
	for range 5 {
		c.syncsAt = c.host.Now() + 3*time.Millisecond
		c.call(200 * time.Millisecond)
		left := 0
		for _, caller := range c.callers {
			if slices.ContainsFunc(caller.nodes, func(n *node) bool { return n.flagged > 0 }) {
				left++
			}
		}
		if c.failed == 0 || c.refused > 0 || left > 0 {
			t.Errorf("%d calls failed, %d were refused, and %d callers left a node", c.failed, c.refused, left)
		}
	}
}

// Without rations no call would be answered in time, since a refusal costs these nodes as much as an answer.
func TestCallersKeepToRationsAndSendAllAgainSoonAfterAnOverload(t *testing.T) {
	t.Parallel()
	const usual = 40_000
	c := newSmallCrowd(t, usual)
	c.rate = 120_000
	c.call(700 * time.Millisecond)
	calls := len(c.call(time.Second))
	if ok := calls - c.failed; ok < usual*8/10 || c.refused < c.failed*85/100 {
		t.Errorf("of %d calls, %d were ok and %d refused", calls, ok, c.refused)
	}
	c.rate = usual / 2
	c.call(time.Second)
	if c.call(200 * time.Millisecond); c.failed > 0 {
		t.Errorf("%d calls failed a second after the overload", c.failed)
	}
}
