package pool

import (
	"cmp"
	"math"
	"time"
)

const (
	// leastWindow calls keep a nearby cluster busy. More would only wait in its sockets, and starve its logs of time.
	leastWindow = 1 << 11
	// A large cluster needs room for leastBatches: one that it serves, and one whose replies are read.
	leastBatches = 2
	// headroom is how many round trips' worth of calls the window allows.
	headroom    = 3
	resizeEvery = 100 * time.Millisecond
)

// A window is how many calls may be with the cluster at once. It grows with the distance to the cluster, but not with its queues.
type window struct {
	size      int
	roundTrip time.Duration // the shortest seen, which creeps up so that a longer path is learned in the end
	resizedAt time.Duration
	finished  int64
	rate      int // calls finished a second
	// closed is the share of the window that isn't used, since calls have been timing out.
	closed float64
}

// allows returns how many calls may be in flight, given the size of a batch.
func (w *window) allows(batch int) int {
	return max(int(float64(max(w.size, leastBatches*batch))*(1-w.closed)), batch)
}

// review halves the window if calls mostly time out: the cluster then works for callers who have left, and has to
// deliver what they didn't confirm. It opens again within three seconds. resize must follow.
func (w *window) review(now time.Duration, timingOut bool) {
	const least, growth = 1. / 8, 1.08
	if open := 1 - w.closed; timingOut {
		w.closed = 1 - max(open/2, least)
	} else {
		w.closed = 1 - min(open*math.Pow(growth, float64(now-w.resizedAt)/float64(resizeEvery)), 1)
	}
}

// resize takes the calls finished so far, and the quickest since it was last called, or zero.
func (w *window) resize(now time.Duration, finished int64, quickest time.Duration) {
	const creep = 256
	if quickest != 0 {
		w.roundTrip = min(cmp.Or(w.roundTrip+w.roundTrip/creep, quickest), quickest)
	}
	w.rate = int(time.Duration(finished-w.finished) * time.Second / (now - w.resizedAt))
	w.size = max(leastWindow, headroom*int(time.Duration(w.rate)*w.roundTrip/time.Second))
	w.resizedAt, w.finished = now, finished
}
