package pool

import (
	"testing"
	"time"
)

// run resizes a window for a while, at a steady rate of calls a second and a steady quickest round trip.
func (w *window) run(span time.Duration, rate int64, quickest time.Duration) {
	for range span / resizeEvery {
		w.resize(w.resizedAt+resizeEvery, w.finished+rate/int64(time.Second/resizeEvery), quickest)
	}
}

func TestTheWindowIsThreeRoundTripsOfCalls(t *testing.T) {
	for name, c := range map[string]struct {
		rate      int64
		roundTrip time.Duration
		size      int
	}{
		"idle":              {0, 0, leastWindow},
		"near":              {100_000, time.Millisecond, leastWindow},
		"near and fast":     {1_000_000, time.Millisecond, 3_000},
		"far":               {100_000, 60 * time.Millisecond, 18_000},
		"far and unhurried": {100, 60 * time.Millisecond, leastWindow},
	} {
		var w window
		w.run(time.Second, c.rate, c.roundTrip)
		if w.size != c.size {
			t.Errorf("%s: the window is %d, want %d", name, w.size, c.size)
		}
	}
}

func TestQueuesInTheClusterDoNotOpenTheWindowButALongerPathDoesInTheEnd(t *testing.T) {
	var w window
	w.run(time.Second, 100_000, time.Millisecond)
	w.run(10*time.Second, 100_000, 50*time.Millisecond)
	if w.size != leastWindow {
		t.Errorf("after ten slow seconds the window is %d", w.size)
	}
	w.run(2*time.Minute, 100_000, 50*time.Millisecond)
	if w.size != 15_000 {
		t.Errorf("after two slow minutes the window is %d", w.size)
	}
	w.run(resizeEvery, 100_000, time.Millisecond)
	if w.size != leastWindow {
		t.Errorf("after one quick call the window is %d", w.size)
	}
}

func TestTheWindowClosesWhileCallsTimeOutAndOpensAgain(t *testing.T) {
	var w window
	step := func(span time.Duration, timingOut bool) int {
		w.review(w.resizedAt+span, timingOut)
		w.resize(w.resizedAt+span, 0, 0)
		return w.allows(leastBatch)
	}
	for i, want := range []int{leastWindow / 2, leastWindow / 4, leastBatch, leastBatch} {
		if got := step(resizeEvery, true); got != want {
			t.Errorf("after %d reviews it allows %d, want %d", i+1, got, want)
		}
	}
	if got := step(time.Second, false); got <= leastBatch || got >= leastWindow/2 {
		t.Errorf("a second later it allows %d", got)
	}
	if got := step(2*time.Second, false); got != leastWindow {
		t.Errorf("three seconds later it allows %d", got)
	}
}

func TestALongOutageLeavesTheWindowAsItWas(t *testing.T) {
	var w window
	w.run(time.Second, 100_000, time.Millisecond)
	for minute := range 30 {
		if w.run(time.Minute, 100_000, 0); w.size != leastWindow {
			t.Fatalf("after %d minutes without an answer the window is %d", minute+1, w.size)
		}
	}
}
