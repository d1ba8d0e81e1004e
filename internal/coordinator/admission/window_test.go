package admission

import (
	"testing"
	"time"
)

func newTestWindow(timeout time.Duration) window {
	return newWindow(func() int { return usualWindow }, &timeout, &timeout)
}

// run resizes a window for a while, at a steady rate of calls a second and a steady quickest round trip.
func (w *window) run(span time.Duration, rate int, quickest time.Duration) {
	for range span / resizeEvery {
		w.answers, w.quickest = rate/int(time.Second/resizeEvery), quickest
		w.resize(w.began + resizeEvery)
	}
}

func TestTheWindowIsThreeRoundTripsOfCalls(t *testing.T) {
	for name, c := range map[string]struct {
		rate      int
		roundTrip time.Duration
		size      int
	}{
		"idle":              {0, 0, usualWindow},
		"near":              {100_000, time.Millisecond, usualWindow},
		"near and fast":     {1_000_000, time.Millisecond, 3_000},
		"far":               {100_000, 60 * time.Millisecond, 18_000},
		"far and unhurried": {100, 60 * time.Millisecond, usualWindow},
	} {
		w := newTestWindow(Hurry)
		w.run(time.Second, c.rate, c.roundTrip)
		if w.widest != c.size {
			t.Errorf("%s: the window is %d, want %d", name, w.widest, c.size)
		}
	}
}

func TestQueuesInTheClusterDoNotOpenTheWindowButALongerPathDoesInTheEnd(t *testing.T) {
	w := newTestWindow(Hurry)
	w.run(time.Second, 100_000, time.Millisecond)
	w.run(10*time.Second, 100_000, 50*time.Millisecond)
	if w.widest != usualWindow {
		t.Errorf("after ten slow seconds the window is %d", w.widest)
	}
	w.run(2*time.Minute, 100_000, 50*time.Millisecond)
	if w.widest != 15_000 {
		t.Errorf("after two slow minutes the window is %d", w.widest)
	}
	w.run(resizeEvery, 100_000, time.Millisecond)
	if w.widest != usualWindow {
		t.Errorf("after one quick call the window is %d", w.widest)
	}
}

// fill fills the window, and ends all its calls in one way. It returns how many there were.
func (w *window) fill(now *time.Duration, took time.Duration, end func()) (calls int) {
	for ; w.hasRoom(1, *now); w.inFlight++ {
		w.probedAt, w.peak = *now, max(w.peak, w.inFlight+1)
		calls++
	}
	for at := *now; at < *now+took; at += resizeEvery / 8 { // more calls are waiting
		w.noteHeld(at)
	}
	for *now += took; w.inFlight > 0; w.inFlight-- {
		end()
	}
	return calls
}

func TestTheWindowClosesWhileCallsTimeOutAndOpensAgain(t *testing.T) {
	for timeout, want := range map[time.Duration]struct{ closed, justInTime, roundTrips int }{
		Hurry:                 {usualWindow / 8, usualWindow / 8, 6},
		30 * time.Millisecond: {fewestInFlight, leastWindow, 14},
	} {
		t.Run(timeout.String(), func(t *testing.T) {
			w, now := newTestWindow(timeout), time.Second
			w.run(resizeEvery, 100, time.Millisecond)
			w.began = now
			late := func() { w.NoteTimeout(timeout, now) }
			first, second, third := w.fill(&now, timeout, late), w.fill(&now, timeout, late), w.fill(&now, timeout, late)
			if first != usualWindow || second != usualWindow || third != want.closed { // the first may have met a stall
				t.Errorf("%d calls timed out, then %d, and then %d", first, second, third)
			}
			for range 10 {
				calls := w.fill(&now, 2*timeout/3, func() { w.NoteAnswer(2*timeout/3, 0, false, now) })
				if calls < want.closed || calls > want.justInTime {
					t.Fatalf("answers that were only just in time took it to %d", calls)
				}
			}
			prompt := func() { w.NoteAnswer(time.Millisecond, 0, false, now) }
			for range want.roundTrips {
				w.fill(&now, time.Millisecond, prompt)
			}
			if calls := w.fill(&now, timeout, late); calls != usualWindow {
				t.Errorf("after %d prompt round trips it allows %d", want.roundTrips, calls)
			}
			now += calmAfter + resizeEvery
			if calls := w.fill(&now, time.Millisecond, prompt); calls != usualWindow {
				t.Errorf("after a rest it allows %d", calls)
			}
		})
	}
}

