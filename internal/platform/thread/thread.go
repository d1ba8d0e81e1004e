// Package thread gives goroutines threads of their own, and ways to sleep that Go's scheduler has no part in.
package thread

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A Class says how a thread competes for a core.
type Class int

const (
	// Prompt threads take a core as soon as they wake.
	Prompt Class = iota
	// Ordinary threads get an equal share.
	Ordinary
	// Low threads displace no other when they wake, get a quarter of an ordinary share, and are meant to Yield often.
	Low
	// Borrowing threads are Low ones that may also run on the cores of all goroutines that GiveWay. They get those while the owner polls.
	Borrowing
)

var slots struct {
	sync.Mutex
	extra atomic.Int32 // what GOMAXPROCS has above the cores
}

// Cores returns how many cores the process may use. GOMAXPROCS is more than that after Reserve.
func Cores() int {
	slots.Lock()
	defer slots.Unlock()
	return max(runtime.GOMAXPROCS(0)-int(slots.extra.Load()), 1)
}

// Reserve gives Go's scheduler a slot for each of n threads, on top of those for the cores, or takes slots back if n
// is negative. The kernel then decides who waits, and it goes by the class.
func Reserve(n int) {
	slots.Lock()
	defer slots.Unlock()
	slots.extra.Add(int32(n))
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
}

// AnyReserved reports that the process has such threads, as a node or a proxy does. The client reserves none in an application.
func AnyReserved() bool { return slots.extra.Load() > 0 }

// NewTurn tells Go's scheduler that the goroutine hasn't kept its slot all this while. Waits in system calls don't tell it so. After 10 ms
// of those, Go's monitor takes the slot away, and then wakes about fifty times in the next few milliseconds.
func NewTurn() { goyield() }

// Start runs a function on a thread of its own, which ends with it.
func Start(name string, class Class, run func()) (ended <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that no other goroutine inherits the class
		become(name, class)
		if class >= Low {
			tied.jobs.Store(threadID(), class)
			defer tied.jobs.Delete(threadID())
		}
		run()
	}()
	return done
}
