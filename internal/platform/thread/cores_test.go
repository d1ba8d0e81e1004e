package thread

import (
	"slices"
	"testing"
)

func TestNoCoreIsLeftIdleAfterAGoroutineHasRested(t *testing.T) {
	for _, reviewedMeanwhile := range []bool{false, true} {
		ts, a, c := &ties{byThread: map[int]*claim{}}, &allotter{cores: []int{0, 1, 2}}, &claim{wants: 1}
		ts.move(c, 0, 7)
		ts.review(a, 0)
		own := ts.coresOf(7)
		ts.move(c, 7, 0)
		if reviewedMeanwhile {
			ts.review(a, 0)
		}
		ts.move(c, 0, 8)
		if now := ts.coresOf(8); len(own) != 1 || !slices.Contains(now, own[0]) || len(now) > 1 != reviewedMeanwhile {
			t.Errorf("it had %v, and now has %v", own, now)
		}
	}
}
