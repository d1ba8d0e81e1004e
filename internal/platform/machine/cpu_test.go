package machine

import (
	"testing"
	"time"
)

func TestAShortageIsOfTheLastMinute(t *testing.T) {
	var w CPUWatch
	now, totals := time.Now(), CPUTotals{Quota: 4, Throttles: 1000, Stolen: time.Hour}
	pass := func(span time.Duration, throttles int64, stolen time.Duration) CPUShortage {
		for range span / cpuSampleEvery {
			now, totals.Throttles, totals.Stolen = now.Add(cpuSampleEvery), totals.Throttles+throttles, totals.Stolen+stolen
			w.note(totals, now)
		}
		return w.Shortage()
	}
	if got := pass(cpuSampleEvery, 0, 0); got != (CPUShortage{Quota: 4}) {
		t.Errorf("what came before the start counts: %+v", got)
	}
	if got := pass(2*time.Minute, 3, cpuSampleEvery/2); got != (CPUShortage{4, 18, 0.5}) {
		t.Errorf("during a shortage it is %+v", got)
	}
	if got := pass(time.Minute, 0, 0); got != (CPUShortage{Quota: 4}) {
		t.Errorf("a minute later it is %+v", got)
	}
}
