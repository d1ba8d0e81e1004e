package admission

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host/simhost"
)

// These are the waits of a call with the default timeout.
const burstFor, sheddingWait = Hurry / 2, 5 * time.Millisecond

type call struct {
	timeout time.Duration
	routes  []Route
	stream  *stream
	load    *load
	came    time.Duration
	request request
}

// A testGate is a gate on a clock that moves a millisecond a step. It owns the calls.
type testGate struct {
	*Gate[*call]
	now           time.Duration
	sent, refused []*call
}

func newTestGate() *testGate {
	g := &testGate{now: time.Second}
	g.Gate = New[*call](g, simhost.New(1).NewHost(), func() {}, nil)
	return g
}

// newFullGate returns one whose first flow has filled its window.
func newFullGate() *testGate {
	g := newTestGate()
	g.add(usualWindow, Hurry)
	g.sent = nil
	return g
}

func (g *testGate) AppendFlows(flows []*Flow[*call], c *call) []*Flow[*call] {
	for _, r := range c.routes {
		flows = append(flows, g.Flow(r))
	}
	return flows
}

func (g *testGate) Start(c *call, now time.Duration) {
	for _, r := range c.routes {
		g.Flow(r).Enter(now)
	}
	g.sent = append(g.sent, c)
}

func (g *testGate) Refuse(c *call, _ time.Duration) { g.refused = append(g.refused, c) }

func (g *testGate) length() int { return int(g.group.waiting.Load()) }

func (g *testGate) add(count int, timeout time.Duration) (calls []*call) {
	for range count {
		c := &call{timeout: timeout, routes: []Route{{}}}
		calls = append(calls, c)
		g.Offer(c, Ticket{Rationed: true, Timeout: timeout, Deadline: g.now + timeout}, g.now)
	}
	return calls
}

// run has some calls arrive in each step, and gives room to as many as wait, up to some.
func (g *testGate) run(span time.Duration, arriving, room int) {
	for range span / time.Millisecond {
		g.now += time.Millisecond
		g.add(arriving, Hurry)
		for range min(room, g.length()) {
			g.Flow(Route{}).Leave()
		}
		g.Advance(g.now)
		g.Tick(g.now)
	}
}

func TestCallsLeaveInOrderAsTheWindowAllows(t *testing.T) {
	q := newFullGate()
	calls := q.add(1000, time.Minute)
	for _, step := range []struct{ room, sent int }{{0, 0}, {10, 10}, {500, 510}} {
		q.run(time.Millisecond, 0, step.room)
		if len(q.sent) != step.sent {
			t.Fatalf("after room for %d, %d calls have left, want %d", step.room, len(q.sent), step.sent)
		}
	}
	q.run(100*time.Millisecond, 0, 10)
	if !slices.Equal(q.sent, calls) || q.length() != 0 || q.HoldsBack() {
		t.Errorf("%d calls left, or not in order; %d wait", len(q.sent), q.length())
	}
}

func TestBusyGatesAndTheShardsOfANodeShareAWindow(t *testing.T) {
	for _, c := range []struct{ gates, shards, want int }{{1, 1, usualWindow}, {2, 4, usualWindow / 2}, {2, 16, usualWindow / 8}} {
		q := newTestGate()
		q.group.SetBusy(c.gates)
		q.SetShardsPerNode(c.shards)
		if q.add(2*usualWindow, Hurry); len(q.sent) != c.want {
			t.Errorf("%d calls left, with %+v", len(q.sent), c)
		}
	}
}

func TestBurstsThatPassAreNotShed(t *testing.T) {
	q := newFullGate()
	for range 3 {
		q.run(burstFor-50*time.Millisecond, 10, 0)
		q.run(50*time.Millisecond+2*calmAfter, 10, 1000)
	}
	if len(q.refused) != 0 || q.length() != 0 {
		t.Errorf("%d calls were refused, and %d wait", len(q.refused), q.length())
	}
}

