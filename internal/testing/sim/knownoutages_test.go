package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
)

// Each scene runs twice. Without the trigger the cluster must serve, which shows that the trigger is the cause.

// notStored says what became of an event, unless it was stored.
func notStored(r *request) error {
	if r.Outcome == answer.Stored {
		return nil
	}
	return fmt.Errorf("an event is %s, with %+v", r.Outcome, r.featureValues()[0])
}

// withAndWithout returns the error of a scene with its trigger, and requires the scene to pass without it.
func withAndWithout(t *testing.T, scene func(triggered bool) error) error {
	t.Helper()
	if err := scene(false); err != nil {
		t.Fatalf("even without the trigger, %v", err)
	}
	return scene(true)
}

func TestKnownBugARebootedReplicaStoresNothingWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(rebooted bool) error {
		s, laggard, _, victim, letCatchUp := newLaggardStage(t, false)
		if laggard.kill(); rebooted {
			laggard.cutPower()
		}
		laggard.start()
		s.Run(2 * time.Second)
		defer kill(victim)()
		s.Run(2 * time.Second)
		s.callers[0].avoids = 0
		defer letCatchUp()
		return notStored(s.traffic.record(s.callers[0]))
	})
	knownbug.Shows(t, "a rebooted replica stores nothing while it catches up", broken, "Reason:no_majority")
}

func TestKnownBugCallsAreRefusedLongAfterAllClocksAreSetRight(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(far bool) error {
		w, step := busyWorld(t, 3, 1), 5*time.Second
		if far {
			step = 2 * time.Minute
		}
		w.leapAndReturn(step)
		err := notStored(w.traffic.record(newCaller(w)))
		w.Run(step) // which ends the outage
		return err
	})
	knownbug.Shows(t, "calls are refused long after all clocks are set right", broken, "refused.*Reason:clock_skew")
}
