package admission

import (
	"cmp"
	"time"
)

// A gauge learns from one shard's answers how long they should take, a period at a time.
type gauge struct {
	// timeout is the shortest among the caller's own calls, and anyones among all that share the shard. Others' timeouts only
	// say how long a queue the caller may make. They never decide what passes for a queue, or which places it needs.
	timeout, anyones *time.Duration
	tally            // of this period

	roundTrip time.Duration // the shortest seen, which creeps up so that a longer path is learned in the end
	// base is how long answers take with no queue. Uneven syncs make that far more than the round trip.
	base   time.Duration
	lately time.Duration // the mean time of the latest answers
	grown  recentShare   // the share of the latest calls sent whose kinds had grown

	// These are of the last period.
	rate       float64 // answers a second
	overloaded bool    // calls were held back all through it
}

// A tally is what a gauge has seen in one period.
type tally struct {
	began    time.Duration
	answers  int
	total    time.Duration // of their times, none of which counts for more than the timeout
	quickest time.Duration
	heldIn   slots
}

func (g *gauge) noteAnswer(took time.Duration) {
	g.answers, g.total = g.answers+1, g.total+min(took, *g.timeout)
	g.quickest = min(cmp.Or(g.quickest, took), took)
	g.roundTrip = min(cmp.Or(g.roundTrip, took), took)
	g.lately += (took - g.lately) / latest
}

func (g *gauge) noteHeld(now time.Duration) { g.heldIn.mark(now-g.began, resizeEvery) }

// endPeriod learns from the period's answers, and begins the next. The round trip may rise up to longestRoundTrip. narrow says
// that the window was too small to have made any queue.
func (g *gauge) endPeriod(longestRoundTrip time.Duration, narrow bool, now time.Duration) {
	g.rate, g.overloaded = float64(g.answers)/(now-g.began).Seconds(), g.heldIn.lasted()
	if g.answers > 0 {
		g.roundTrip = min(longestRoundTrip, g.quickest)
		g.learnBase(!g.overloaded || narrow)
	}
	g.tally = tally{began: now}
}

// learnBase takes the period's mean, less any queue that stood all through it. Under an overload a queue may also come and go,
// and would pass for unevenness. So the base may then only fall.
func (g *gauge) learnBase(mayRise bool) {
	mean := g.total / time.Duration(g.answers)
	if g.base == 0 { // a flood's first queue has gone by the end of the period
		mean = min(mean, g.lately)
	}
	seen := min(g.roundTrip+max(mean-g.quickest, 0), *g.timeout*2/3, g.roundTrip+mostQueued/2)
	switch {
	case g.base == 0:
		g.base = seen
	case seen < g.base:
		g.base += (seen - g.base) / 2
	case mayRise:
		g.base += (seen - g.base) / 8
	}
}

// target returns how long answers should take under an overload. A queue as long as the base keeps a shard busy. It gets between
// a sixth and a third of the time that the base leaves, and the rest is for the tail.
// Calls of kinds that have grown aim at half of that queue, so they give way before other callers see a late answer.
func (g *gauge) target() time.Duration {
	base := max(g.roundTrip, g.base)
	spare := max(min(*g.timeout, *g.anyones)-base, 2*g.roundTrip)
	queued := min(max(base, spare/6), spare/3, (headroom-1)*g.roundTrip+mostQueued)
	return base + queued - time.Duration(float64(g.grown)*float64(queued/2))
}

// needed returns how many places keep up the last period's rate for two timeouts, since the calls that a stall has made late still
// hold theirs. With fewer, calls would be refused that the shard could answer. Kinds that have grown get one timeout,
// and only an overload takes the places away.
func (g *gauge) needed() float64 {
	if g.overloaded {
		return 0
	}
	return g.rate * min(g.timeout.Seconds()*float64(2-g.grown), (g.roundTrip+2*mostQueued).Seconds())
}

// expected returns how long a call should be given. Only under an overload do the last answers tell how long the next will take.
func (g *gauge) expected() time.Duration {
	if g.overloaded {
		return g.lately
	}
	return g.roundTrip
}

// A recentShare is a moving average: the share of the latest calls that had some quality.
type recentShare float64

func (s *recentShare) note(has bool) {
	if *s -= *s / latest; has {
		*s += 1.0 / latest
	} else if *s < 1e-3 { // arithmetic on far smaller numbers is slow
		*s = 0
	}
}
