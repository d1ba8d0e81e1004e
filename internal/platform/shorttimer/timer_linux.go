package shorttimer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Timer counts microseconds without holding a thread. In an idle process, Go's own timers round up to a millisecond.
type Timer struct {
	file  *os.File
	raw   syscall.RawConn
	plain *plainTimer // in their place, if the kernel had no timer to give
}

// New returns a timer that must be closed.
func New() *Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &Timer{plain: newPlainTimer()}
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	return t
}

// Set replaces any earlier setting. Its system call can't block, and doesn't tell Go's scheduler, which could take the caller's slot.
func (t *Timer) Set(d time.Duration) {
	if t.plain != nil {
		t.plain.Set(d)
		return
	}
	_ = t.raw.Control(func(fd uintptr) { // fails only once the timer is closed
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait reports false once the timer is closed.
func (t *Timer) Wait() bool {
	if t.plain != nil {
		return t.plain.Wait()
	}
	var expirations [8]byte
	_, err := t.file.Read(expirations[:])
	return err == nil
}

// Close ends any Wait.
func (t *Timer) Close() {
	if t.plain != nil {
		t.plain.Close()
		return
	}
	_ = t.file.Close()
}
