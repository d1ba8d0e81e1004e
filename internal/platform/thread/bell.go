package thread

import (
	"sync/atomic"
	"time"
)

// LongestDoze is how long an idle thread keeps its slot in Go's scheduler. Go interrupts one that has kept it for
// 10 ms, which would cost an idle process most of its CPU time.
const LongestDoze = 4 * time.Millisecond

// The states of a Bell's owner.
const (
	awake   uint32 = iota
	dozing         // in the kernel, with its slot in Go's scheduler
	resting        // in Go's scheduler
)

// A Bell wakes one thread. Ringing costs a system call only if that thread sleeps.
type Bell struct {
	state atomic.Uint32
	rung  chan struct{}
}

// NewBell returns a bell whose owner is awake.
func NewBell() *Bell { return &Bell{rung: make(chan struct{}, 1)} }

// Asleep reports false only if the owner will look at its condition again without a Ring.
func (b *Bell) Asleep() bool { return b.state.Load() != awake }

// Ring follows whatever makes the owner's condition true.
func (b *Bell) Ring() {
	if b.state.Load() == awake {
		return
	}
	switch b.state.Swap(awake) {
	case dozing:
		rouse(&b.state)
	case resting:
		b.rung <- struct{}{}
	}
}

// Await returns once the condition holds. A thread that has been idle for long gives up its slot.
func (b *Bell) Await(condition func() bool, beforeRest func()) {
	for !condition() {
		b.state.Store(dozing)
		if !condition() && doze(&b.state) && b.state.CompareAndSwap(dozing, resting) {
			beforeRest()
			<-b.rung
		}
		b.state.Store(awake)
	}
}
