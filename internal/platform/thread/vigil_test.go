package thread

import (
	"runtime"
	"testing"
	"time"
)

// wait has the poll succeed on one of its calls, or never for zero.
func wait(v *Vigil, readyAt int, sleepFor time.Duration) (polls, sleeps int) {
	v.Wait(func() bool {
		polls++
		return polls == readyAt
	}, func() {
		sleeps++
		time.Sleep(sleepFor)
	})
	return polls, sleeps
}

func TestAVigilPollsInPlaceOfSleepingOnceAWaitWasShort(t *testing.T) {
	v := Vigil{longest: time.Hour}
	if polls, sleeps := wait(&v, 1, 0); polls != 0 || sleeps != 1 {
		t.Errorf("the first wait had %d polls and %d sleeps", polls, sleeps)
	}
	for range 2 {
		if polls, sleeps := wait(&v, 5, 0); polls != 5 || sleeps != 0 {
			t.Errorf("a later one had %d polls and %d sleeps", polls, sleeps)
		}
	}
}

func TestAVigilEndsInSleepAndIsNotKeptAfterALongWait(t *testing.T) {
	v := Vigil{longest: time.Millisecond, short: true}
	if _, sleeps := wait(&v, 0, 2*v.longest); sleeps != 1 {
		t.Errorf("a vigil that came to nothing had %d sleeps", sleeps)
	}
	if polls, sleeps := wait(&v, 1, 0); polls != 0 || sleeps != 1 {
		t.Errorf("the next wait had %d polls and %d sleeps", polls, sleeps)
	}
}

func TestFewCoresKeepNoVigil(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for cores, want := range map[int]int{leastVigilCores - 1: 0, leastVigilCores: 1} {
		runtime.GOMAXPROCS(cores)
		v := NewVigil(time.Hour)
		wait(&v, 1, 0)
		if polls, _ := wait(&v, 1, 0); polls != want {
			t.Errorf("%d cores gave %d polls", cores, polls)
		}
	}
}

func TestALoadIsLightWhileUnderAQuarterOfItsTimeIsWork(t *testing.T) {
	var l load
	now := time.Now()
	for _, workPercent := range []int{10, 30, 90, 20, 0, 50} {
		for range 3 * reviewEvery / time.Millisecond {
			now = now.Add(time.Millisecond)
			l.noteIdle(time.Millisecond*time.Duration(100-workPercent)/100, now)
		}
		if l.light != (workPercent < 25) {
			t.Errorf("with %d%% of work, light is %v", workPercent, l.light)
		}
	}
}

func TestAThreadWithALightLoadSleepsHoweverShortItsWaits(t *testing.T) {
	v := Vigil{longest: time.Hour, short: true, load: load{light: true}}
	if polls, sleeps := wait(&v, 1, 0); polls != 0 || sleeps != 1 {
		t.Errorf("its wait had %d polls and %d sleeps", polls, sleeps)
	}
}
