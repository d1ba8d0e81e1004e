package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep uses nanosleep, since Go's timers round short sleeps up to about a millisecond.
func sleep(d time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, this thread's sleeps end up to 50 µs later
	length := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&length, nil) // waking early is harmless
}
