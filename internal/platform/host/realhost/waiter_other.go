//go:build !linux

package realhost

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A waiter is what a thread sleeps in. Here that is poll, which costs more with each descriptor, and may be a millisecond late.
type waiter struct {
	bell, rung *os.File // the ends of a pipe
	timeout    time.Duration
	polled     []unix.PollFd
	watched    sync.Map // from a descriptor to its *watch
}

type watch struct {
	events int16
	ready  func()
}

func newWaiter() (*waiter, error) {
	rung, bell, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("starting a thread: %w", err)
	}
	w, fd, rings := &waiter{bell: bell, rung: rung}, int(rung.Fd()), make([]byte, 64)
	return w, errors.Join(unix.SetNonblock(fd, true), w.WatchSocket(fd, func() { _, _ = unix.Read(fd, rings) }))
}

func (w *waiter) release() { _, _ = w.bell.Close(), w.rung.Close() }

func (w *waiter) interrupt() { _, _ = w.bell.Write([]byte{0}) } // fails only once the thread has ended

func (w *waiter) interruptRest() { w.interrupt() }

func (w *waiter) setAlarm(now, due time.Duration) { w.timeout = min(due-now, time.Hour) }

func (w *waiter) poll() (anyReady bool) { return w.collect(0) }
func (*waiter) doze() (idle bool)       { return true }
func (*waiter) block() (idle bool)      { return true }
func (w *waiter) rest()                 { w.collect(w.timeout + time.Millisecond - 1) }

func (w *waiter) collect(timeout time.Duration) (anyReady bool) {
	w.polled = w.polled[:0]
	for fd, watched := range w.watched.Range {
		w.polled = append(w.polled, unix.PollFd{Fd: fd.(int32), Events: watched.(*watch).events})
	}
	ready, _ := unix.Poll(w.polled, int(timeout.Milliseconds())) // a signal only ends the sleep early
	return ready > 0
}

func (w *waiter) serveReady() {
	for _, polled := range w.polled {
		if watched, ok := w.watched.Load(polled.Fd); ok && polled.Revents != 0 {
			watched.(*watch).ready()
		}
	}
}

// WatchSocket implements host.Watcher.
func (w *waiter) WatchSocket(fd int, ready func()) error {
	w.watched.Store(int32(fd), &watch{unix.POLLIN, ready})
	return nil
}

// AwaitRoom implements host.Watcher.
func (w *waiter) AwaitRoom(fd int, wanted bool) {
	var events int16 = unix.POLLIN
	if wanted {
		events = unix.POLLOUT
	}
	if watched, ok := w.watched.Load(int32(fd)); ok {
		watched.(*watch).events = events
	}
}

// Unwatch implements host.Watcher.
func (w *waiter) Unwatch(fd int) { w.watched.Delete(int32(fd)) }
