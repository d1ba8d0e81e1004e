package simhost

import (
	"time"

	"example.com/velocity/internal/platform/host"
)

const (
	maxLoopDelay   = 20 * time.Microsecond
	maxWorkerDelay = 300 * time.Microsecond
)

var _ host.Loop = (*Host)(nil)

// Workers implements host.Loop.
func (h *Host) Workers() int { return max(h.workers, 1) }

// WorkersOnLoop implements host.Loop.
func (h *Host) WorkersOnLoop() bool { return false }

// TurnEnds implements host.Loop. Nothing takes time here.
func (h *Host) TurnEnds() time.Duration { return h.Now() }

// SetWorkers sets what Workers reports.
func (h *Host) SetWorkers(n int) { h.workers = n }

// SetWorkerLag lets a worker take up to d longer to wake.
func (h *Host) SetWorkerLag(d time.Duration) { h.workerLag = d }

// NewTask implements host.Loop. A task runs after a small random delay, so the workers fall behind in any order.
func (h *Host) NewTask(thread int, run func()) host.Task {
	t := &task{host: h, onLoop: thread == host.OnLoop}
	t.start = func() {
		t.woken = false
		run()
	}
	return t
}

type task struct {
	host   *Host
	onLoop bool
	start  func()
	woken  bool
}

func (t *task) Wake() {
	if !t.woken {
		t.woken = true
		t.host.After(t.host.scheduler.upTo(t.maxDelay()), t.start)
	}
}

func (t *task) maxDelay() time.Duration {
	if t.onLoop {
		return maxLoopDelay
	}
	return maxWorkerDelay + t.host.workerLag
}
