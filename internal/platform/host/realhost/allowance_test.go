package realhost

import (
	"testing"
	"time"
)

// Requests take some cores, and jobs take four more whenever they may.
func TestJobsLeaveEachPeriodWithinTheQuotaAndUseMostOfIt(t *testing.T) {
	const quota, tick, period = 4, 100 * time.Microsecond, 100 * time.Millisecond
	for _, requests := range []float64{0, 2, 3.5} {
		a := allowance{quota: quota}
		var now, used time.Duration
		for range 20 {
			before := used
			for range period / tick {
				now, used = now+tick, used+time.Duration(requests*float64(tick))
				if !a.exceeded(now, func() time.Duration { return used }) {
					used += 4 * tick
				}
			}
			if got := used - before; got > quota*period || got < quota*period*8/10 {
				t.Fatalf("with %v cores of requests, a period used %v", requests, got)
			}
		}
	}
}

func TestAnOverloadIsSoonForgotten(t *testing.T) {
	a := allowance{quota: 4}
	used := func() time.Duration { return 4 * time.Minute }
	if !a.exceeded(time.Minute, used) || a.exceeded(time.Minute+20*time.Millisecond, used) {
		t.Errorf("it is %v ahead", time.Duration(a.excess.Load()))
	}
}
