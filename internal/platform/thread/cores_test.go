package thread

import (
	"slices"
	"testing"
)

func TestNoCoreIsLeftIdleAfterAGoroutineHasRested(t *testing.T) {
	for _, reviewedMeanwhile := range []bool{false, true} {
		ts, a, c := &ties{byThread: map[int]*claim{}}, &allotter{cores: []int{0, 1, 2}}, &claim{wants: 1}
		ts.move(c, 7)
		ts.review(a, 0)
		own := ts.coresOf(7)
		ts.move(c, 0)
		if reviewedMeanwhile {
			ts.review(a, 0)
		}
		ts.move(c, 8)
		if now := ts.coresOf(8); len(own) != 1 || !slices.Contains(now, own[0]) || len(now) > 1 != reviewedMeanwhile {
			t.Errorf("it had %v, and now has %v", own, now)
		}
	}
}

func TestGoroutinesThatChangePlacesLeaveTheThreadsOnTheirCores(t *testing.T) {
	ts, claims := &ties{byThread: map[int]*claim{}}, []*claim{{wants: 1}, {wants: 1}, {wants: 1}}
	for i, c := range claims {
		ts.move(c, 1+i)
	}
	ts.review(&allotter{cores: []int{0, 1, 2, 3, 4}}, 0)
	coresOf := func(a, b, c int) []int { return slices.Concat(ts.coresOf(a), ts.coresOf(b), ts.coresOf(c)) }
	before := coresOf(1, 2, 3)
	for i, to := range []int{2, 3, 1} {
		freed, ready := ts.move(claims[i], to)
		if freed != 0 || !ready || !slices.Equal(coresOf(1, 2, 3), before) {
			t.Fatalf("move %d freed thread %d, and the cores went from %v to %v", i, freed, before, coresOf(1, 2, 3))
		}
	}

	ts.move(claims[0], 3)
	freed, ready := ts.move(claims[1], 9) // which has lost its thread to the first, and got an ordinary one
	if freed != 2 || ready || !slices.Equal(coresOf(1, 9, 3), before) {
		t.Errorf("it freed thread %d, and the cores went from %v to %v", freed, before, coresOf(1, 9, 3))
	}
}
