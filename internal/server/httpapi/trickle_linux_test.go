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
	query, stall := "?timeout_ms=10", 20*time.Millisecond
	trickles := func(why *answer.Reason, status int) bool {
		reason.Store(why)
		thread.readings.Store(0)
		goOn := r.stopFronts()
		c.send(post("/v1/events"+query, "", auth))
		time.AfterFunc(stall, goOn)
		c.expect(status, "outcome")
		return thread.readings.Load() > 0
	}
	for tries := 0; !trickles(new(answer.Overloaded), http.StatusServiceUnavailable); tries++ { // the kernel's stamps begin a little late
		if tries == 200 {
			t.Fatal("every refusal left at once")
		}
	}
	if trickles(nil, http.StatusOK) || trickles(new(answer.CatchingUp), http.StatusServiceUnavailable) {
		t.Error("another reply waited its turn")
	}
	if query, stall = "", 600*time.Millisecond; trickles(new(answer.Overloaded), http.StatusServiceUnavailable) {
		t.Error("a refusal waited its turn, though that could outlast the default timeout")
	}
}

func (r *rig) stopFronts() (goOn func()) {
	var stopped sync.WaitGroup
	resumed := make(chan struct{})
	for _, front := range r.fronts.All() {
		stopped.Add(1)
		front.After(0, func() {
			stopped.Done()
			<-resumed
		})
	}
	stopped.Wait()
	return func() { close(resumed) }
}
