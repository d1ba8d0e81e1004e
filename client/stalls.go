package client

import (
	"context"
	"sync"
	"time"

	"example.com/velocity/internal/model/limits"
)

const (
	beatEvery = limits.StampTransit / 2
	// catchUpWithin is how long a process takes, after a stall, to read the requests that have waited for it.
	catchUpWithin = time.Second
)

// A stallWatch notices when this process hasn't run. That bounds how long a request has waited for it, whichever way the request came.
type stallWatch struct {
	mu       sync.Mutex
	lastBeat time.Time
	// The latest stall, with any earlier ones that the process hadn't caught up with.
	began, caughtUp time.Time
}

func watchStalls(ctx context.Context) *stallWatch {
	w := &stallWatch{lastBeat: time.Now()}
	go func() {
		for beats := time.Tick(beatEvery); ctx.Err() == nil; w.beat(time.Now()) {
			select {
			case <-beats:
			case <-ctx.Done():
			}
		}
	}()
	return w
}

// beat notes that the process runs. It returns the longest that a stall can have held up a request which is read now.
func (w *stallWatch) beat(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.lastBeat) > limits.StampTransit {
		if w.lastBeat.After(w.caughtUp) {
			w.began = w.lastBeat
		}
		w.caughtUp = now.Add(catchUpWithin)
	}
	if now.After(w.lastBeat) {
		w.lastBeat = now
	}
	if now.After(w.caughtUp) {
		return 0
	}
	return now.Sub(w.began)
}
