package realhost

import (
	"testing"
	"time"
)

func TestARoundIsStarvedOnlyWhileItIsLateOnCrowdedCores(t *testing.T) {
	var r round
	now := time.Second
	want := func(when string, yield time.Duration, starved bool) {
		t.Helper()
		if now += yield; r.starved(now-yield, now) != starved {
			t.Errorf("%s, starved isn't %v", when, starved)
		}
	}
	want("before any round", 2*lateAfter, false)
	r.begin(now)
	want("early in a round", 2*lostCore, false)
	now += lateAfter
	want("on free cores", 0, false)
	want("on crowded cores", 2*lostCore, true)
	want("later in that round", 0, true)
	r.end()
	want("after it", 2*lostCore, false)
	r.begin(now)
	now += lateAfter
	want("in the next, on free cores", 0, false)
}

func TestACoreIsContestedOnlyIfItIsWantedUnderLoad(t *testing.T) {
	var r round
	const began = time.Second
	r.begin(began)
	r.end()
	for _, c := range []struct {
		after, yield time.Duration
		contested    bool
	}{{busyWithin / 2, 2 * lostCore, true}, {busyWithin / 2, 0, false}, {2 * busyWithin, 2 * lostCore, false}} {
		if now := began + c.after; r.contested(now-c.yield, now) != c.contested {
			t.Errorf("%+v is wrong", c)
		}
	}
}