func TestAFewCallsWithShortTimeoutsLeaveTheWindowOpen(t *testing.T) {
	w := newTestWindow(Hurry)
	w.inFlight = 3
	for now := time.Second; now < time.Minute; now += time.Millisecond {
		if now%(10*time.Millisecond) == 0 {
			w.NoteTimeout(time.Millisecond, now)
		} else {
			w.NoteAnswer(time.Millisecond, 0, false, now)
		}
		if !w.hasRoom(1, now) || w.size < usualWindow-1 {
			t.Fatalf("after %v it allows %v", now, w.size)
		}
	}
}

func TestEachRoundOfDeclinesHalvesTheWindowUntilOnlyProbesLeave(t *testing.T) {
	w, now := newTestWindow(Hurry), time.Second
	declined := func() { w.halve(now-time.Millisecond+1, now) }
	for want := usualWindow; want > 0; want /= 2 {
		if calls := w.fill(&now, time.Millisecond, declined); calls != want {
			t.Fatalf("it allows %d, want %d", calls, want)
		}
	}
	probes := 0
	for range 60 {
		probes += w.fill(&now, time.Millisecond, declined)
	}
	now += probeEvery
	w.fill(&now, time.Millisecond, func() { w.NoteAnswer(time.Millisecond, 0, false, now) })
	if calls := w.fill(&now, time.Millisecond, declined); probes != 10 || calls != leastWindow {
		t.Errorf("%d probes left in 60 ms, and %d calls after one was answered", probes, calls)
	}
}

func TestALongOutageLeavesTheWindowAsItWas(t *testing.T) {
	w := newTestWindow(Hurry)
	w.run(time.Second, 100_000, time.Millisecond)
	for minute := range 30 {
		if w.run(time.Minute, 100_000, 0); w.widest != usualWindow {
			t.Fatalf("after %d minutes without an answer the window is %d", minute+1, w.widest)
		}
	}
}

// serve has a shard answer whole windows for some rounds, each in a time that depends on its size. It returns the last one's.
func (w *window) serve(now *time.Duration, rounds int, takes func(calls int) time.Duration) (took time.Duration) {
	for range rounds {
		w.hasRoom(1, *now)
		took = takes(int(w.size))
		w.fill(now, took, func() { w.NoteAnswer(took, 0, false, *now) })
	}
	return took
}

func TestLateAnswersNarrowAWindowUnlessThatIsNoHelp(t *testing.T) {
	w, now := newTestWindow(Hurry), time.Second
	w.serve(&now, 200, func(int) time.Duration { return time.Millisecond })
	queueing := func(calls int) time.Duration { return time.Duration(calls) * 150 * time.Microsecond }
	if took := w.serve(&now, 10, queueing); took > 2*mostQueued {
		t.Errorf("calls still queue for %v", took)
	}
	if w.serve(&now, 30, func(int) time.Duration { return 120 * time.Millisecond }); w.size < usualWindow {
		t.Errorf("a shard that is only slow is sent %v calls at a time", w.size)
	}
}

func TestTheQueueOfALastingOverloadDoesNotPassForDistance(t *testing.T) {
	for timeout, longest := range map[time.Duration]time.Duration{10 * time.Millisecond: 7 * time.Millisecond, Hurry: 150 * time.Millisecond} {
		w, now := newTestWindow(timeout), time.Second
		w.serve(&now, 200, func(int) time.Duration { return time.Millisecond })
		queueing := func(calls int) time.Duration {
			return time.Duration(calls) * timeout / 400 / max(timeout/mostQueued, 1)
		}
		for now < 5*time.Minute {
			if took := w.serve(&now, 100, queueing); took > longest {
				t.Fatalf("after %v with a timeout of %v, calls queue for %v", now, timeout, took)
			}
		}
	}
}

func TestAnotherCallersBriefQueueDoesNotPassForDistance(t *testing.T) {
	const near, queued = 500 * time.Microsecond, 3 * time.Millisecond
	w, now := newTestWindow(4*time.Millisecond), time.Second
	w.serve(&now, 400, func(int) time.Duration { return near })
	w.serve(&now, int(3*resizeEvery/queued), func(int) time.Duration { return queued })
	if w.size > fewestInFlight || w.roundTrip > near*11/10 {
		t.Errorf("the window is %v, and the round trip %v", w.size, w.roundTrip)
	}
}
