// Package spin is a lock for sections of microseconds that requests wait on.
//
// A sync.Mutex parks its waiter almost at once, and waking it costs more than the section did.
package spin

import (
	"runtime"
	"sync"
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
type Mutex struct{ mu sync.Mutex }

// Lock polls for a moment before it parks.
func (m *Mutex) Lock() {
	for range tries {
		if m.mu.TryLock() {
			return
		}
	}
	m.mu.Lock()
}

// Unlock releases the lock.
func (m *Mutex) Unlock() { m.mu.Unlock() }
