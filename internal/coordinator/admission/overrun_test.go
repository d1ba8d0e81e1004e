package admission

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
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
	handshakeCost                     = 500 * time.Microsecond
	frontCapacity                     = float64(time.Second / (readCost + answerCost))
	frontRoundTrip, callersRoundTrip  = time.Millisecond, 200 * time.Microsecond
)

// A scorer sends one type of event, at a share of the front's capacity.
type scorer struct {
	eventType uint8
	load      float64
	idle      int // connections
	// multiplexes says that its calls don't wait for each other's replies, as over gRPC. No refusal of theirs trickles.
	multiplexes bool
	// hangsUp says that it closes a connection whose reply is late, and dials again.
	hangsUp bool

	calls, ok, refusedLate int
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
			if f.noteReply(c.request) {
				c.request.from.refusedLate++
			}
			f.After(callersRoundTrip, func() { c.request.from.idle++ })
		}
		if HasQueued(c.request.waited, frontTimeout) && !c.request.from.multiplexes {
			f.refusals.Add(refuse)
		} else {
			refuse()
		}
	}
}

func (f *front) noteReply(r request) (late bool) {
	if late = f.Now() > r.came+frontTimeout; late && r.from.hangsUp {
		f.spend(handshakeCost)
	}
	return late
}

func (f *front) answer(r request, took time.Duration) {
	late := f.noteReply(r)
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
		s.calls, s.ok, s.refusedLate = 0, 0, 0
	}
	f.Run(span)
}

// overrun has a scorer bring a multiple of capacity for two seconds, and then less than capacity.
func overrun(s *scorer, load float64) error {
	connections := s.idle
	s.load = 0.7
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
			if err := overrun(&scorer{idle: connections}, load); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestKnownBugAQueueOfAboutOneTimeoutGetsTooFewCallsRefused(t *testing.T) {
	knownbug.Shows(t, "A small pool of HTTP connections gets late answers under an overload", overrun(&scorer{idle: 100}, 2), "got only")
}

// Each of the next two scorers is served if it lacks its one habit, as the first test shows.

func TestKnownBugCallersThatDoNotWaitForRepliesLeaveNoTimeToAnswer(t *testing.T) {
	broken := overrun(&scorer{idle: 1000, multiplexes: true}, 3)
	knownbug.Shows(t, "A flood over gRPC or HTTP/2 can make every call late", broken, "got only")
}

func TestKnownBugCallersThatHangUpGetFewAnswersUnderAnOverload(t *testing.T) {
	broken := overrun(&scorer{idle: 300, hangsUp: true}, 2)
	knownbug.Shows(t, "HTTPS callers that hang up make an overload worse", broken, "got only")
}

func TestKnownBugAnOverrunThreadRefusesCallsAfterTheirTimeout(t *testing.T) {
	s := &scorer{load: 2, idle: 1000}
	f := newFront(1, s)
	f.Run(2 * time.Second)
	var broken error
	if f.count(time.Second, s); s.refusedLate > s.calls/100 {
		broken = fmt.Errorf("%d of %d calls were refused late", s.refusedLate, s.calls)
	}
	knownbug.Shows(t, "Past its capacity, a node refuses some HTTP/1.1 calls after their timeout", broken, "refused late")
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

func TestKnownBugPaymentsAreLateInTheFirstSecondOfAFloodOfLogins(t *testing.T) {
	payments, logins := &scorer{eventType: payment, load: 0.25, idle: 100}, &scorer{eventType: login, load: 0.05, idle: 300}
	f := newFront(1, payments, logins)
	nextSecond := func() error {
		if f.count(time.Second, payments); float64(payments.ok) < 0.99*float64(payments.calls) {
			return fmt.Errorf("%d of %d payments were ok", payments.ok, payments.calls)
		}
		return nil
	}
	f.Run(2 * time.Second)
	must.Succeed(t, nextSecond())
	logins.load = 3
	knownbug.Shows(t, "A flood of one event type delays others at first", nextSecond(), "payments were ok")
}
