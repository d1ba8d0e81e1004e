package pool

import (
	"sync/atomic"
	_ "unsafe" // for the runtime's functions

	"golang.org/x/sys/cpu"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/fifo"
)

// countEvery is how many calls a stripe takes before it adds them to the queue's count.
const countEvery = 8

// stripes has an inbox for each slot of Go's scheduler, so that callers share no cache line.
type stripes [16]struct {
	fifo.Inbox[coordinator.Call]
	count atomic.Int32
	_     cpu.CacheLinePad
}

// add returns by how much the queue's count should grow.
func (s *stripes) add(call *coordinator.Call) int32 {
	own := &s[procPin()%len(s)]
	procUnpin()
	own.Add(call, &call.Queued)
	switch count := own.count.Add(1); {
	case count == 1:
		return 1
	case count%countEvery == 1:
		return countEvery
	}
	return 0
}

func (s *stripes) Filled() bool {
	for i := range s {
		if s[i].Filled() {
			return true
		}
	}
	return false
}

func (s *stripes) drain(take func(*coordinator.Call)) {
	for i := range s {
		if s[i].count.Load() != 0 {
			s[i].count.Store(0)
		}
		s[i].Drain(take)
	}
}

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()
