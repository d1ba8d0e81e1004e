package load

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleep uses nanosleep, since Go's timers round short sleeps up to about a millisecond. It doesn't tell Go's scheduler,
// which would give the lane's slot to the goroutines that read replies, and have the lane queue behind them.
// Its entry is where Go can stop the thread.
//
//go:noinline
func sleep(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0) // waking early is harmless
}
