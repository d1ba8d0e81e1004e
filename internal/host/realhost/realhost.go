// Package realhost is the host.Host of a real process: goroutines, real clocks and real chance.
package realhost

import (
	"math/rand/v2"
	"runtime"
	"time"

	"example.com/velocity/internal/host"
)

// coresPerJob is how many cores a process needs for each Stream job, and for each Batch job, that runs at once.
const coresPerJob = 3

// A Host runs jobs on goroutines. It needs no closing.
type Host struct {
	origin        time.Time
	stream, batch *jobQueue
	load          loadMeter
	crowd         *crowd
}

var _ host.Host = (*Host)(nil)

// New returns a host sized for the process's cores.
func New() *Host {
	slots := max(runtime.GOMAXPROCS(0)/coresPerJob, 1)
	return &Host{
		origin: time.Now().Add(-time.Second),
		stream: newJobQueue(slots),
		batch:  newJobQueue(slots),
		crowd:  newCrowd(runtime.GOMAXPROCS(0)),
	}
}

// Now implements host.Host.
func (h *Host) Now() time.Duration { return time.Since(h.origin) }

// Wall implements host.Host.
func (*Host) Wall() int64 { return time.Now().UnixMilli() }

// After implements host.Host.
func (*Host) After(d time.Duration, f func()) { time.AfterFunc(d, f) }

// Busy implements host.Host.
func (h *Host) Busy() bool {
	return h.load.busy(h.Now(), cpuTime()/time.Duration(runtime.GOMAXPROCS(0)))
}

// Rand implements host.Host.
func (*Host) Rand() uint64 { return rand.Uint64() }

// Go starts an Urgent job at once, and any other in its turn.
func (h *Host) Go(p host.Priority, f func()) {
	switch p {
	case host.Urgent:
		go f()
	case host.Stream:
		h.stream.add(f)
	case host.Batch:
		h.batch.add(f)
	}
}

// BeginFrame says that a frame of requests is being served, until EndFrame.
func (h *Host) BeginFrame() { h.crowd.enter() }

// EndFrame follows BeginFrame.
func (h *Host) EndFrame() { h.crowd.leave() }

// Pace pauses a background job until a core has nothing else to do. A Batch job first waits for few frames.
func (h *Host) Pace(p host.Priority) {
	if p == host.Batch {
		h.crowd.wait(longestWait)
	}
	if p != host.Urgent {
		giveWay()
	}
}
