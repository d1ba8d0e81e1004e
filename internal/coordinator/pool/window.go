package pool

import "time"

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
}

// resize takes the calls finished so far, and the quickest since it was last called, or zero.
func (w *window) resize(now time.Duration, finished int64, quickest time.Duration) {
	const creep = 256
	w.roundTrip += w.roundTrip / creep
	if quickest != 0 && (w.roundTrip == 0 || quickest < w.roundTrip) {
		w.roundTrip = quickest
	}
	w.rate = int(time.Duration(finished-w.finished) * time.Second / (now - w.resizedAt))
	w.size = max(leastWindow, headroom*int(time.Duration(w.rate)*w.roundTrip/time.Second))
	w.resizedAt, w.finished = now, finished
}
