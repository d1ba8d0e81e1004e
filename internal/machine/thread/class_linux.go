package thread

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From Linux 6.12, a thread that wakes displaces one with a longer slice, and a thread that yields loses the rest of its own.
const (
	promptSlice = 100 * time.Microsecond // the shortest
	lowSlice    = 2 * promptSlice
)

// become needs no privilege. Where a sandbox refuses a call, the thread stays an ordinary one.
func become(name string, class Class) {
	if unix.Gettid() != unix.Getpid() { // the first thread's name is the process's
		_ = unix.Prctl(unix.PR_SET_NAME, uintptr(unsafe.Pointer(&append([]byte(name), 0)[0])), 0, 0, 0)
	}
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return
	}
	attr.Runtime = uint64(lowSlice)
	switch class {
	case Prompt:
		attr.Runtime = uint64(promptSlice)
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Microsecond), 0, 0, 0)
	case Low:
		attr.Policy, attr.Nice = unix.SCHED_BATCH, min(attr.Nice+10, 19)
	case Lowest:
		attr.Policy, attr.Nice = unix.SCHED_BATCH, 19
	}
	_ = unix.SchedSetAttr(0, attr, 0)
}

// Yield lets a thread that waits for this core have it now, and not at the kernel's next tick, 4 ms away.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
