// Package spin is a lock for sections of microseconds that requests wait on.
//
// A sync.Mutex parks its waiter almost at once, and waking it costs more than the section did. It also lets a background
// job that unlocks and locks again keep a waiter out for a millisecond.
package spin

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// tries is about 50 µs of polling. With few cores the holder may need this one, so waiters park at once.
var tries = func() int {
	const leastCores = 4
	if runtime.NumCPU() < leastCores {
		return 0
	}
	return 40_000
}()

// A Mutex must not be copied. The zero value is unlocked.
type Mutex struct {
	mu      sync.Mutex
	waiting atomic.Int32
}

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool { return m.mu.TryLock() }

// Lock takes the lock ahead of those who call LockBehind.
func (m *Mutex) Lock() {
	if !m.mu.TryLock() {
		m.waiting.Add(1)
		m.poll()
		m.waiting.Add(-1)
	}
}

// LockBehind gives those who wait in Lock a moment to go first.
func (m *Mutex) LockBehind() {
	for range tries {
		if m.waiting.Load() == 0 {
			break
		}
	}
	m.poll()
}

func (m *Mutex) poll() {
	for range tries {
		if m.mu.TryLock() {
			return
		}
	}
	m.mu.Lock()
}

// Unlock releases the lock.
func (m *Mutex) Unlock() { m.mu.Unlock() }
