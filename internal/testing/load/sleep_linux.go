package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sharpenSleeps keeps this thread's sleeps from ending up to 50 µs late.
func sharpenSleeps() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) }

// sleep uses nanosleep, since Go's timers round short sleeps up to about a millisecond.
func sleep(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&length, nil) // waking early is harmless
}
