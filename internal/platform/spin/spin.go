// Package spin is a lock for sections of microseconds that requests wait on.
//
// A sync.Mutex parks its waiter almost at once. One that is tied to its thread then needs two others to wake it, which took
// 3 to 8 ms on a busy node. See journal/own-cores.md.
package spin

import (
	"runtime"
	"sync"
	"time"

	"example.com/velocity/internal/platform/thread"
)

const (
	// tries is a few microseconds of polling.
	tries = 2000
	// A holder that takes longer than patience has probably been stopped by Go's scheduler, and may need the waiter's slot there.
	patience = 500 * time.Microsecond
	// With fewer than leastCores the holder is likely to need this one, so waiters park at once.
	leastCores = 4
)

// polls is false in an application. Its goroutines outnumber its slots, so each would poll in turn while a stopped holder waits for one.
func polls() bool { return runtime.NumCPU() >= leastCores && thread.AnyReserved() }

// A Mutex must not be copied. The zero value is unlocked.
type Mutex struct{ mu sync.Mutex }

// Lock may poll for a moment before it parks.
func (m *Mutex) Lock() {
	if !m.mu.TryLock() && !m.poll() {
		m.mu.Lock()
	}
}

func (m *Mutex) poll() (locked bool) {
	for began := time.Now(); polls() && time.Since(began) < patience; thread.Yield() { // the holder may be waiting for this core
		for range tries {
			if m.mu.TryLock() {
				return true
			}
		}
	}
	return false
}

// TryLock never waits, and reports whether it has the lock.
func (m *Mutex) TryLock() bool { return m.mu.TryLock() }

// Unlock releases the lock.
func (m *Mutex) Unlock() { m.mu.Unlock() }
