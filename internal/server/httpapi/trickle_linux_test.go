package httpapi_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/transport/stream"
)

// A clockCounter counts the readings of its clock, which a trickle makes whenever it is given a refusal.
type clockCounter struct {
	host.Host
	readings atomic.Int32
}

func (c *clockCounter) Now() time.Duration {
	c.readings.Add(1)
	return c.Host.Now()
}

func TestOnlyTheRefusalOfACallThatHadQueuedWaitsItsTurn(t *testing.T) {
	var reason atomic.Pointer[answer.Reason]
	r := newRig(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if why := reason.Load(); why != nil {
			call.Outcome = answer.Refused
			for i := range call.ValueCount() {
				call.Values.Set(i, answer.Value{Status: answer.Unavailable, Reason: *why})
			}
		}
		go call.Done()
	}}, time.Minute)
	c, thread := r.connect(t), &clockCounter{Host: r.fronts.Next()}
	r.refusals.Store(stream.NewTrickle(thread))
	for _, step := range []struct {
		reason  *answer.Reason
		status  int
		trickle bool
	}{
		{nil, http.StatusOK, false},
		{new(answer.CatchingUp), http.StatusServiceUnavailable, false},
		{new(answer.Overloaded), http.StatusServiceUnavailable, true},
	} {
		reason.Store(step.reason)
		thread.readings.Store(0)
		var stopped sync.WaitGroup
		goOn := make(chan struct{})
		for _, front := range r.fronts.All() {
			stopped.Add(1)
			front.After(0, func() {
				stopped.Done()
				<-goOn
			})
		}
		stopped.Wait()
		c.send(post("/v1/events?timeout_ms=10", "", auth))
		time.AfterFunc(20*time.Millisecond, func() { close(goOn) })
		if c.expect(step.status, "outcome"); thread.readings.Load() > 0 != step.trickle {
			t.Errorf("%+v: the trickle read its clock %d times", step, thread.readings.Load())
		}
	}
}
