package server

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
)

// A connection is the plain text of one accepted socket, from its first byte.
type connection struct {
	*replay
	socket   *link.Socket
	port     *port
	secure   bool
	nodeName string      // in the dialer's certificate, if it is a node's
	notANode error       // why a certificate that the dialer showed gives it no name
	front    host.Rounds // nil until frontOf
	place
	unsettled atomic.Bool
	readBy    time.Time // replaces the next read deadline, for a request that began before net/http had the connection
}

// settle notes that a connection isn't, or is no longer, an HTTP or gRPC caller's.
func (c *connection) settle() {
	if c.unsettled.Swap(false) {
		c.port.unsettled.Add(-1)
	}
}

// SetReadDeadline is first called by the goroutine that net/http starts for the connection.
func (c *connection) SetReadDeadline(at time.Time) error {
	if !c.readBy.IsZero() {
		at, c.readBy = c.readBy, time.Time{}
	}
	return c.replay.SetReadDeadline(at)
}

func (c *connection) Close() error {
	c.settle()
	c.port.places.leave(c)
	c.port.forget(c)
	return c.replay.Close()
}

// A replay is a connection whose first bytes were looked at, and are read again.
type replay struct {
	net.Conn
	unread []byte
}

func (r *replay) sniff() error {
	r.unread = make([]byte, sniffSize)
	_, err := io.ReadFull(r.Conn, r.unread)
	return err
}

func (r *replay) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(b)
	}
	n := copy(b, r.unread)
	if r.unread = r.unread[n:]; len(r.unread) == 0 {
		r.unread = nil // which frees them
	}
	return n, nil
}

// Unwrap implements stream.Wrapper.
func (r *replay) Unwrap() (_ io.ReadWriter, unread []byte) {
	unread, r.unread = r.unread, nil
	return r.Conn, unread
}

// A handoff is a net.Listener for the connections of one protocol.
type handoff struct {
	addr        net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closing     sync.Once
}

func newHandoff(addr net.Addr) *handoff {
	return &handoff{addr: addr, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) give(c net.Conn) {
	select {
	case h.connections <- c:
	case <-h.closed:
		_ = c.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.connections:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.closing.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return h.addr }
