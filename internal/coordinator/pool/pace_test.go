package pool

import (
	"testing"
	"time"
)

func TestTheGapGrowsWithTheFramesAndTheRoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		frames         int
		roundTrip, gap time.Duration
	}{
		"three nodes nearby":       {3, 600 * time.Microsecond, shortestGap},
		"one event on many nodes":  {16, 2 * time.Millisecond, time.Millisecond},
		"many nodes, fast network": {100, 500 * time.Microsecond, 1500 * time.Microsecond},
		"many nodes, slow network": {256, 10 * time.Millisecond, 20 * time.Millisecond},
		"a stall":                  {256, time.Second, longestGap},
	} {
		if gap := gapAfter(c.frames, c.roundTrip, longestGap); gap != c.gap {
			t.Errorf("%s: the gap is %v, want %v", name, gap, c.gap)
		}
	}
}
