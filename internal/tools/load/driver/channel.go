package driver

import (
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/tools/load/poller"
)

// A channelCall is one request on a channel.
type channelCall struct {
	*Exchange
	deadline time.Time
	retried  bool
	response []byte // of a unary call, so far
}

// A channel is one gRPC caller's connection. When that fails it moves to the next node, where its calls get a second try.
type channel struct {
	options *Options
	addrs   []string
	names   names
	poller  *poller.Poller

	mu         sync.Mutex
	node       int
	connecting bool
	conn       net.Conn       // nil while there is none
	socket     *poller.Socket // under conn
	session    *grpcSession
	waiting    []*channelCall // for a connection, or for room on it
}

func newChannel(o *Options, addrs []string, node int, names names, p *poller.Poller) *channel {
	return &channel{options: o, addrs: addrs, node: node, names: names, poller: p, connecting: true}
}

func (c *channel) patience() time.Time { return time.Now().Add(c.options.Timeout + grace) }

// connect must be called only while connecting is set, which keeps node from changing.
func (c *channel) connect() error {
	addr := c.addrs[c.node]
	conn, socket, err := dialSocket(addr, c.options.TLS, "h2", c.patience())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connecting = false
	if err == nil {
		c.conn, c.socket, c.session = conn, socket, newGRPCSession(c.options, addr, c.names)
		err = socket.Watch(c.poller, c.arrive)
	}
	c.proceedLocked(err)
	return err
}

func (c *channel) send(call *channelCall) {
	call.deadline, call.retried = c.patience(), false
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, call)
	c.proceedLocked(nil)
}

func (c *channel) arrive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		return
	}
	err := c.session.receive(c.conn)
	if errors.Is(err, poller.ErrDrained) {
		err = nil
	}
	c.proceedLocked(err)
}

// expire gives up on a connection that has kept a call past its deadline.
func (c *channel) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		return
	}
	overdue := len(c.waiting) > 0 && now.After(c.waiting[0].deadline)
	for _, call := range c.session.calls {
		overdue = overdue || now.After(call.deadline)
	}
	if overdue {
		c.proceedLocked(os.ErrDeadlineExceeded)
	}
}

func (c *channel) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(net.ErrClosed)
}

// proceedLocked sends what it can, unless the connection has failed, and connects anew if calls need that.
func (c *channel) proceedLocked(failure error) {
	if failure == nil && c.conn != nil {
		failure = c.flushLocked()
	}
	if failure != nil {
		c.failLocked(failure)
	}
	if c.conn == nil && !c.connecting && len(c.waiting) > 0 {
		c.connecting = true
		go func() { _ = c.connect() }() // the calls get its error
	}
}

func (c *channel) flushLocked() error {
	started := 0
	for started < len(c.waiting) && c.session.start(c.waiting[started]) {
		started++
	}
	c.waiting = slices.Delete(c.waiting, 0, started)
	_, err := c.session.output.WriteTo(c.conn)
	return err
}

func (c *channel) failLocked(err error) {
	calls := c.waiting
	if c.conn != nil {
		calls = slices.AppendSeq(calls, maps.Values(c.session.calls))
		_ = c.socket.Close() // it has failed already
	}
	c.conn, c.waiting, c.node = nil, nil, (c.node+1)%len(c.addrs)
	for _, call := range calls {
		if call.retried {
			call.fail(err)
			continue
		}
		call.deadline, call.retried = c.patience(), true
		c.waiting = append(c.waiting, call)
	}
}
