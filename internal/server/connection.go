package server

import (
	"io"
	"net"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/platform/poller"
	"example.com/velocity/internal/transport/link"
)

// A connection is the plain text of one accepted socket, from its first byte.
type connection struct {
	*replay
	socket   *link.Socket
	polled   *poller.Socket // socket, as HTTP uses it
	port     *port
	secure   bool
	nodeName string // in the dialer's certificate, if it has one
	counted  atomic.Bool
}

// countAsCaller takes one of the port's places for callers, if there is one.
func (c *connection) countAsCaller() bool {
	c.counted.Store(true)
	return c.port.callers.Add(1) <= c.port.maxCallers
}

func (c *connection) Close() error {
	if c.counted.Swap(false) {
		c.port.callers.Add(-1)
	}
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
	r.unread = r.unread[n:]
	return n, nil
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
