package thread

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// napFinds lets work gather for 150 µs, during which no other thread has to wake this one.
func napFinds(poll func() bool) bool {
	if poll() {
		return true
	}
	span := unix.NsecToTimespec(150_000)
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	return poll()
}
