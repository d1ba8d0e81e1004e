package realhost

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/descriptor"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

// mostReady bounds a round. The kernel hands out the other descriptors first in the next.
const mostReady = 64

// A waiter is the epoll set that the loop sleeps in.
//
// Its system calls don't tell Go's scheduler, so a busy loop keeps its slot there and never queues for one. The signal
// with which Go stops a thread ends the wait, so that holds up no collection.
type waiter struct {
	epoll, alarm int
	alarmAt      time.Duration
	bell         *os.File // an eventfd; a File, since a late job may ring it after it is closed
	ringBell     func()
	lookout      *descriptor.Lookout // where an idle loop waits
	watched      watchList

	events [mostReady]unix.EpollEvent
	ready  int
}

var _ host.Watcher = (*Thread)(nil)

func newWaiter() (*waiter, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, alarmErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	bell, bellErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	w := &waiter{epoll: epoll, alarm: alarm, bell: os.NewFile(uintptr(bell), "bell")}
	err := errors.Join(epollErr, alarmErr, bellErr)
	if err == nil {
		err = errors.Join(w.add(alarm, unix.EPOLLET, func() {}), w.add(bell, unix.EPOLLET, func() {}))
	}
	if err == nil {
		w.lookout, err = descriptor.NewLookout(epoll)
	}
	if err != nil {
		w.closeSet()
		return nil, fmt.Errorf("starting the loop: %w", err)
	}
	raw, _ := w.bell.SyscallConn() // fails only for a nil file
	w.ringBell = func() { _ = raw.Control(signal) }
	return w, nil
}

func signal(eventfd uintptr) {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, eventfd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

func (w *waiter) release() {
	_ = w.lookout.Close()
	w.closeSet()
}

func (w *waiter) closeSet() {
	_, _, _ = unix.Close(w.epoll), unix.Close(w.alarm), w.bell.Close()
}

func (w *waiter) interrupt() { w.ringBell() }

// interruptRest ends only a rest.
func (w *waiter) interruptRest() { w.lookout.Interrupt() }

func (w *waiter) poll() (anyReady bool) {
	w.collect(0)
	return w.ready > 0
}

// setAlarm has any sleep end at due, or sooner.
func (w *waiter) setAlarm(now, due time.Duration) {
	if due != never && (due < w.alarmAt || w.alarmAt <= now) {
		w.alarmAt = due
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(due - now))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.alarm), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}

// doze sleeps briefly in the kernel, and reports whether nothing came of it.
func (w *waiter) doze() (idle bool) { return w.collect(thread.LongestDoze) }

// block is doze in an ordinary system call, so that Go can give the slot to another goroutine.
func (w *waiter) block() (idle bool) {
	n, _ := unix.EpollWait(w.epoll, w.events[:], int(thread.LongestDoze.Milliseconds())) // a signal only ends the sleep early
	w.ready = max(n, 0)
	return n == 0
}

// rest sleeps in Go's scheduler.
func (w *waiter) rest() {
	w.lookout.Await()
	w.poll()
}

// collect must not be inlined, since its entry is where Go can stop a thread that dozes.
//
//go:noinline
func (w *waiter) collect(timeout time.Duration) (timedOut bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epoll), uintptr(unsafe.Pointer(&w.events)), mostReady,
		uintptr(timeout.Milliseconds()), 0, 0)
	if w.ready = int(n); errno != 0 { // a signal
		w.ready = 0
	}
	return n == 0
}

func (w *waiter) serveReady() {
	for _, e := range w.events[:w.ready] {
		if ready := w.watched.get(int(e.Fd)); ready != nil {
			ready()
		}
	}
}

func (w *waiter) add(fd int, mode uint32, ready func()) error {
	w.watched.set(fd, ready)
	err := w.control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|mode)
	if err != nil {
		w.watched.set(fd, nil)
	}
	return err
}

func (w *waiter) control(operation, fd int, events uint32) error {
	return unix.EpollCtl(w.epoll, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// WatchSocket implements host.Watcher.
func (w *waiter) WatchSocket(fd int, ready func()) error { return w.add(fd, 0, ready) }

// AwaitRoom implements host.Watcher.
func (w *waiter) AwaitRoom(fd int, wanted bool) {
	var events uint32 = unix.EPOLLIN
	if wanted {
		events = unix.EPOLLOUT
	}
	_ = w.control(unix.EPOLL_CTL_MOD, fd, events) // fails only for a descriptor that isn't watched
}

// Unwatch implements host.Watcher.
func (w *waiter) Unwatch(fd int) {
	_ = w.control(unix.EPOLL_CTL_DEL, fd, 0)
	w.watched.set(fd, nil)
}
