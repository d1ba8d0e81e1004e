package poller

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/descriptor"
)

// ErrDrained is what reading a watched socket returns instead of waiting. TLS passes it on, and can go on after it.
var ErrDrained error = syscall.EAGAIN

// ErrFull is what writing a watched socket returns instead of waiting.
var ErrFull = errors.New("the other end has stopped reading its connection")

// A Socket is an ordinary connection until Watch. From then on it never waits and has no deadlines.
// Close may be called at any time. No other call may overlap with Watch.
type Socket struct {
	local, remote net.Addr

	mu       sync.Mutex
	ordinary net.Conn // nil while watched
	raw      syscall.Conn
	closed   bool
	watch
}

type watch struct {
	poller   *Poller
	fd       descriptor.Socket
	arrived  func()
	readable bool
	ending   bool
}

// NewSocket wraps a connection, whose descriptor raw gives.
func NewSocket(conn net.Conn, raw syscall.Conn) *Socket {
	return &Socket{local: conn.LocalAddr(), remote: conn.RemoteAddr(), ordinary: conn, raw: raw}
}

// Watch has a poller call arrived whenever there is more to read, including what is there already.
// It must not block, and isn't called again for the same bytes: read until ErrDrained.
func (s *Socket) Watch(p *Poller, arrived func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd, err := descriptor.Duplicate(s.raw)
	if err != nil {
		return err
	}
	if err := p.add(fd, s); err != nil {
		_ = fd.Close()
		return err
	}
	_ = s.ordinary.Close() // takes the connection out of Go's poller, which would wake for it too
	s.ordinary, s.watch = nil, watch{poller: p, fd: fd, arrived: arrived}
	return nil
}

func (s *Socket) arrive(ending bool) {
	s.mu.Lock()
	s.readable, s.ending = true, s.ending || ending
	arrived := s.arrived
	s.mu.Unlock()
	if arrived != nil {
		arrived()
	}
}

func (s *Socket) Read(b []byte) (int, error) {
	s.mu.Lock()
	if conn := s.ordinary; conn != nil {
		s.mu.Unlock()
		return conn.Read(b)
	}
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case !s.readable:
		return 0, ErrDrained
	}
	n, err := s.fd.Receive(b)
	s.readable = n == len(b) || s.ending // after a short read, asking again would be a system call for nothing
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if conn := s.ordinary; conn != nil {
		s.mu.Unlock()
		return conn.Write(b)
	}
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	sent, err := s.fd.Send(b)
	if err == nil && sent < len(b) {
		err = ErrFull
	}
	return sent, err
}

// Close doesn't call arrived.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	if s.ordinary != nil {
		return s.ordinary.Close()
	}
	s.poller.remove(s.fd)
	return s.fd.Close()
}

// LocalAddr is that of the wrapped connection.
func (s *Socket) LocalAddr() net.Addr { return s.local }

// RemoteAddr is that of the wrapped connection.
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

// SetDeadline does nothing while the socket is watched.
func (s *Socket) SetDeadline(t time.Time) error { return s.setDeadline(net.Conn.SetDeadline, t) }

// SetReadDeadline does nothing while the socket is watched.
func (s *Socket) SetReadDeadline(t time.Time) error {
	return s.setDeadline(net.Conn.SetReadDeadline, t)
}

// SetWriteDeadline does nothing while the socket is watched.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(net.Conn.SetWriteDeadline, t)
}

func (s *Socket) setDeadline(set func(net.Conn, time.Time) error, t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ordinary == nil {
		return nil
	}
	return set(s.ordinary, t)
}
