// Package realhost has the hosts of a real process: a [Host] for a caller, and a [Loop] for a node.
//
// Waking a goroutine costs more than a small request does. So the request path runs on a few long-lived threads, each a
// [Thread] that works in rounds: it reads the sockets that are ready, runs its timers and tasks, and writes what those have
// queued. Work gathers by itself under load, since a longer round finds more input.
//
// A node has these threads:
//
//	the loop       owns the protocol state (loop.go)
//	front threads  serve callers' connections (fronts.go)
//	workers        count; with few cores, the loop does that itself (worker.go)
//	jobs           do background work at a low priority, and give way to the others (queue.go, giveway.go)
//
// docs/architecture.md says how they share the cores.
package realhost

import (
	"math/rand/v2"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

// A Host runs every timer and job on a goroutine of its own. It needs no closing.
type Host struct {
	origin time.Time
	load   loadMeter
}

var _ host.Host = (*Host)(nil)

// New returns a host whose clock starts now.
func New() *Host { return &Host{origin: time.Now().Add(-time.Second)} }

// Now implements host.Host.
func (h *Host) Now() time.Duration { return time.Since(h.origin) }

// Wall implements host.Host.
func (*Host) Wall() int64 { return time.Now().UnixMilli() }

// After implements host.Host.
func (*Host) After(d time.Duration, f func()) { time.AfterFunc(d, f) }

// Busy implements host.Host.
func (h *Host) Busy() bool { return h.load.busy(h.Now(), cpuTime()/time.Duration(thread.Cores())) }

// Rand implements host.Host.
func (*Host) Rand() uint64 { return rand.Uint64() }

// Go implements host.Host.
func (*Host) Go(_ host.Priority, f func()) { go f() }

// Pace implements host.Host. It costs one system call, which returns at once unless another thread wants the core.
func (*Host) Pace(p host.Priority) {
	if p != host.Urgent {
		thread.AwaitCollection()
		thread.Yield()
	}
}
