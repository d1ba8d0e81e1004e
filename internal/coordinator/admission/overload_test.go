package admission

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"
)

// A model is some gates before one shard, which works on one call at a time in the order of their coming.
type model struct {
	gates int
	// roundTrip is the least time of an answer, and jitter the mean of a random delay that the calls of one step share.
	roundTrip, jitter time.Duration
	stallAt, stallFor time.Duration
	loads             []*load
}

const (
	capacity  = 200_000 // calls a second
	modelStep = 200 * time.Microsecond
	// Calls are counted from countFrom until the model ends.
	modelStart, countFrom, modelEnd = time.Second, 2 * time.Second, 4 * time.Second
)

// A load is calls that come at random, between two times.
type load struct {
	Ticket
	rate        int
	from, until time.Duration

	calls, ok, refusedInTime int
}

func (l *load) okShare() float64 { return float64(l.ok) / float64(l.calls) }

type answer struct {
	*call
	gate       *testGate
	sentAt, at time.Duration
	isTimeout  bool
}

// answers is a heap, with the earliest first.
type answers []answer

func (a *answers) Len() int           { return len(*a) }
func (a *answers) Less(i, j int) bool { return (*a)[i].at < (*a)[j].at }
func (a *answers) Swap(i, j int)      { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }
func (a *answers) Push(x any)         { *a = append(*a, x.(answer)) }
func (a *answers) Pop() (last any) {
	last, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return last
}

func (m *model) play() {
	random, due, busyUntil := rand.New(rand.NewPCG(1, 2)), new(answers), time.Duration(0)
	gates := make([]*testGate, m.gates)
	for i := range gates {
		gates[i] = newTestGate()
	}
	for now := modelStart; now < modelEnd+Hurry; now += modelStep {
		for due.Len() > 0 && (*due)[0].at <= now {
			heap.Pop(due).(answer).deliver(now)
		}
		if now == m.stallAt {
			busyUntil = max(busyUntil, now) + m.stallFor
		}
		for _, g := range gates {
			g.now = now
			g.Advance(now)
			if now%tickEvery == 0 {
				g.Tick(now)
			}
			for _, l := range m.loads {
				l.offer(g, int(2*float64(l.rate/m.gates)*modelStep.Seconds()*random.Float64()+random.Float64()))
			}
			away := m.roundTrip + time.Duration(random.ExpFloat64()*float64(m.jitter))
			for _, c := range g.sent {
				busyUntil = max(busyUntil, now) + time.Second/capacity
				heap.Push(due, answer{c, g, now, busyUntil + away, false})
				if deadline := c.came + c.timeout; busyUntil+away > deadline {
					heap.Push(due, answer{c, g, now, deadline, true})
				}
			}
			for _, c := range g.refused {
				if c.came >= countFrom && now <= c.came+c.timeout {
					c.load.refusedInTime++
				}
			}
			g.sent, g.refused = g.sent[:0], g.refused[:0]
		}
	}
}

func (l *load) offer(g *testGate, count int) {
	if g.now < l.from || g.now >= modelEnd || l.until != 0 && g.now >= l.until {
		return
	}
	ticket := l.Ticket
	ticket.Deadline = g.now + l.Timeout
	for range count {
		g.Offer(&call{routes: []Route{{Caller: l.Caller}}, timeout: l.Timeout, came: g.now, load: l}, ticket, g.now)
	}
	if g.now >= countFrom {
		l.calls += count
	}
}

func (a answer) deliver(now time.Duration) {
	flow, timedOut := a.gate.Flow(a.routes[0]), a.at > a.came+a.timeout
	if a.isTimeout {
		flow.NoteTimeout(a.at-a.sentAt, now)
		return
	}
	flow.NoteAnswer(a.at-a.sentAt, 0, timedOut, now)
	flow.Leave()
	if !timedOut && a.came >= countFrom {
		a.load.ok++
	}
}

// nearby returns the model of a cluster in one region, whose nodes have six coordinators.
func nearby(loads ...*load) *model {
	return &model{gates: 6, roundTrip: 600 * time.Microsecond, jitter: 200 * time.Microsecond, loads: loads}
}

func TestAnOverloadIsServedAtCapacityAndTheRestRefusedInTime(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{4 * time.Millisecond, 10 * time.Millisecond, Hurry} {
		for _, times := range []int{2, 5} {
			l := &load{Ticket: Ticket{Timeout: timeout}, rate: times * capacity}
			nearby(l).play()
			served, refused := l.okShare()*float64(times), float64(l.refusedInTime)/float64(l.calls-l.ok)
			t.Logf("%d times, %v: %.3f of capacity was ok, and %.4f of the rest refused in time", times, timeout, served, refused)
			if served < 0.9 || refused < 0.99 {
				t.Fail()
			}
		}
	}
}

