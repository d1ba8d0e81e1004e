package driver

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/tools/load/poller"
)

// An httpTransport speaks HTTP/1.1 on one connection. It doesn't use net/http's client, whose two extra goroutines and
// dozens of allocations for each request would show in the latency that is being measured.
//
// With a poller, only a connection's first request has a goroutine that waits for it.
type httpTransport struct {
	options  *Options
	addrs    []string
	query    string
	poller   *poller.Poller // may be nil
	finished func(error)

	mu                   sync.Mutex
	batch                []*Exchange // nil between requests
	conn                 net.Conn
	socket               *poller.Socket // under conn
	watched              bool
	deadline             time.Time
	timer                *time.Timer
	decoder              replyDecoder
	request, body, input []byte
}

func newHTTPDriver(o Options, addrs []string, names names, readers pollers) (Driver, error) {
	var transports []*httpTransport
	query := httpQuery(&o)
	d := newDispatcher(o, len(addrs), func(index int, finished func(error)) transport {
		t := &httpTransport{options: &o, addrs: addrs, query: query, finished: finished, decoder: replyDecoder{names: names}}
		if len(readers) > 0 {
			t.poller, t.timer = readers[index/len(addrs)%len(readers)], time.AfterFunc(time.Hour, t.poll)
		}
		transports = append(transports, t)
		return t
	}, readers.close)
	if err := connectAll(o.Callers, func(i int) error { return transports[i].connect(addrs[i%len(addrs)]) }); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// connect spares the first request the wait for a connection.
func (t *httpTransport) connect(addr string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deadline = time.Now().Add(t.options.Timeout + grace)
	return t.connectLocked(addr)
}

func (t *httpTransport) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.disconnectLocked()
}

func (t *httpTransport) disconnectLocked() {
	if t.conn != nil {
		_ = t.conn.Close() // nothing is waiting to be written
	}
	t.conn, t.watched = nil, false
}

func (t *httpTransport) start(node int, batch []*Exchange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.batch, t.input, t.deadline = batch, t.input[:0], time.Now().Add(t.options.Timeout+grace)
	t.encode(t.addrs[node], batch)
	if t.watched {
		t.timer.Reset(t.options.Timeout + grace)
		if _, err := t.conn.Write(t.request); err == nil {
			return
		}
		t.disconnectLocked()
	}
	go func() {
		t.mu.Lock()
		t.finishUnlocking(t.exchangeLocked(t.addrs[node]))
	}()
}

// exchangeLocked sends the request and waits for the reply.
func (t *httpTransport) exchangeLocked(addr string) error {
	if t.conn == nil {
		if err := t.connectLocked(addr); err != nil {
			return err
		}
	}
	if err := t.conn.SetDeadline(t.deadline); err != nil {
		return err
	}
	if _, err := t.conn.Write(t.request); err != nil {
		return err
	}
	err := t.receiveLocked()
	t.watched = err == nil && t.poller != nil && t.socket.Watch(t.poller, t.arrive) == nil
	return err
}

func (t *httpTransport) connectLocked(addr string) (err error) {
	t.conn, t.socket, err = dialSocket(addr, t.options.TLS, "http/1.1", t.deadline)
	return err
}

// arrive doesn't wait for the lock, which a goroutine may hold while it connects.
func (t *httpTransport) arrive() {
	if t.mu.TryLock() {
		t.pollUnlocking()
	} else {
		go t.poll()
	}
}

func (t *httpTransport) poll() {
	t.mu.Lock()
	t.pollUnlocking()
}

func (t *httpTransport) pollUnlocking() {
	if !t.watched {
		t.mu.Unlock()
		return
	}
	switch err := t.receiveLocked(); {
	case !errors.Is(err, poller.ErrDrained):
		t.finishUnlocking(err)
	case t.batch != nil && !time.Now().Before(t.deadline):
		t.finishUnlocking(os.ErrDeadlineExceeded)
	default:
		t.mu.Unlock()
	}
}

// receiveLocked reads until it has the whole reply, and decodes it.
func (t *httpTransport) receiveLocked() error {
	for {
		t.input = slices.Grow(t.input, leastRead)
		n, err := t.conn.Read(t.input[len(t.input):cap(t.input)])
		if t.input = t.input[:len(t.input)+n]; n == 0 {
			return err
		}
		if t.batch == nil {
			return errors.New("a reply came without a request")
		}
		if err := t.decoder.response(t.input, t.batch); !errors.Is(err, errUnfinished) {
			return err
		}
	}
}

func (t *httpTransport) finishUnlocking(err error) {
	if err != nil {
		t.disconnectLocked()
	}
	awaited := t.batch != nil
	t.batch = nil
	t.mu.Unlock()
	if awaited {
		t.finished(err)
	}
}
