package admission

import (
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// If a node's own thread is what can't keep up, calls queue in its sockets, oldest first, and in the end every one is late.
// Callers who keep to rations then send less. For the others, such as those of HTTP, the gate keeps that queue short itself.
// See journal/backed-up-sockets.md.

// A pressure is what a gate does about the queue in which the calls of one kind stand.
type pressure uint8

const (
	// easy takes the calls as they come.
	easy pressure = iota
	// draining refuses those that have queued, so that the newest are served.
	draining
	// withholding also keeps the refusals back. It follows only if the queue has outlasted the draining, so no reply was coming
	// in time anyway. A caller that waits for one sends nothing more meanwhile.
	withholding
)

// longestWithheld is how long a refusal is kept back at most.
const longestWithheld = 4 * rationEvery

// sockets follows one kind's calls from callers who can't be told a ration.
type sockets struct {
	pressure pressure
	withheld int           // refusals
	lastMean time.Duration // of the period before
	waits
}

// waits are how long the calls of one period had been in their sockets.
type waits struct {
	began  time.Duration
	cameIn slots
	total  time.Duration
	// Of the calls that came, so many had queued, and so many of those had lost half of their budget.
	came, queued, halved float64
}

// stood reports that nearly all calls had queued, all through the period. No stall explains that.
func (w *waits) stood() bool { return w.cameIn.lasted() && w.queued > (1-shedShare)*w.came }

func (w *waits) mean() time.Duration { return w.total / time.Duration(max(w.came, 1)) }

// turnsAway counts a call that has come, and reports whether to refuse it. It is excused if any queue is the doing of other kinds.
func (s *sockets) turnsAway(t *Ticket, excused bool, now time.Duration) bool {
	if now-s.began >= rationEvery {
		s.pressure, s.lastMean = s.next(t.budget(), now), s.mean()
		s.waits = waits{began: now}
		if !trialG() {
			s.pressure = easy
		} else if !trialH() {
			s.pressure = min(s.pressure, draining)
		}
	}
	wait := now - t.arrival()
	s.cameIn.mark(now-s.began, rationEvery)
	s.came, s.total = s.came+1, s.total+wait
	if excused || !t.hasQueued(now) {
		return false
	}
	if s.queued++; wait > t.budget()/2 {
		s.halved++
	}
	return s.pressure != easy
}

// next returns the pressure for the next period. A queue that leaves its calls time enough starts none.
func (s *sockets) next(budget, now time.Duration) pressure {
	recedes := s.mean() < s.lastMean-budget/2 // as what a stall has left does
	switch {
	case now-s.began > longestWithheld: // the calls had stopped
		return easy
	case s.pressure == easy:
		if s.stood() && s.halved > shedShare*s.came {
			return draining
		}
		return easy
	case s.stood() && !recedes, s.withheld > 0 && s.pressure == withholding:
		return withholding
	case s.pressure == withholding, s.queued > shedShare*s.came:
		return draining
	}
	return easy
}

// withheld are the refusals that a gate keeps back, oldest first.
type withheld[C any] struct {
	fifo.Queue[refusal[C]]
	step int // how many may leave at the next tick
}

type refusal[C any] struct {
	call  C
	kind  *kind
	since time.Duration
}

func (w *withheld[C]) add(call C, k *kind, now time.Duration) {
	w.Add(refusal[C]{call, k, now})
	k.sockets.withheld++
	w.step = 0
}

// tick lets go those that have been kept longest, and twice as many with each tick that has brought no new one.
func (w *withheld[C]) tick(owner Owner[C], now time.Duration) {
	for left := w.step; w.Len() > 0 && (left > 0 || now-w.At(0).since >= longestWithheld); left-- {
		w.releaseFirst(owner, now)
	}
	w.step = min(max(2*w.step, 1), w.Len())
}

func (w *withheld[C]) releaseFirst(owner Owner[C], now time.Duration) {
	r := w.TakeFirst()
	r.kind.sockets.withheld--
	owner.Refuse(r.call, now)
}
