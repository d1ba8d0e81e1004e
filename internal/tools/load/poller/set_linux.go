package poller

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/descriptor"
	"example.com/velocity/internal/platform/shorttimer"
)

// A set is an epoll set of sockets.
type set struct {
	sockets int
	lookout *descriptor.Lookout
	timer   *shorttimer.Timer
	events  [longestRound]unix.EpollEvent
}

func newSet() (*set, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	lookout, err := descriptor.NewLookout(sockets)
	if err != nil {
		return nil, errors.Join(err, unix.Close(sockets))
	}
	return &set{sockets: sockets, lookout: lookout, timer: shorttimer.New()}, nil
}

func (s *set) add(fd descriptor.Socket) error {
	return unix.EpollCtl(s.sockets, unix.EPOLL_CTL_ADD, int(fd),
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (s *set) remove(fd descriptor.Socket) {
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_DEL, int(fd), nil) // it was added
}

func (s *set) appendArrivals(dst []arrival, most int) []arrival {
	n, _ := unix.EpollWait(s.sockets, s.events[:most], 0) // what a failure leaves behind ends the next wait
	for _, e := range s.events[:max(n, 0)] {
		dst = append(dst, arrival{fd: descriptor.Socket(e.Fd), ending: e.Events != unix.EPOLLIN})
	}
	return dst
}

// awaitArrival reports false once the set is interrupted.
func (s *set) awaitArrival() bool { return s.lookout.Await() }

// sleep reports false once the set is interrupted.
func (s *set) sleep(d time.Duration) bool {
	if d <= 0 {
		return true
	}
	s.timer.Set(d)
	return s.timer.Wait()
}

func (s *set) interrupt() {
	s.timer.Close()
	_ = s.lookout.Close()
}

func (s *set) close() { _ = unix.Close(s.sockets) }
