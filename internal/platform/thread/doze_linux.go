package thread

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	futexWait = 128 // both private to the process
	futexWake = 129
)

// doze sleeps while the state is dozing, and reports whether nothing came of it.
// The signal with which Go stops a thread ends a wait that has a timeout, so this holds up no collection.
// Its entry is where Go can stop the thread, which a build with a profile would otherwise inline away.
//
//go:noinline
func doze(state *atomic.Uint32) (idle bool) {
	timeout := unix.NsecToTimespec(int64(LongestDoze))
	_, _, errno := unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(state)), futexWait, uintptr(dozing), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	return errno == unix.ETIMEDOUT
}

func rouse(state *atomic.Uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(state)), futexWake, 1)
}
