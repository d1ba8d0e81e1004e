package descriptor

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Lookout lets a goroutine wait for an epoll set in Go's poller, without a thread. It is another epoll set, which
// signals once for each time that it is armed, so events wake nobody while nobody waits.
type Lookout struct {
	watched int
	file    *os.File
	raw     syscall.RawConn
	step    func(own uintptr) (done bool) // made once, so that waiting allocates nothing
	armed   bool
	event   unix.EpollEvent
}

// NewLookout returns one for an epoll set.
func NewLookout(watched int) (*Lookout, error) {
	own, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.SetNonblock(own, true), unix.EpollCtl(own, unix.EPOLL_CTL_ADD, watched, &unix.EpollEvent{})); err != nil {
		return nil, errors.Join(err, unix.Close(own))
	}
	l := &Lookout{watched: watched, file: os.NewFile(uintptr(own), "lookout")}
	l.raw, _ = l.file.SyscallConn() // fails only for a nil file
	l.step = l.armOrLook
	return l, nil
}

// Await returns true once the set has an event or the wait is interrupted, and false once the lookout is closed.
func (l *Lookout) Await() bool {
	err := l.raw.Read(l.step)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// It stays armed, so the next wait begins with a look. Arming it again wouldn't repeat a signal that has come meanwhile.
		return l.file.SetReadDeadline(time.Time{}) == nil
	}
	l.armed = false
	return err == nil
}

// Interrupt ends an Await, or else the next one. The waiter is then first in line for the caller's slot in Go's scheduler.
func (l *Lookout) Interrupt() { _ = l.file.SetReadDeadline(time.Unix(1, 0)) } // fails only once the lookout is closed

func (l *Lookout) armOrLook(own uintptr) (done bool) {
	if !l.armed {
		l.armed, l.event = true, unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		return unix.EpollCtl(int(own), unix.EPOLL_CTL_MOD, l.watched, &l.event) != nil
	}
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, own, uintptr(unsafe.Pointer(&l.event)), 1, 0, 0, 0) // disarms it
	return n != 0
}

// Close ends any Await.
func (l *Lookout) Close() error { return l.file.Close() }
