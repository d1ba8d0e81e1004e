package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// usualWindow calls keep a nearby shard busy. More would only wait in its sockets, and starve its logs of time.
	usualWindow = 1 << 11
	// A call needs about shardsPerCall. Nodes that hold more shards than that divide a window among them.
	shardsPerCall = 4
	// A shard that is far away gets headroom round trips' worth of calls.
	headroom = 3
	// mostQueued, beyond those, bounds the queue of calls with long timeouts. A replica waits little longer for a confirmation.
	mostQueued = 50 * time.Millisecond
	// Delays may have other causes. So they leave as many calls as a very slow shard answers in time, which is a window in
	// slowestWindow, and never under fewestInFlight.
	slowestWindow  = 8 * time.Second
	fewestInFlight = 8
	// mostStep is the most places that a prompt answer adds.
	mostStep = 0.5
	// fairStep times the root of its size is what a window gains in a round trip that just meets the target.
	fairStep = 0.4
	// Moving averages are over the latest calls.
	latest = 32
	// leastWindow is where one starts again that has been shut.
	leastWindow = 16
	// A window that is shut lets one call through every probeEvery.
	probeEvery  = 5 * time.Millisecond
	resizeEvery = 100 * time.Millisecond
)

// A window is how many calls may be with a shard at once. It grows with the distance to the shard, but not with its queues.
// A call that is declined halves it, and one that times out takes a place.
// Each answer moves it by up to half a place, toward the size at which answers take their target.
type window struct {
	inFlight       int
	peak, lastPeak int        // the most in flight since the last resize, and before it
	size           float64    // under 1 while it is shut
	usual          func() int // its size while its shard is near and well
	widest         int
	timeout        *time.Duration // the shortest among the calls that share the shard
	cutAt          time.Duration  // when it last shrank
	halvedAt       time.Duration
	probedAt       time.Duration

	resizedAt time.Duration
	roundTrip time.Duration // the shortest seen, which creeps up so that a longer path is learned in the end
	quickest  time.Duration // since resizedAt
	answers   int           // likewise
	standing  time.Duration // the queue that never emptied in the last period of steady use; never, if there was none lately
	lately    time.Duration // the mean time of the latest answers
	grown     float64       // the share of the latest calls whose kinds had grown
}

func newWindow(usual func() int, timeout *time.Duration) window {
	return window{size: float64(usual()), usual: usual, widest: usual(), timeout: timeout, standing: never}
}

// hasRoom reports whether a call may leave, if the window may be overdrawn by some factor.
func (w *window) hasRoom(factor int, now time.Duration) bool {
	if now-w.resizedAt >= resizeEvery {
		w.resize(now)
	}
	if w.size < 1 {
		return now-w.probedAt >= probeEvery
	}
	return w.inFlight < factor*int(w.size)
}

func (w *window) resize(now time.Duration) {
	if w.quickest != 0 {
		w.roundTrip = min(w.longestRoundTrip(), w.quickest)
		if w.wasUsed() && float64(w.lastPeak) > w.size/2 { // the period in which a flood begins still has quick answers
			w.standing = w.quickest - w.roundTrip
		}
	}
	w.widest = max(w.usual(), int(headroom*time.Duration(w.answers)*w.roundTrip/(now-w.resizedAt)))
	rested := !w.wasUsed() || now-w.resizedAt > calmAfter
	if now-w.cutAt > calmAfter && rested || w.size > float64(w.widest) {
		w.size, w.standing = float64(w.widest), never
	}
	w.resizedAt, w.quickest, w.answers = now, 0, 0
	w.peak, w.lastPeak = w.inFlight, w.peak
}

// wasUsed reports that most of the window has been in flight since the last resize.
func (w *window) wasUsed() bool { return float64(w.peak) > w.size/2 }