func TestLastingOverloadShedsTheExcessAndKeepsTheWaitShort(t *testing.T) {
	q := newFullGate()
	q.run(2*time.Second, 20, 10)
	if len(q.sent) != 20_000 || len(q.sent)+len(q.refused)+q.length() != 40_000 {
		t.Errorf("%d calls were sent, %d refused, and %d wait", len(q.sent), len(q.refused), q.length())
	}
	if waited := q.now - q.Flow(Route{}).lines[0].At(0).since; waited > sheddingWait {
		t.Errorf("the oldest call has waited %v", waited)
	}

	q.run(2*calmAfter, 5, 1000)
	q.refused = nil
	q.run(burstFor/2, 20, 10)
	if len(q.refused) != 0 {
		t.Errorf("after a calm, a burst lost %d calls", len(q.refused))
	}
}

func TestOverloadShedsACallOnlyOnceItHasNoTimeToSpare(t *testing.T) {
	q := newFullGate()
	q.run(2*burstFor, 20, 10)
	served, shed := q.add(1, time.Minute)[0], q.add(1, 3*time.Second)[0]
	q.run(1900*time.Millisecond, 20, 0)
	if slices.Contains(q.refused, shed) || q.length() > 200 {
		t.Errorf("a call was refused with time to spare, or the others weren't: %d wait", q.length())
	}
	if q.run(100*time.Millisecond, 20, 0); !slices.Contains(q.refused, shed) {
		t.Error("a call still waits with a second left")
	}
	if q.run(time.Millisecond, 20, 1); q.sent[len(q.sent)-1] != served {
		t.Error("the call that waited longest wasn't the next to leave")
	}
}

func TestAWaitingCallIsRefusedByItsDeadline(t *testing.T) {
	q := newFullGate()
	q.add(1, time.Minute)
	hurried := q.add(1, 20*time.Millisecond)
	q.run(20*time.Millisecond, 0, 0)
	if !slices.Equal(q.refused, hurried) || q.length() != 1 {
		t.Errorf("%d calls were refused, and %d wait", len(q.refused), q.length())
	}
}

func TestAHugeBurstIsShedAtOnce(t *testing.T) {
	q := newFullGate()
	q.add(mostWaiting+1, time.Minute)
	q.run(sheddingWait+time.Millisecond, 0, 0)
	if q.length() != 0 {
		t.Errorf("%d calls wait", q.length())
	}
}

func TestRefuseAllLeavesNoCallWaiting(t *testing.T) {
	q := newFullGate()
	calls := q.add(3, time.Minute)
	q.RefuseAll(q.now)
	q.run(time.Millisecond, 0, 10)
	if !slices.Equal(q.refused, calls) || len(q.sent) != 0 {
		t.Errorf("%d calls were refused, and %d sent", len(q.refused), len(q.sent))
	}
}

func TestOverloadSparesTheCallsThatFitInTheWindow(t *testing.T) {
	q := newFullGate()
	q.run(2*burstFor, 20, 10)
	q.sent = nil
	q.add(100, Hurry)
	q.now += 10 * sheddingWait
	q.run(time.Millisecond, 0, 60)
	if len(q.sent) != 60 || q.length() != 0 {
		t.Errorf("with room for 60, %d calls were sent and %d wait", len(q.sent), q.length())
	}
}

func TestPatientAndHurriedCallsShareTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		timeout          time.Duration // of the calls that come beside a job's backlog
		arriving, wanted int           // in each of 100 rounds, of which each has room for 10
	}{
		"a few with the default timeout": {Hurry, 1, 1},
		"a few with little to spare":     {Hurry + 200*time.Millisecond, 1, 1},
		"a flood":                        {Hurry, 100, 5},
	} {
		q := newFullGate()
		q.add(5000, time.Minute)
		q.run(2*burstFor, 0, 0)
		round := func() {
			q.add(c.arriving, c.timeout)
			q.run(4*sheddingWait, 0, 0)
			q.add(c.arriving/2, c.timeout)
			q.run(time.Millisecond, 0, 10)
		}
		for range 50 {
			round()
		}
		q.sent = nil
		for range 100 {
			round()
		}
		others := len(slices.DeleteFunc(q.sent, func(c *call) bool { return c.timeout == time.Minute }))
		if lost := slices.ContainsFunc(q.refused, func(c *call) bool { return c.timeout == time.Minute }); lost || others < 95*c.wanted || others > 105*c.wanted {
			t.Errorf("%s: %d of 1000 places went to them, want %d; the job had a call refused: %v", name, others, 100*c.wanted, lost)
		}
	}
}
