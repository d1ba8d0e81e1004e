package link

import (
	"net"
	"sync"
	"syscall"

	"example.com/velocity/internal/platform/descriptor"
)

// A Socket is a TCP connection that can carry a link, bare or under TLS.
// It lets the link collect what TLS writes, so that encrypting never waits for the network.
type Socket struct {
	net.Conn
	direct  direct
	dialled string // the host, if this end dialled

	mu         sync.Mutex
	collecting bool
	records    []byte
	closeOwner func() // set once the connection has been handed over
}

// NewSocket wraps a connection. Until a link takes it over, it behaves as conn does.
func NewSocket(conn net.Conn) *Socket { return &Socket{Conn: conn} }

func (s *Socket) Read(b []byte) (int, error) { return s.direct.read(s.Conn, b) }

// Write sends b, or keeps it for the link that has taken the socket over.
func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if !s.collecting {
		s.mu.Unlock()
		return s.Conn.Write(b)
	}
	s.records = append(s.records, b...)
	s.mu.Unlock()
	return len(b), nil
}

func (s *Socket) remoteIP() net.IP { return s.RemoteAddr().(*net.TCPAddr).IP }

func (s *Socket) takeOver() {
	s.direct.attach(s.Conn)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collecting = true
}

// takeRecords returns what was written since the last call, and goes on collecting into spare.
func (s *Socket) takeRecords(spare []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	records := s.records
	s.records = spare[:0]
	return records
}

// handOver takes a TCP connection out of Go's poller and gives it to an owner, whom Close then tells.
func (s *Socket) handOver(give func(descriptor.Socket), closeOwner func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd, err := descriptor.Duplicate(s.Conn.(syscall.Conn))
	if err != nil {
		return err
	}
	_ = s.Conn.Close()
	s.closeOwner = closeOwner
	give(fd)
	return nil
}

// Close closes the connection, whoever has it.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closeOwner == nil {
		return s.Conn.Close()
	}
	s.closeOwner()
	return nil
}
