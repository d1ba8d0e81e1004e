package pool

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A shortTimer sleeps for microseconds without holding a thread. In an idle process, Go's own timers round up to a millisecond.
type shortTimer struct {
	fd   int
	file *os.File // nil if the kernel had no timer to give
	read [8]byte
}

func newShortTimer() *shortTimer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &shortTimer{}
	}
	return &shortTimer{fd: fd, file: os.NewFile(uintptr(fd), "timer")}
}

// sleep may return early, which only makes a frame smaller.
func (t *shortTimer) sleep(d time.Duration) {
	if d > 0 && t.file != nil && unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		_, _ = t.file.Read(t.read[:])
	}
}

func (t *shortTimer) close() { _ = t.file.Close() }
