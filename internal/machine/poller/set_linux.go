package poller

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/machine/descriptor"
	"example.com/velocity/internal/machine/shorttimer"
)

const mostArrivals = 512 // in one round

// A set is an epoll set of sockets. Go's poller sees it only through a bell: another epoll set, which rings once for
// each time it is armed. So waiting holds no thread, and arrivals wake nobody between rounds.
type set struct {
	sockets int
	bell    *os.File
	timer   *shorttimer.Timer
	events  [mostArrivals]unix.EpollEvent
}

func newSet() (*set, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(sockets), unix.Close(bell))
	}
	return &set{sockets: sockets, bell: os.NewFile(uintptr(bell), "bell"), timer: shorttimer.New()}, nil
}

func (s *set) add(fd descriptor.Socket) error {
	return unix.EpollCtl(s.sockets, unix.EPOLL_CTL_ADD, int(fd),
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (s *set) remove(fd descriptor.Socket) {
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_DEL, int(fd), nil) // it was added
}

func (s *set) appendArrivals(dst []arrival) []arrival {
	n, _ := unix.EpollWait(s.sockets, s.events[:], 0) // what a failure leaves behind rings the bell
	for _, e := range s.events[:max(n, 0)] {
		dst = append(dst, arrival{fd: descriptor.Socket(e.Fd), ending: e.Events != unix.EPOLLIN})
	}
	return dst
}

// awaitArrival reports false once the set is interrupted.
func (s *set) awaitArrival() bool {
	raw, err := s.bell.SyscallConn()
	armed := false
	return err == nil && nil == raw.Read(func(bell uintptr) bool {
		if !armed {
			armed = true
			return nil != unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, s.sockets,
				&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		n, _ := unix.EpollWait(int(bell), s.events[:1], 0) // disarms it
		return n != 0
	})
}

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
	_ = s.bell.Close()
}

func (s *set) close() { _ = unix.Close(s.sockets) }
