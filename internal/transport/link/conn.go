// Package link carries frames over TCP, between nodes and between a caller and a node.
//
// A Conn is one connection, and a Link keeps one open to a node. Neither ever makes a sender wait:
// a connection that falls behind or goes silent is closed and its frames are lost, so the protocols above resend.
// A node's loop can take a connection over (onloop.go), and an OnLoop is a Link whose connections it does.
// docs/formats/link.md gives the bytes.
package link

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/transport/stream"
)

const (
	// MaxBacklog is the most bytes that may wait to be written.
	MaxBacklog = 2 * MaxFrame
	// writeStep bounds a blocking write, so that a slow reader's progress shows.
	writeStep = 128 << 10
)

// Why a connection was closed from this end.
var (
	ErrBacklog = errors.New("too much is waiting to be sent")
	ErrSilent  = errors.New("the other end has gone silent")
	ErrStalled = errors.New("the other end has stopped reading")
)

// A Conn is an established connection. One goroutine calls Receive; any may call the rest.
type Conn struct {
	socket *Socket
	stream net.Conn // socket, or TLS over it
	secure bool
	reader frameReader
	limit  int // of the frames that it takes

	footprints stream.Footprints // of a dialer's TLS

	reads    atomic.Uint64 // goes up before and after each read, so it is odd while one waits
	writes   atomic.Uint64 // goes up with each write
	awaiting atomic.Bool   // it has sent a frame, and heard nothing since
	owing    atomic.Bool   // it has been sent one, or part of one, and has written nothing since

	mu      sync.Mutex
	queue   stream.Backlog
	writing bool // some goroutine has the turn to write, and will see the queue
	err     error
	watch   watch
	timer   *time.Timer // of the next check; nil if there is none
}

func newConn(socket *Socket, text net.Conn, secure bool) *Conn {
	c := &Conn{socket: socket, stream: text, secure: secure, limit: MaxFrame, watch: watch{phase: phaseOf(openConns.Add(1))}}
	c.reader.source = countedReads{c}
	return c
}

// start ends the handshake.
func (c *Conn) start() error {
	c.socket.takeOver()
	if secured, is := c.stream.(*tls.Conn); is {
		c.footprints.AddTLS(secured)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timer = time.AfterFunc(checkEvery, c.check)
	return c.socket.SetDeadline(time.Time{})
}

// ExpectGaps gives up the short retransmission timeout. That also hurries TCP's acknowledgements, so where frames are
// further apart than it, each costs a second packet. Both ends should call it, or neither.
func (c *Conn) ExpectGaps() { c.socket.direct.expectGaps() }

// Limit lowers the size of the frames that the connection takes. It comes before Receive or ServeOn.
func (c *Conn) Limit(bytes int) { c.limit = bytes }

// Send copies a frame and starts writing it. An empty frame is a keep-alive, and isn't delivered.
func (c *Conn) Send(frame []byte) {
	c.Queue(frame)
	c.Flush()
}

// Queue copies a frame for the next Flush.
func (c *Conn) Queue(frame []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := checkRoom(c.queue.Len(), frame); err != nil {
		c.failLocked(err)
	}
	if c.err != nil {
		return
	}
	header := headerOf(frame)
	c.queue.Add(header[:])
	c.queue.Add(frame)
	if len(frame) > 0 {
		c.awaiting.Store(true)
	}
}

// checkRoom says why a frame can't follow so many unwritten bytes.
func checkRoom(unwritten int, frame []byte) error {
	switch {
	case len(frame) > MaxFrame:
		return ErrFrameTooLarge
	case unwritten+len(frame) > MaxBacklog:
		return ErrBacklog
	}
	return nil
}

// Flush writes what the kernel takes at once. Only what is left needs another goroutine.
func (c *Conn) Flush() {
	c.mu.Lock()
	if c.writing || c.queue.Len() == 0 {
		c.mu.Unlock()
		return
	}
	batch := c.takeQueueLocked()
	c.mu.Unlock()

	batch = c.seal(batch)
	written := c.socket.direct.write(batch)
	c.writes.Add(1)
	if written < len(batch) {
		go c.drain(batch, written)
	} else if next := c.nextBatch(batch); next != nil {
		go func() { c.drain(c.seal(next), 0) }()
	}
}

func (c *Conn) takeQueueLocked() []byte {
	c.owing.Store(false)
	c.writing = true
	return c.queue.Take()
}

// nextBatch recycles a written batch. It returns what was queued meanwhile, or gives up the turn to write.
func (c *Conn) nextBatch(written []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue.Recycle(written)
	c.writing = c.queue.Len() > 0
	if !c.writing {
		return nil
	}
	return c.takeQueueLocked()
}

// seal returns the bytes that carry a batch on the wire.
func (c *Conn) seal(batch []byte) []byte {
	if !c.secure {
		return batch
	}
	c.footprints.Writing.Fetch()
	if _, err := c.stream.Write(batch); err != nil {
		_ = c.fail(err)
	}
	return c.socket.takeRecords(batch)
}

// drain writes the rest of a sealed batch, and all that is queued meanwhile.
func (c *Conn) drain(batch []byte, written int) {
	for {
		for written < len(batch) {
			n, err := c.socket.tcp.Write(batch[written:min(written+writeStep, len(batch))])
			if err != nil {
				_ = c.fail(err)
				return
			}
			written += n
			c.writes.Add(1)
		}
		batch = c.nextBatch(batch)
		if batch == nil {
			return
		}
		batch, written = c.seal(batch), 0
	}
}

// Receive passes each frame to handle until either fails, then closes the connection and says why.
// A frame is valid only during the call.
func (c *Conn) Receive(handle func(frame []byte) error) error {
	for {
		frame, err := c.reader.next(c.limit)
		if len(frame) > 0 {
			c.owing.Store(true)
			err = handle(frame)
		}
		if err != nil {
			return c.fail(err)
		}
	}
}

// Close drops what is unwritten, and makes Receive return.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// fail closes the connection, and returns the first reason that was given.
func (c *Conn) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(err)
	return c.err
}

func (c *Conn) failLocked(err error) {
	if c.err != nil {
		return
	}
	c.err, c.queue = err, stream.Backlog{}
	openConns.Add(-1)
	c.timer = nil
	// Closing waits for reads and writes to notice, and a sender must not.
	go func() { _ = c.socket.Close() }()
}

type countedReads struct{ conn *Conn }

func (r countedReads) Read(b []byte) (int, error) {
	r.conn.reads.Add(1)
	defer r.conn.reads.Add(1)
	n, err := r.conn.stream.Read(b)
	r.conn.awaiting.Store(false)
	if n > headerSize {
		r.conn.owing.Store(true)
	}
	return n, err
}
