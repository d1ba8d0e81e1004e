package link

import (
	"io"
	"net"
	"sync"

	"example.com/velocity/internal/transport/stream"
)

// A Socket is a TCP connection that can carry a link, bare or under TLS.
// It lets the link collect what TLS writes, so that encrypting never waits for the network.
type Socket struct {
	*stream.Socket
	tcp     net.Conn
	served  bool
	direct  direct
	dialled string // the host, if this end dialled

	mu         sync.Mutex
	collecting bool
	records    []byte
}

// NewSocket wraps a connection. Until a link takes it over, it behaves as conn does.
func NewSocket(conn net.Conn) *Socket { return &Socket{Socket: stream.NewSocket(conn), tcp: conn} }

func (s *Socket) Read(b []byte) (int, error) {
	if s.served {
		return s.Socket.Read(b)
	}
	return s.direct.read(s.Socket, b)
}

// Write sends b, or keeps it for the link that has taken the socket over.
func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if !s.collecting {
		s.mu.Unlock()
		return s.Socket.Write(b)
	}
	s.records = append(s.records, b...)
	s.mu.Unlock()
	return len(b), nil
}

// Unwrap implements stream.Wrapper.
func (s *Socket) Unwrap() (io.ReadWriter, []byte) { return s.Socket, nil }

func (s *Socket) remoteIP() net.IP { return s.RemoteAddr().(*net.TCPAddr).IP }

func (s *Socket) takeOver() {
	s.direct.attach(s.tcp)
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

// handOver undoes takeOver, for a loop that will serve the socket.
func (s *Socket) handOver() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collecting, s.served = false, true
}
