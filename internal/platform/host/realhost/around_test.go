package realhost

import (
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// A node's first calls can be queued, and its front thread woken for them, before that has heard of the queue.
func TestAWakeRightAfterAroundInputLeadsToAWholeRound(t *testing.T) {
	thread := must.Get(startThread("front", New()))
	defer thread.Close()
	around := make(chan struct{})
	thread.NewLastTask(func() {
		thread.AroundInput(func() {}, sync.OnceFunc(func() { close(around) }))
		thread.NewTask(host.OnLoop, func() {}).Wake()
	}).Wake()
	select {
	case <-around:
	case <-time.After(time.Minute):
		t.Error("the thread went to sleep without such a round")
	}
}
