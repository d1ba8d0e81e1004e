package realhost

import (
	"testing"
	"time"
)

func TestWorkersComeOnDutyAtOnceAndGoOffAfterAWhile(t *testing.T) {
	var d duty
	var now time.Duration
	for _, step := range []struct {
		load float64
		span time.Duration
		want int
	}{
		{0.7, time.Second, 1}, {2.5, 200 * time.Millisecond, 4}, {2.2, 5 * time.Second, 4},
		{0.1, 500 * time.Millisecond, 4}, {0.9, time.Second, 2}, {0.1, 2 * time.Second, 1},
	} {
		for range step.span / time.Millisecond {
			now += time.Millisecond
			d.note(time.Duration(step.load*float64(time.Millisecond)), now)
		}
		if d.count(mostWorkers) != step.want {
			t.Errorf("after %v at a load of %v, %d are on duty, want %d", step.span, step.load, d.count(mostWorkers), step.want)
		}
	}
}

func TestAtMostOneWorkerIsOnDutyWithoutACoreUnlessTheRestAreFull(t *testing.T) {
	for _, c := range []struct {
		load             float64
		spareCores, want int
	}{
		{0.9, -2, 1}, {0.9, -1, 1}, {0.9, 0, 2}, {1.9, 0, 2}, {1.9, 1, 3}, {2.1, 0, 3}, {2.9, 0, 3}, {2.9, 2, 4}, {2.9, 5, 4},
	} {
		var d duty
		d.note(time.Duration(c.load*float64(time.Second)), time.Second)
		if got := d.count(c.spareCores); got != c.want {
			t.Errorf("at a load of %v with %d spare cores, %d are on duty, want %d", c.load, c.spareCores, got, c.want)
		}
	}
}
