package thread

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/trial"
)

// metronome wakes on a shared core, so that the kernel ends slices before its tick.
func metronome(i int) {
	runtime.LockOSThread()
	become("metronome", Prompt)
	for {
		tied.mu.Lock()
		shared := tied.shared
		tied.mu.Unlock()
		if !trial.On('m') || i >= len(shared) {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		confine(threadID(), shared[i:i+1])
		for range 20 {
			span := unix.NsecToTimespec(250_000)
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
		}
	}
}

// Owns reports that the goroutine has a core of its own.
func (t *Tie) Owns() bool { return t.candidate.own != nil }
