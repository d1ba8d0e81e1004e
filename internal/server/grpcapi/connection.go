package grpcapi

import (
	"bufio"
	"context"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

const readBuffer = 32 << 10

// A connection holds each call's charge until its stream ends on the wire: with the server's last frame, the caller's
// reset, or the connection's close. gRPC itself ends a call once its replies are queued, and doesn't tell when they leave.
//
// gRPC must read it without a buffer of its own. It admits a call before it reads on, so the latest headers are that call's.
type connection struct {
	net.Conn
	reader        *bufio.Reader
	read, written frameScanner
	latest        frameHeader // of the headers that were read last

	mu      sync.Mutex
	charges map[uint32]*charge // by stream; nil once it is closed
}

func newConnection(conn net.Conn) *connection {
	return &connection{
		Conn: conn, reader: bufio.NewReaderSize(conn, readBuffer), read: frameScanner{skip: prefaceBytes}, charges: map[uint32]*charge{},
	}
}

func connectionOf(call context.Context) *connection {
	from, _ := peer.FromContext(call)
	return from.AuthInfo.(*connection)
}

// keep takes over the charge of the call that is being admitted.
func (c *connection) keep(taken *charge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.charges == nil {
		taken.release()
		return
	}
	c.charges[c.latest.stream()] = taken
	taken.receive(0, c.latest.isLast())
}

func (c *connection) receive(data *frameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if taken, open := c.charges[data.stream()]; open {
		taken.receive(data.length(), data.isLast())
	}
}

func (c *connection) endStream(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if taken, open := c.charges[id]; open {
		delete(c.charges, id)
		taken.release()
	}
}

func (c *connection) Read(data []byte) (int, error) {
	n, err := c.reader.Read(data)
	c.read.scan(data[:n], func(frame *frameHeader) {
		switch frame.kind() {
		case headersFrame:
			c.latest = *frame
		case dataFrame:
			c.receive(frame)
		case resetFrame:
			c.endStream(frame.stream())
		}
	})
	return n, err
}

// Write releases charges first, so that a caller who has a reply has its memory back.
func (c *connection) Write(data []byte) (int, error) {
	c.written.scan(data, func(frame *frameHeader) {
		if frame.isLast() {
			c.endStream(frame.stream())
		}
	})
	return c.Conn.Write(data)
}

func (c *connection) Close() error {
	c.mu.Lock()
	for _, taken := range c.charges {
		taken.release()
	}
	c.charges = nil
	c.mu.Unlock()
	return c.Conn.Close()
}

// AuthType implements credentials.AuthInfo, which is how gRPC hands a connection to its calls.
func (*connection) AuthType() string { return "" }

// handshaker has gRPC serve a connection in place of each net.Conn.
type handshaker struct {
	credentials.TransportCredentials
}

func (handshaker) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	c := newConnection(conn)
	return c, c, nil
}
