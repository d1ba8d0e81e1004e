package realhost

import (
	"sync/atomic"
	"time"
)

// longestWait keeps a job moving however many requests come.
const longestWait = 2 * time.Millisecond

// A crowd counts the frames of requests that are being served, so that jobs can wait until they are few.
// A core that is idle for a moment says too little: a job that takes it is in the way when the next frames come.
type crowd struct {
	denseAt int32
	frames  atomic.Int32
	waiting atomic.Int32
	thinned chan struct{}
}

// newCrowd returns one that is dense once frames have half of the cores.
func newCrowd(cores int) *crowd {
	return &crowd{denseAt: int32(cores+1) / 2, thinned: make(chan struct{}, 1)}
}

func (c *crowd) dense() bool { return c.frames.Load() >= c.denseAt }

func (c *crowd) enter() { c.frames.Add(1) }

// leave wakes one job at most.
func (c *crowd) leave() {
	if c.frames.Add(-1) < c.denseAt && c.waiting.Load() > 0 {
		select {
		case c.thinned <- struct{}{}:
		default:
		}
	}
}

// wait returns when the crowd isn't dense, or when patience runs out.
func (c *crowd) wait(patience time.Duration) {
	if !c.dense() {
		return
	}
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for c.dense() {
		select {
		case <-c.thinned:
		case <-timer.C:
			return
		}
	}
}
