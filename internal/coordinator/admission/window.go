package admission

import (
	"cmp"
	"time"
)

const (
	// usualWindow calls keep a nearby shard busy. More would only wait in its sockets, and starve its logs of time.
	usualWindow = 1 << 11
	// A call needs about shardsPerCall. Nodes that hold more shards than that divide a window among them.
	shardsPerCall = 4
	// A shard that is far away gets headroom round trips' worth of calls.
	headroom = 3
	// An answer is late once it takes mostQueued more than those. That is far short of a replica's wait for a confirmation.
	mostQueued = 50 * time.Millisecond
	// Delays may have other causes, so they leave one narrowShare of a window.
	narrowShare = 8
	// leastWindow is where one starts again that has been shut.
	leastWindow = 16
	// A window that is shut lets one call through every probeEvery.
	probeEvery  = 5 * time.Millisecond
	resizeEvery = 100 * time.Millisecond
)

// A window is how many calls may be with a shard at once. It grows with the distance to the shard, but not with its queues.
// A call that is declined halves it, one that is late or times out takes one place, and two that are prompt give one back.
type window struct {
	inFlight int
	size     float64    // under 1 while it is shut
	usual    func() int // its size while its shard is near and well
	widest   int
	cutAt    time.Duration // when it last shrank
	halvedAt time.Duration
	probedAt time.Duration

	resizedAt time.Duration
	roundTrip time.Duration // the shortest seen, which creeps up so that a longer path is learned in the end
	quickest  time.Duration // since resizedAt
	answers   int           // likewise
}

func newWindow(usual func() int) window {
	return window{size: float64(usual()), usual: usual, widest: usual()}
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
	creep := time.Duration(256)
	if w.size <= w.narrowest() { // the delay isn't this window's doing
		creep = 1
	}
	if w.quickest != 0 {
		w.roundTrip = min(cmp.Or(w.roundTrip+w.roundTrip/creep, w.quickest), w.quickest)
	}
	w.widest = max(w.usual(), int(headroom*time.Duration(w.answers)*w.roundTrip/(now-w.resizedAt)))
	if now-w.cutAt > calmAfter || w.size > float64(w.widest) {
		w.size = float64(w.widest)
	}
	w.resizedAt, w.quickest, w.answers = now, 0, 0
}

// NoteAnswer takes a call that the shard has answered, some time after it was sent and with some time left.
func (w *window) NoteAnswer(took, left, now time.Duration) {
	w.answers, w.quickest = w.answers+1, min(cmp.Or(w.quickest, took), took)
	late := w.roundTrip != 0 && took > headroom*w.roundTrip+mostQueued
	switch {
	case late && w.size >= w.narrowest():
		w.NoteTimeout(now)
	case now-took > w.halvedAt && (took < left || w.size < leastWindow):
		w.size = min(max(w.size+0.5, leastWindow), float64(w.widest))
	}
}

// NoteTimeout takes a call whose time has run out while the shard had it.
func (w *window) NoteTimeout(now time.Duration) {
	w.size, w.cutAt = max(w.size-1, min(w.size, w.narrowest())), now
}

func (w *window) narrowest() float64 { return float64(max(w.widest/narrowShare, leastWindow)) }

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
