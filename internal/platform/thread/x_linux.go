package thread

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/trial"
)

// Collecting says that jobs should wait.
var Collecting, widened atomic.Bool

func placeAll() {
	for _, t := range allThreads() {
		if !tied.has(t) {
			tied.place(t)
		}
	}
}

func metronome(core int, stop *atomic.Bool) {
	runtime.LockOSThread()
	become("metronome", Prompt)
	confine(threadID(), []int{core})
	for !stop.Load() {
		tick()
	}
}

//go:noinline
func tick() {
	span := unix.NsecToTimespec(150_000)
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	NewTurn()
}

// TryCollections collects in every third slice.
func TryCollections(node int64) {
	const slice = 600 * time.Millisecond
	for {
		t := time.Duration(time.Now().UnixNano())
		time.Sleep(slice - (t-200*time.Millisecond)%slice)
		if !trial.On('g') {
			continue
		}
		var stop atomic.Bool
		if trial.On('w') {
			Collecting.Store(true)
			widened.Store(true)
			placeAll()
			time.Sleep(time.Millisecond)
		}
		if trial.On('m') {
			tied.mu.Lock()
			cores := tied.low
			tied.mu.Unlock()
			for _, core := range cores {
				go metronome(core, &stop)
			}
			time.Sleep(time.Millisecond)
		}
		was := 0
		if trial.On('e') {
			was = runtime.GOMAXPROCS(8)
		}
		runtime.GC()
		if stop.Store(true); was != 0 {
			runtime.GOMAXPROCS(was)
		}
		if Collecting.Store(false); widened.Swap(false) {
			placeAll()
		}
	}
}

var everyCore = ownCores()
