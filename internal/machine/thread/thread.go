// Package thread gives goroutines threads of their own, and ways to sleep that Go's scheduler has no part in.
package thread

import (
	"runtime"
	"sync"
)

// A Class says how a thread competes for a core.
type Class int

const (
	// Prompt threads take a core as soon as they wake.
	Prompt Class = iota
	// Low threads get about a tenth of a core that another thread wants.
	Low
	// Lowest threads get about a hundredth.
	Lowest
)

var slots struct {
	sync.Mutex
	extra int // what GOMAXPROCS has above the cores
}

// Cores returns how many cores the process may use. GOMAXPROCS is more than that while Start's threads run.
func Cores() int {
	slots.Lock()
	defer slots.Unlock()
	return max(runtime.GOMAXPROCS(0)-slots.extra, 1)
}

func addSlots(n int) {
	slots.Lock()
	defer slots.Unlock()
	slots.extra += n
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
}

// Start runs a function on a new thread, which ends with it. Go's scheduler gets one more slot meanwhile, so that the
// kernel decides who waits, and it goes by the class.
func Start(name string, class Class, run func()) (ended <-chan struct{}) {
	done := make(chan struct{})
	addSlots(1)
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that no other goroutine inherits the class
		become(name, class)
		run()
		addSlots(-1)
	}()
	return done
}
