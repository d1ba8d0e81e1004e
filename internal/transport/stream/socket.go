package stream

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/descriptor"
)

// errDrained is what reading a served socket returns in place of waiting. TLS passes it on, and can go on after it.
var errDrained error = syscall.EAGAIN

// A Socket is a TCP connection, and lies under any TLS. It is an ordinary one except while it is served, when it never waits,
// has no deadlines, and is unknown to Go's poller. Close may be called at any time.
type Socket struct {
	mu       sync.Mutex
	ordinary net.Conn // closed while a thread has the connection
	stream   *Stream  // nil unless one does
	closed   bool
	line     *Line // may be nil

	fd       descriptor.Socket
	readable bool
	stamped  bool  // its arrivals are
	arrived  int64 // the last bytes read, in Unix nanoseconds; zero if that isn't known

	output  sync.Mutex // comes after mu, and is apart so that reading doesn't wait for another thread's write
	sending []byte     // what is left of the backlog's last chunk to be taken
	backlog Backlog
}

// NewSocket wraps a connection.
func NewSocket(conn net.Conn) *Socket { return &Socket{ordinary: conn} }

// Stream returns what serves the socket. Only that one's thread may call it.
func (s *Socket) Stream() *Stream { return s.stream }

func (s *Socket) Read(b []byte) (int, error) {
	s.mu.Lock()
	if conn := s.ordinary; s.stream == nil {
		s.mu.Unlock()
		return conn.Read(b)
	}
	s.mu.Unlock()
	if !s.readable {
		return 0, errDrained
	}
	s.readable = false // if there is more, the next round says so
	n, err := s.receive(b[:min(len(b), ReadStep)])
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *Socket) receive(b []byte) (n int, err error) {
	if !s.stamped {
		return s.fd.Receive(b)
	}
	n, s.arrived, err = s.fd.ReceiveStamped(b)
	return n, err
}

// Waited returns how long ago the last bytes that were read reached this machine, so earlier ones have waited at least as long.
// Only the thread that serves the socket may call it. The first call turns the kernel's stamps on, and returns zero.
func (s *Socket) Waited() time.Duration {
	if !s.stamped {
		s.stamped = true
		s.fd.StampArrivals()
	}
	if s.arrived == 0 {
		return 0
	}
	return max(time.Since(time.Unix(0, s.arrived)), 0)
}

// Write keeps what the kernel doesn't take from a served socket.
func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if conn := s.ordinary; s.stream == nil {
		s.mu.Unlock()
		return conn.Write(b)
	}
	s.output.Lock()
	defer s.output.Unlock()
	s.mu.Unlock()
	rest := b
	if s.unsentLocked() == 0 {
		sent, err := s.fd.Send(b)
		if err != nil {
			return 0, err
		}
		rest = b[sent:]
	}
	s.backlog.Add(rest)
	return len(b), nil
}

// catchUp writes some of what was kept.
func (s *Socket) catchUp() (sent int, err error) {
	s.output.Lock()
	defer s.output.Unlock()
	if len(s.sending) == 0 {
		s.sending = s.backlog.Take()
	}
	sent, err = s.fd.Send(s.sending)
	s.sending = s.sending[sent:]
	if len(s.sending) == 0 {
		s.sending = nil
	}
	return sent, err
}

func (s *Socket) unsent() int {
	s.output.Lock()
	defer s.output.Unlock()
	return s.unsentLocked()
}

func (s *Socket) unsentLocked() int { return len(s.sending) + s.backlog.Len() }

// attach takes the connection out of Go's poller, which would wake for it too, and has the stream's thread call start.
func (s *Socket) attach(stream *Stream, start func()) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw, isTCP := s.ordinary.(syscall.Conn)
	if !isTCP {
		return errors.ErrUnsupported
	}
	s.fd, err = descriptor.Duplicate(raw)
	if err != nil {
		return err
	}
	_ = s.ordinary.Close() // the duplicate keeps the connection open
	s.stream, s.arrived = stream, 0
	s.fd.AvoidPacing()
	stream.thread.After(0, start) // under the lock, so that it comes before any Close
	return nil
}

// detach closes the served descriptor.
func (s *Socket) detach() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.output.Lock()
	defer s.output.Unlock()
	s.stream, s.sending, s.backlog = nil, nil, Backlog{}
	_ = s.fd.Close()
}

// restore makes a served socket ordinary again.
func (s *Socket) restore() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.output.Lock()
	defer s.output.Unlock()
	s.stream = nil
	if s.closed {
		return errors.Join(net.ErrClosed, s.fd.Close())
	}
	conn, err := s.fd.IntoConn()
	if err == nil {
		s.ordinary = conn
	}
	return err
}

// Close closes the connection, or has its thread do so.
func (s *Socket) Close() error {
	s.mu.Lock()
	conn, stream := s.ordinary, s.stream
	s.closed = true
	s.mu.Unlock()
	if stream == nil {
		return conn.Close()
	}
	stream.thread.After(0, func() { stream.Fail(net.ErrClosed) })
	return nil
}

func (s *Socket) conn() net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ordinary
}

// LocalAddr is that of the wrapped connection.
func (s *Socket) LocalAddr() net.Addr { return s.conn().LocalAddr() }

// RemoteAddr is that of the wrapped connection.
func (s *Socket) RemoteAddr() net.Addr { return s.conn().RemoteAddr() }

// SetDeadline fails while the socket is served.
func (s *Socket) SetDeadline(t time.Time) error { return s.conn().SetDeadline(t) }

// SetReadDeadline fails while the socket is served.
func (s *Socket) SetReadDeadline(t time.Time) error { return s.conn().SetReadDeadline(t) }

// SetWriteDeadline fails while the socket is served.
func (s *Socket) SetWriteDeadline(t time.Time) error { return s.conn().SetWriteDeadline(t) }

// Poll is descriptor.Socket's, for a socket that isn't served. One that this end has closed counts as hung up.
func (s *Socket) Poll() (readable, hungUp bool) {
	err := s.control(func(fd descriptor.Socket) { readable, hungUp = fd.Poll() })
	return readable, hungUp || err != nil
}

// TryWrite writes what the kernel takes at once from a socket that isn't served. A Write of the rest meets any error again.
func (s *Socket) TryWrite(b []byte) (sent int) {
	_ = s.control(func(fd descriptor.Socket) { sent, _ = fd.Send(b) })
	return sent
}

// control calls use, unless the connection is closed or has no descriptor.
func (s *Socket) control(use func(descriptor.Socket)) error {
	conn, isTCP := s.conn().(syscall.Conn)
	if !isTCP {
		return nil
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { use(descriptor.Socket(fd)) })
}