// longestRoundTrip is how far the round trip may rise at a resize.
func (w *window) longestRoundTrip() time.Duration {
	crept := w.roundTrip + w.roundTrip/256
	switch {
	case w.roundTrip == 0:
		return never
	case w.size <= w.narrowest() && float64(w.peak) <= overdraft*w.narrowest(): // the delay isn't this window's doing
		return 2 * w.roundTrip
	case w.wasUsed(): // a standing queue would pass for distance, and the target would run away with it
		return max(w.roundTrip, min(crept, *w.timeout/4, mostQueued/2))
	}
	return crept
}

// target returns how long answers should take. Queues get half of the time that the round trip leaves, and the rest is for the tail.
// Calls of kinds that have grown aim at half of that, so they give way before other callers see a late answer.
// They give up no more than the queue that stands, since fewer calls wouldn't shorten a delay such as uneven syncs.
func (w *window) target() time.Duration {
	spare := max(*w.timeout-w.roundTrip, w.roundTrip)
	queued := min(spare/2, (headroom-1)*w.roundTrip+mostQueued)
	return w.roundTrip + queued - time.Duration(w.grown*float64(min(queued/2, w.standing)))
}

func (w *window) noteSent(grown bool) {
	if w.grown -= w.grown / latest; grown {
		w.grown += 1.0 / latest
	} else if w.grown < 1e-3 { // arithmetic on far smaller numbers is slow
		w.grown = 0
	}
}

// NoteAnswer takes a call that the shard has answered, some time after it was sent. One that has timed out has cost its place already.
func (w *window) NoteAnswer(took time.Duration, timedOut bool, now time.Duration) {
	w.answers, w.quickest = w.answers+1, min(cmp.Or(w.quickest, took), took)
	w.roundTrip = min(cmp.Or(w.roundTrip, took), took)
	w.lately += (took - w.lately) / latest
	if !timedOut || w.size < fewestInFlight {
		w.follow(took, now)
	}
}

// follow moves the window for one answer. By Little's law, target/took of its size would have met the target. A whole window's
// answers go half of the way there, since the next ones were sent before the change.
func (w *window) follow(took, now time.Duration) {
	// Small windows are given a little more, so that callers who compete end up with equal ones.
	step := (float64(w.target())/float64(max(took, 1))-1)/2 + fairStep/math.Sqrt(max(w.size, fewestInFlight))
	switch {
	case step < 0 && w.size >= fewestInFlight:
		w.narrow(w.unused()-step, now)
	case now-took <= w.halvedAt:
	case w.size < fewestInFlight:
		w.size = leastWindow
	default:
		w.size = min(w.size+min(step, mostStep), float64(w.widest))
	}
}

// NoteTimeout takes a call whose time has run out while the shard had it, some time after it was sent.
func (w *window) NoteTimeout(took, now time.Duration) {
	if took > w.target() {
		w.narrow(w.unused(), now)
	}
	w.narrow(1, now)
}

// unused places all go at the first late call, since a flood would fill them before they had gone one by one.
func (w *window) unused() float64 { return max(w.size-float64(max(w.peak, w.lastPeak)), 0) }

func (w *window) narrow(places float64, now time.Duration) {
	w.size, w.cutAt = max(w.size-places, min(w.size, w.narrowest())), now
}

func (w *window) narrowest() float64 {
	return max(float64(w.widest)*float64(*w.timeout)/float64(slowestWindow), fewestInFlight)
}

// NoteCrowded takes a shard's warning, on calls that were sent at some time. Unlike a decline, it never shuts the window.
func (w *window) NoteCrowded(sentAt, now time.Duration) {
	least := min(w.size, leastWindow)
	w.halve(sentAt, now)
	w.size = max(w.size, least)
}

// halve follows a decline. The calls that were sent before the last one say nothing new.
func (w *window) halve(sentAt, now time.Duration) {
	if sentAt > w.halvedAt {
		w.size, w.halvedAt, w.probedAt = min(w.size, float64(w.inFlight))/2, now, now
	}
	w.cutAt = now
}
