package admission

import (
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// Once calls come faster than a node's thread can even refuse them, they queue in its sockets until every reply is late.
// Callers who keep to rations then send less. The others, such as those of HTTP, can't be told, but one that waits for a reply
// sends nothing meanwhile. So the gate then serves the newest calls, and keeps the others' refusals until the thread has room.
// That makes some replies very late, in place of all a little. See journal/backed-up-sockets.md.

// longestWithheld is how long a refusal is kept at most.
const longestWithheld = 4 * rationEvery

// sockets follows one kind's calls from callers who can't be told a ration.
type sockets struct {
	overrun          bool // its refusals are withheld
	withheld         int
	waits, lastWaits waits
}

// waits are how long the calls of one period had been in their sockets.
type waits struct {
	began  time.Duration
	cameIn slots
	total  time.Duration
	// Of the calls that came, so many had queued, and so many of those were past their deadlines.
	came, queued, late float64
}

// stood reports a queue all through the period, and one so long that even prompt refusals came late.
func (w *waits) stood() bool {
	return w.cameIn.lasted() && w.queued > (1-shedShare)*w.came && w.late > shedShare*w.came
}

func (w *waits) mean() time.Duration { return w.total / time.Duration(max(w.came, 1)) }

// turnsAway counts a call that has come, and reports whether to refuse it. It is excused if any queue is the doing of other kinds.
func (s *sockets) turnsAway(t *Ticket, excused bool, now time.Duration) bool {
	w := &s.waits
	if now-w.began >= rationEvery {
		s.review(t.budget(), now)
	}
	w.cameIn.mark(now-w.began, rationEvery)
	w.came, w.total = w.came+1, w.total+now-t.arrival()
	if excused || !t.hasQueued(now) {
		return false
	}
	if w.queued++; now > t.Deadline {
		w.late++
	}
	return s.overrun
}

// review tells an overrun from the backlog of a stall, which recedes. It lasts until no refusal is left.
func (s *sockets) review(budget, now time.Duration) {
	begins := s.waits.stood() && s.lastWaits.stood() && s.waits.mean() > s.lastWaits.mean()-budget/2
	s.overrun = (s.withheld > 0 || begins && now-s.waits.began < 2*rationEvery) && trialH()
	s.waits, s.lastWaits = waits{began: now}, s.waits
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
