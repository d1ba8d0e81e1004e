package thread

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// promptSlice is the shortest that Linux allows. From 6.12, a thread that wakes displaces one with a longer slice.
const promptSlice = 100 * time.Microsecond

// become needs no privilege. Where a sandbox refuses a call, the thread stays an ordinary one.
func become(name string, class Class) {
	if unix.Gettid() != unix.Getpid() { // the first thread's name is the process's
		_ = unix.Prctl(unix.PR_SET_NAME, uintptr(unsafe.Pointer(&append([]byte(name), 0)[0])), 0, 0, 0)
	}
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return
	}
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
