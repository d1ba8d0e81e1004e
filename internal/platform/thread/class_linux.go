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
func become(name string, class Class) (revert func()) {
	var oldName, newName [16]byte
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_NAME, uintptr(unsafe.Pointer(&oldName)), 0)
	copy(newName[:len(newName)-1], name)
	old, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return func() {}
	}
	attr, timerSlack := *old, time.Duration(0) // which is the default
	attr.Runtime = uint64(lowSlice)
	switch class {
	case Prompt:
		attr.Runtime, timerSlack = uint64(promptSlice), time.Microsecond
	case Low:
		attr.Policy = unix.SCHED_BATCH
	}
	apply(&newName, &attr, timerSlack)
	return func() { apply(&oldName, old, 0) }
}

func apply(name *[16]byte, attr *unix.SchedAttr, timerSlack time.Duration) {
	if unix.Gettid() != unix.Getpid() { // the first thread's name is the process's
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(name)), 0)
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	_ = unix.SchedSetAttr(0, attr, 0)
}

// Yield lets a thread that waits for this core have it now, and not at the kernel's next tick, 4 ms away.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
