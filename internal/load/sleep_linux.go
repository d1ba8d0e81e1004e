package load

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// ownThread gives the calling goroutine, for the rest of its life, a thread whose sleeps end on time.
func ownThread() {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, sleeps end up to 50 µs later
}

// sleep uses nanosleep, since Go's timers round short sleeps up to about a millisecond.
func sleep(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&length, nil) // waking early is harmless
}
