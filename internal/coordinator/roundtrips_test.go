package coordinator

import (
	"testing"
	"time"
)

func TestTheMedianIgnoresAFewSlowCallsAndFollowsAChange(t *testing.T) {
	var r RoundTrips
	for _, usual := range []time.Duration{time.Millisecond, 30 * time.Millisecond, time.Millisecond} {
		for range 200 {
			for _, took := range []time.Duration{usual, time.Second, usual, usual} {
				r.note(took)
			}
		}
		if (r.Median() - usual).Abs() > usual/10 {
			t.Errorf("the median is %v, want about %v", r.Median(), usual)
		}
		if quickest := r.TakeQuickest(); quickest != usual {
			t.Errorf("the quickest is %v, want %v", quickest, usual)
		}
	}
}
