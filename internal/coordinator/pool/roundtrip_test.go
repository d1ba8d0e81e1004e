package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
)

func TestCallsGatherLongerOnlyWhileAllAreSlow(t *testing.T) {
	const ms = time.Millisecond
	var r roundTrip
	var now time.Duration
	open := 0
	call := &coordinator.Call{Write: true, Done: func() { open-- }}
	for _, c := range []struct {
		name    string
		took    []time.Duration
		times   int
		outcome answer.Outcome
		gap     time.Duration
	}{
		{"a prompt network", []time.Duration{ms}, 300, answer.Stored, 0},
		{"one slow shard", []time.Duration{ms, 40 * ms}, 10, answer.Stored, 0},
		{"a slow network", []time.Duration{8 * ms, 20 * ms}, 10, answer.Stored, 2 * ms},
		{"quick refusals", []time.Duration{ms}, 300, answer.Refused, 2 * ms},
		{"a stall", []time.Duration{time.Second}, 2, answer.Stored, 10 * ms},
		{"its end", []time.Duration{ms}, 1, answer.Stored, 0},
	} {
		for range c.times {
			for _, took := range c.took {
				r.watch(call, func() time.Duration { return now })
				open, now, call.Outcome = open+1, now+took, c.outcome
				call.Done()
			}
		}
		if gap := r.gap(); gap != c.gap || open != 0 {
			t.Errorf("after %s the gap is %v, want %v, and %d calls are open", c.name, gap, c.gap, open)
		}
	}
}