func TestAFloodGivesWayToTheUsualCalls(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Millisecond
	for name, flood := range map[string]Ticket{
		"of another type":                    {Type: 1, Timeout: timeout},
		"of another type with long timeouts": {Type: 1, Timeout: Hurry},
		"with long timeouts":                 {Timeout: Hurry},
		"of another caller":                  {Caller: 1, Timeout: timeout},
		"of another caller who can wait":     {Caller: 1, Timeout: Hurry},
	} {
		usual := &load{Ticket: Ticket{Timeout: timeout}, rate: capacity * 7 / 10}   // more than an equal share
		grown := &load{Ticket: flood, rate: 3 * capacity, from: countFrom - period} // its first queue makes some calls late
		nearby(usual, grown).play()
		served := float64(usual.ok+grown.ok) / capacity / (modelEnd - countFrom).Seconds()
		t.Logf("beside a flood %s, %.4f were ok, and %.3f of capacity was used", name, usual.okShare(), served)
		if usual.okShare() < 0.999 || served < 0.9 {
			t.Fail()
		}
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	impossible := &load{Ticket: Ticket{Timeout: ms / 2}, rate: capacity / 200}
	for name, c := range map[string]struct {
		timeout time.Duration
		model
	}{
		"nearby":                       {4 * ms, *nearby()},
		"far away":                     {Hurry, model{gates: 1, roundTrip: 60 * ms, jitter: 5 * ms}},
		"with little to spare":         {10 * ms, model{gates: 6, roundTrip: 7 * ms, jitter: ms / 5}},
		"on a jittery host":            {Hurry, model{gates: 6, roundTrip: ms, jitter: 20 * ms}},
		"through a stall":              {Hurry, model{gates: 6, roundTrip: ms, stallAt: countFrom, stallFor: 150 * ms}},
		"beside impossible timeouts":   {Hurry, model{gates: 6, roundTrip: ms, jitter: 2 * ms, loads: []*load{impossible}}},
		"soon after an overload's end": {4 * ms, *nearby(&load{Ticket: Ticket{Timeout: 4 * ms}, rate: 5 * capacity, until: countFrom - 20*ms})},
	} {
		l := &load{Ticket: Ticket{Timeout: c.timeout}, rate: capacity * 7 / 10}
		c.loads = append(c.loads, l)
		if c.play(); l.refusedInTime > 0 || l.okShare() < 0.9999 {
			t.Errorf("%s: %d of %d calls were refused, and %d ok", name, l.refusedInTime, l.calls, l.ok)
		}
	}
}

func TestAStallCostsShortCallsLittleMoreThanItsLength(t *testing.T) {
	t.Parallel()
	const stall = 30 * time.Millisecond
	short := &load{Ticket: Ticket{Timeout: 4 * time.Millisecond}, rate: capacity / 2}
	long := &load{Ticket: Ticket{Timeout: Hurry}, rate: capacity / 10}
	m := nearby(short, long)
	m.stallAt, m.stallFor = countFrom, stall
	m.play()
	lost := time.Duration(short.calls-short.ok) * time.Second / time.Duration(short.rate)
	t.Logf("%v of short calls and %d long ones weren't ok", lost, long.calls-long.ok)
	if lost > 2*stall || long.ok != long.calls { // without admission, the backlog would last for 45 ms more
		t.Fail()
	}
}

func TestAnotherCallersTimeoutsGetNoCallRefused(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(3, 4))
	for range 24 {
		// A stall makes the caller's calls wait, as an overload would. A caller that has just begun passes for a flood.
		m := model{
			gates: 1 + random.IntN(6), roundTrip: ms << random.IntN(3) / 2, jitter: ms << random.IntN(4),
			stallAt: countFrom, stallFor: time.Duration(random.IntN(2)) * 150 * ms,
		}
		own := &load{Ticket: Ticket{Timeout: Hurry}, rate: 6000 << random.IntN(5), from: time.Duration(random.IntN(2)) * countFrom}
		other := &load{Ticket: Ticket{Caller: 1, Timeout: ms << random.IntN(4)}, rate: own.rate >> random.IntN(6) / 2}
		m.loads = []*load{own, other}
		if m.play(); own.ok != own.calls {
			t.Errorf("in %+v, beside %d calls a second of %v, %.3f of %d a second from %v were ok", m, other.rate, other.Timeout, own.okShare(), own.rate, own.from)
		}
	}
}
