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

func TestAtMostOneWorkerIsOnDutyWithoutACoreOfItsOwn(t *testing.T) {
	var d duty
	d.note(3*time.Second, time.Second)
	for spareCores, want := range map[int]int{-2: 1, -1: 1, 0: 2, 1: 3, 2: 4, 3: 4} {
		if got := d.count(spareCores); got != want {
			t.Errorf("with %d spare cores, %d are on duty, want %d", spareCores, got, want)
		}
	}
}
