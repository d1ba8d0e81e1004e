package admission

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/knownbug"
	sockets "example.com/velocity/internal/transport/stream"
)

// A front models a thread that has a real gate and a real trickle. It reads its sockets in the order of their calls' coming.
// Each connection carries one call at a time, and a call that finds them all busy is lost.
type front struct {
	*simhost.Scheduler
	gate     *testGate
	refusals *sockets.Trickle
	unread   fifo.Queue[request]
	freeAt   time.Duration
	working  bool
}

// A refusal costs a third of an answer, as on a node of one core.
const (
	frontTimeout                      = 10 * time.Millisecond
	readCost, refusalCost, answerCost = 15 * time.Microsecond, 25 * time.Microsecond, 105 * time.Microsecond
	frontCapacity                     = float64(time.Second / (readCost + answerCost))
	frontRoundTrip, callersRoundTrip  = time.Millisecond, 200 * time.Microsecond
)

// A scorer sends one type of event, at a share of the front's capacity.
type scorer struct {
	eventType uint8
	load      float64
	idle      int // connections
	calls, ok int
}

type request struct {
	from         *scorer
	came, waited time.Duration
}

func newFront(seed uint64, scorers ...*scorer) *front {
	f := &front{Scheduler: simhost.New(seed), gate: newTestGate()}
	f.refusals = sockets.NewTrickle(f.NewHost())
	for _, s := range scorers {
		f.callFrom(s)
	}
	f.tick()
	return f
}

func (f *front) callFrom(s *scorer) {
	if s.calls++; s.idle > 0 {
		s.idle--
		f.unread.Add(request{from: s, came: f.Now()})
		if !f.working {
			f.work()
		}
	}
	f.After(time.Duration(f.Rand().ExpFloat64()*float64(time.Second)/(s.load*frontCapacity)), func() { f.callFrom(s) })
}

func (f *front) spend(cost time.Duration) { f.freeAt = max(f.freeAt, f.Now()) + cost }

func (f *front) work() {
	if f.working = f.unread.Len() > 0; !f.working {
		return
	}
	if f.freeAt <= f.Now() {
		f.take(f.unread.TakeFirst())
	}
	f.After(f.freeAt-f.Now(), f.work)
}

func (f *front) take(r request) {
	f.spend(readCost)
	r.waited = f.Now() - r.came
	f.gate.Offer(&call{routes: []Route{{}}, request: r}, Ticket{
		Type: r.from.eventType, Timeout: frontTimeout, Deadline: r.came + frontTimeout,
		Overrun: HasQueued(r.waited, frontTimeout) && f.refusals.Outlasts(frontTimeout),
	}, f.Now())
	f.settle()
}

func (f *front) tick() {
	f.gate.Tick(f.Now())
	f.settle()
	f.After(tickEvery, f.tick)
}

// settle takes the calls that the gate has started or refused.
func (f *front) settle() {
	sent, refused := f.gate.sent, f.gate.refused
	f.gate.sent, f.gate.refused = nil, nil
	for _, c := range sent {
		f.spend(answerCost)
		took := frontRoundTrip + c.request.waited // the replicas' replies wait in the same queue
		f.After(took, func() { f.answer(c.request, took) })
	}
	for _, c := range refused {
		refuse := func() {
			f.spend(refusalCost)
			f.After(callersRoundTrip, func() { c.request.from.idle++ })
		}
		if HasQueued(c.request.waited, frontTimeout) {
			f.refusals.Add(refuse)
		} else {
			refuse()
		}
	}
}

func (f *front) answer(r request, took time.Duration) {
	late := f.Now() > r.came+frontTimeout
	if r.from.idle++; !late {
		r.from.ok++
	}
	flow := f.gate.Flow(Route{})
	if late {
		flow.NoteTimeout(took, f.Now())
	}
	flow.NoteAnswer(took, r.waited, late, f.Now())
	flow.Leave()
	f.gate.Advance(f.Now())
	f.settle()
}

// count runs for a time, and leaves the scorers with the counts of that time alone.
func (f *front) count(span time.Duration, scorers ...*scorer) {
	for _, s := range scorers {
		s.calls, s.ok = 0, 0
	}
	f.Run(span)
}

// overrun has some connections bring a multiple of capacity for two seconds, and then less than capacity.
func overrun(connections int, load float64) error {
	s := &scorer{load: 0.7, idle: connections}
	f := newFront(uint64(connections), s)
	f.Run(time.Second)
	s.load = load
	f.Run(time.Second)
	if f.count(time.Second, s); float64(s.ok) < 0.8*frontCapacity {
		return fmt.Errorf("%d connections at %v times capacity got only %.2f of it", connections, load, float64(s.ok)/frontCapacity)
	}
	s.load = 0.7
	f.Run(2 * time.Second)
	if f.count(time.Second, s); s.ok < s.calls-10 { // a few are in progress
		return fmt.Errorf("after %d connections at %v times capacity, %d of %d calls were ok", connections, load, s.ok, s.calls)
	}
	return nil
}

func TestAnOverrunThreadGoesOnServingAndRecovers(t *testing.T) {
	t.Parallel()
	for _, connections := range []int{300, 1000} {
		for _, load := range []float64{2, 3, 10} {
			if err := overrun(connections, load); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestKnownBugAQueueOfAboutOneTimeoutGetsTooFewCallsRefused(t *testing.T) {
	knownbug.Shows(t, "A small pool of HTTP connections gets late answers under an overload", overrun(100, 2), "got only")
}

func TestAnOverrunThreadRefusesTheKindThatHasGrown(t *testing.T) {
	t.Parallel()
	for seed, usualLogins := range []float64{0.05, 0.3, 0.5} { // once they are slowed down, the last don't look like a flood
		payments, logins := &scorer{eventType: payment, load: 0.25, idle: 100}, &scorer{eventType: login, load: usualLogins, idle: 300}
		f := newFront(uint64(seed), payments, logins)
		f.Run(3 * time.Second)
		logins.load = 3
		f.Run(time.Second)
		if f.count(3*time.Second, payments); float64(payments.ok) < 0.999*float64(payments.calls) {
			t.Errorf("where logins are usually %v of capacity, %d of %d payments were ok", usualLogins, payments.ok, payments.calls)
		}
	}
}
