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
	// Late answers may have causes other than this caller's load. So they never narrow a window below the calls that a very
	// slow shard would answer in time, which is one that takes slowestWindow for a whole window. Nor do they narrow it below
	// fewestInFlight.
	slowestWindow  = 8 * time.Second
	fewestInFlight = 8
	// A window that stays at its narrowest for narrowPeriods takes the delay for distance. Sooner than that, it may only have met
	// other callers' queues, which it would then add to.
	narrowPeriods = 5
	// mostStep is the most places that a prompt answer adds.
	mostStep = 0.5
	// fairStep times the root of its size is what a window gains in a round trip that just meets the target.
	fairStep = 0.4
	// Moving averages are over the latest calls.
	latest = 32
	// leastWindow is the size at which a window opens again after it has been shut.
	leastWindow = 16
	// A window that is shut lets one call through every probeEvery.
	probeEvery  = 5 * time.Millisecond
	resizeEvery = 100 * time.Millisecond
)

// A window is how many calls may be with a shard at once. It grows with the distance to the shard, but not with its queues.
// A call that is declined halves it, and one that times out takes a place.
// Each answer moves it by up to half a place, toward the size at which answers take their target.
// Delays never take the places that its gauge says are needed.
type window struct {
	gauge
	inFlight       int
	peak, lastPeak int        // the most in flight since the last resize, and before it
	size           float64    // under 1 while it is shut
	usual          func() int // its size while its shard is near and well
	widest         int
	narrowFor      int           // periods in a row that it has been at its narrowest
	cutAt          time.Duration // when it last shrank
	lateSince      time.Duration // zero if the last answer was prompt
	halvedAt       time.Duration
	probedAt       time.Duration
}

func newWindow(usual func() int, timeout, anyones *time.Duration) window {
	return window{gauge: gauge{timeout: timeout, anyones: anyones}, size: float64(usual()), usual: usual, widest: usual()}
}

// hasRoom reports whether a call may leave, if the window may be overdrawn by some factor.
func (w *window) hasRoom(factor int, now time.Duration) bool {
	if now-w.began >= resizeEvery {
		w.resize(now)
	}
	if w.size < 1 {
		return now-w.probedAt >= probeEvery
	}
	return w.inFlight < factor*int(w.size)
}

func (w *window) resize(now time.Duration) {
	rested := !w.wasUsed() || now-w.began > calmAfter
	if w.narrowFor++; w.size > w.narrowest() || float64(w.peak) > overdraft*w.narrowest() {
		w.narrowFor = 0
	}
	w.endPeriod(w.longestRoundTrip(), float64(w.peak) <= overdraft*w.narrowest(), now)
	w.widest = max(w.usual(), int(headroom*w.rate*w.roundTrip.Seconds()))
	if now-w.cutAt > calmAfter && rested || w.size > float64(w.widest) {
		w.size = float64(w.widest)
	}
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
	case w.narrowFor >= narrowPeriods: // the delay isn't this window's doing
		return 2 * w.roundTrip
	case w.wasUsed(): // a standing queue would pass for distance, and the target would run away with it
		return max(w.roundTrip, min(crept, *w.timeout/4, mostQueued/2))
	}
	return crept
}

// NoteAnswer takes a call that the shard has answered, some time after it was sent. Before that it may have waited in a socket.
// One that has timed out has cost its place already.
func (w *window) NoteAnswer(took, waited time.Duration, timedOut bool, now time.Duration) {
	w.noteAnswer(took)
	if !timedOut || w.size < fewestInFlight {
		w.follow(took+waited, now)
	}
}

// follow moves the window for one answer. By Little's law, target/took of its size would have met the target. A whole window's
// answers go half of the way there, since the next ones were sent before the change.
func (w *window) follow(took, now time.Duration) {
	// Small windows are given a little more, so that callers who compete end up with equal ones.
	step := (float64(w.target())/float64(max(took, 1))-1)/2 + fairStep/math.Sqrt(max(w.size, fewestInFlight))
	if step >= 0 {
		w.lateSince = 0
	}
	switch {
	case step < 0 && w.size >= fewestInFlight:
		w.noteLate(took, -step, now)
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
		w.noteLate(took, 1, now)
	} else {
		w.narrow(1, now)
	}
}

// noteLate takes places for a late call only if it was sent after another had proved late, and no answer has been prompt since.
// A stall makes late just the calls that it finds in flight, and fewer calls afterwards wouldn't help those.
func (w *window) noteLate(took time.Duration, places float64, now time.Duration) {
	if w.lateSince = cmp.Or(w.lateSince, now); now-took < w.lateSince {
		places = 0
	}
	w.narrow(w.unused()+places, now)
}

// unused returns the places that no call has taken lately. They all go at the first late call, since a flood would fill them
// before they had gone one by one.
func (w *window) unused() float64 { return max(w.size-float64(max(w.peak, w.lastPeak)), 0) }

func (w *window) narrow(places float64, now time.Duration) {
	w.size, w.cutAt = max(w.size-places, min(w.size, max(w.narrowest(), w.needed()))), now
}

func (w *window) narrowest() float64 {
	return max(float64(w.widest)*float64(min(*w.timeout, *w.anyones))/float64(slowestWindow), fewestInFlight)
}

// NoteCrowded takes a shard's warning, on calls that were sent at some time. Unlike a decline, it never shuts the window.
func (w *window) NoteCrowded(sentAt, now time.Duration) {
	least := min(w.size, leastWindow)
	w.halve(sentAt, now)
	w.size = max(w.size, least)
}

// halve halves the window after a decline. Calls that were sent before the last halving say nothing new, and don't halve it
// again.
func (w *window) halve(sentAt, now time.Duration) {
	if sentAt > w.halvedAt {
		w.size, w.halvedAt, w.probedAt = min(w.size, float64(w.inFlight))/2, now, now
	}
	w.cutAt = now
}
