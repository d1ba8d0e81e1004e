package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

func TestACallThatTimedOutIsInFlightUntilItIsAnsweredOrGivenUp(t *testing.T) {
	for _, answered := range []bool{true, false} {
		s := newShard(t)
		s.call.Timeout = 5 * time.Millisecond
		s.submit().expect(answer.Unknown, unavailable(answer.Timeout))
		if s.Run(100 * time.Millisecond); s.coordinator.InFlight(0, 0) != 1 {
			t.Error("its frame is no longer counted")
		}
		if answered {
			s.answerLatest()
		} else {
			s.Run(time.Second)
		}
		if s.coordinator.InFlight(0, 0) != 0 || len(s.frames[1]) != 1 {
			t.Errorf("%d calls are in flight, and %d frames were sent", s.coordinator.InFlight(0, 0), len(s.frames[1]))
		}
		s.expect(answer.Unknown, unavailable(answer.Timeout)) // the call itself is its caller's again
	}
}
