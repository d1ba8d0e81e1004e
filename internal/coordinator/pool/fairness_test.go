package pool

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
)

func TestPatientAndHurriedCallsShareTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		timeout          time.Duration // of the calls that come beside a job's backlog
		arriving, wanted int           // in each of 100 rounds, of which each has room for 10
	}{
		"a few with the default timeout": {coordinator.Hurry, 1, 1},
		"a few with little to spare":     {coordinator.Hurry + 200*time.Millisecond, 1, 1},
		"a flood":                        {coordinator.Hurry, 100, 5},
	} {
		q := newTestQueue()
		q.add(5000, time.Minute)
		q.run(2*burstFor, 0, 0)
		round := func() {
			q.add(c.arriving, c.timeout)
			q.run(4*sheddingWait, 0, 0)
			q.add(c.arriving/2, c.timeout)
			q.run(time.Millisecond, 0, 10)
		}
		for range 50 {
			round()
		}
		q.sent = nil
		for range 100 {
			round()
		}
		others := len(slices.DeleteFunc(q.sent, func(call *coordinator.Call) bool { return call.Timeout == time.Minute }))
		if lost := slices.ContainsFunc(q.refused, func(call *coordinator.Call) bool { return call.Timeout == time.Minute }); lost || others < 95*c.wanted || others > 105*c.wanted {
			t.Errorf("%s: %d of 1000 places went to them, want %d; the job had a call refused: %v", name, others, 100*c.wanted, lost)
		}
	}
}
