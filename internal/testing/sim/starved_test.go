package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
)

// starve lets each node run for only a moment at a time, with pauses of up to longest, until a time.
func (w *world) starve(longest, until time.Duration) {
	for _, m := range w.machines {
		var pause func()
		pause = func() {
			if w.Now() < until {
				m.host.Pause()
				w.After(w.upTo(longest), func() {
					m.host.Resume()
					w.After(100*time.Microsecond, pause)
				})
			}
		}
		pause()
	}
}

// starvedWait returns how long a write waits for the log on average, in a minute of starvation.
func starvedWait(t *testing.T, seed uint64, longestPause time.Duration) (wait time.Duration) {
	const span, writeEvery = time.Minute, 50 * time.Millisecond
	w := calmWorldOf(t, Options{Seed: seed, Seats: 5, Nodes: 5, Shards: 1, Memory: 64 << 20})
	w.gentle = false
	w.starve(longestPause, w.Now()+span)
	c := w.callers[0]
	events, _ := w.plainEvents(int(span / writeEvery))
	for _, encoded := range events {
		c.coordinator.Submit(&coordinator.Call{Map: c.layout, Event: encoded, Write: true, Timeout: time.Second, Done: func() {}})
		w.Run(writeEvery)
		wait += time.Duration(w.machines[0].status().PendingRows) * writeEvery
	}
	return wait / time.Duration(len(events))
}

func TestStarvedReplicasLetALeaderCatchUp(t *testing.T) {
	t.Parallel()
	const seeds, longestPause = 8, 450 * time.Millisecond
	var wait time.Duration
	for seed := range uint64(seeds) {
		wait += starvedWait(t, seed+1, longestPause) / seeds
	}
	if wait > 8*longestPause {
		t.Errorf("with pauses of up to %v, a write waits %v for the log", longestPause, wait)
	}
}
