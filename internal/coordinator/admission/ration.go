package admission

import (
	"cmp"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// Refusing a call at a node costs a read and a write of a socket, which is much of what answering it costs. So in a lasting
// overload a node rations the calls that it sheds, and their callers refuse the excess themselves. No caller could work out
// a ration alone, since each of a thousand sees too few answers.

// A Ration is how many of its calls of some kind a caller should send for a shard.
type Ration struct {
	Shard cluster.ShardID
	Share uint8 // in parts of a WholeShare; zero if nothing is rationed
}

// WholeShare is all of a caller's calls.
const WholeShare = 256

func (r Ration) orLess(other Ration) Ration {
	if r.Share == 0 || other.Share != 0 && other.Share < r.Share {
		return other
	}
	return r
}

const (
	rationEvery = 50 * time.Millisecond
	leastShare  = 1.0 / 64
	// A ration leaves shedShare of its calls to be shed, so that the window stays full.
	shedShare = 0.1
	// A share grows by firstGrowth in a period in which no call had to wait, and twice as fast in each that follows.
	firstGrowth = 1.0 / 32
	// A period changes a share by half at most.
	mostChange = 0.5
)

// A rationer sets the ration of one line's calls. An overload shows as calls that are shed from the line or, if the node's own
// thread is what can't keep up, as a queue that stands in its sockets.
type rationer struct {
	share, growth float64       // zero while there is no ration
	wasShedding   bool          // all through the last period
	lastLeastWait time.Duration // in that period
	arrivals
}

// arrivals are what a line has seen in one period.
type arrivals struct {
	began                    time.Duration
	cameIn, promptIn, shedIn slots
	leastWait                time.Duration // in a socket
	came, held, shed         int           // of the calls that weren't too late already
}

// note counts a call that has come. It is excused if any queue in its socket is the doing of other kinds.
func (r *rationer) note(t *Ticket, tooLate, excused bool, now time.Duration) {
	if now-r.began >= rationEvery {
		r.review(t.budget(), now)
	}
	at, wait := now-r.began, now-t.arrival()
	r.cameIn.mark(at, rationEvery)
	if r.leastWait = min(r.leastWait, wait); excused || !HasQueued(wait, t.Timeout) {
		r.promptIn.mark(at, rationEvery)
	}
	if !tooLate { // those may come from a stall of this thread, which fewer calls wouldn't cure
		r.came++
	}
}

func (r *rationer) noteShed(now time.Duration) {
	r.shed++
	r.shedIn.mark(now-r.began, rationEvery)
}

// queuedIn returns when every call had waited in its socket.
func (a *arrivals) queuedIn() slots { return a.cameIn &^ a.promptIn }

// review begins a ration only for what no stall explains: two periods of shedding, or one in which every call has
// lost half of its budget in a socket.
func (r *rationer) review(budget, now time.Duration) {
	shedding := r.shedIn.lasted()
	if r.share != 0 || shedding && r.wasShedding || r.queuedIn().lasted() && r.leastWait > budget/2 {
		r.share = max(cmp.Or(r.share, 1)*r.change(), leastShare)
	}
	if r.share >= 1 || now-r.began > rationLasts {
		r.share, r.growth = 0, 0
	}
	r.wasShedding, r.lastLeastWait, r.arrivals = shedding, r.leastWait, arrivals{began: now, leastWait: never}
}

// change returns the factor for the next period's share.
func (r *rationer) change() float64 {
	growth := r.growth
	r.growth = 0
	switch queued := r.queuedIn().share(); {
	case queued > 0.25 && r.leastWait < r.lastLeastWait && r.promptIn == 0: // the last cut is taking effect
		return 1
	case queued > 0.25:
		return 1 - mostChange*queued*queued
	case r.held == 0:
		r.growth = min(max(2*growth, firstGrowth), mostChange)
		return 1 + r.growth
	}
	served := 1 - float64(r.shed)/float64(max(r.came, 1))
	return max(served/(1-shedShare), 1-mostChange)
}

func (r *rationer) parts() int { return int(r.share * WholeShare) }
