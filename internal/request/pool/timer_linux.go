package pool

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A shortTimer counts microseconds without holding a thread. In an idle process, Go's own timers round up to a millisecond.
type shortTimer struct {
	file  *os.File
	raw   syscall.RawConn
	plain *plainTimer // in their place, if the kernel had no timer to give
}

func newShortTimer() *shortTimer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &shortTimer{plain: newPlainTimer()}
	}
	t := &shortTimer{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	return t
}

func (t *shortTimer) set(d time.Duration) {
	if t.plain != nil {
		t.plain.set(d)
		return
	}
	_ = t.raw.Control(func(fd uintptr) { // fails only once the timer is closed
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	})
}

func (t *shortTimer) wait() bool {
	if t.plain != nil {
		return t.plain.wait()
	}
	var expirations [8]byte
	_, err := t.file.Read(expirations[:])
	return err == nil
}

func (t *shortTimer) close() {
	if t.plain != nil {
		t.plain.close()
		return
	}
	_ = t.file.Close()
}
