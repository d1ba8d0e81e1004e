package driver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/poller"
)

const (
	coresPerPoller = 4
	pollGap        = 50 * time.Microsecond // a reply may wait this long to be read, which counts as latency
	leastRead      = 1 << 10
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

func newHTTPDriver(o Options, addrs []string, names names) Driver {
	query, pollers := fmt.Sprintf("?timeout_ms=%d&strict=%t", o.Timeout.Milliseconds(), o.Strict), startPollers(o)
	return newDispatcher(o, len(addrs), func(index int, finished func(error)) transport {
		t := &httpTransport{options: &o, addrs: addrs, query: query, finished: finished, decoder: replyDecoder{names: names}}
		if len(pollers) > 0 {
			t.poller, t.timer = pollers[index/len(addrs)%len(pollers)], time.AfterFunc(time.Hour, t.poll)
		}
		return t
	}, func() {
		for _, p := range pollers {
			p.Close()
		}
	})
}

// startPollers starts none for batches, which are few, and may not fit in a socket at once.
func startPollers(o Options) (pollers []*poller.Poller) {
	for o.Batch <= 1 && len(pollers) < max(runtime.GOMAXPROCS(0)/coresPerPoller, 1) {
		p, err := poller.New(poller.Config{Gap: pollGap})
		if err != nil {
			break
		}
		pollers = append(pollers, p)
	}
	return pollers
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

func (t *httpTransport) connectLocked(addr string) error {
	tcp, err := (&net.Dialer{Deadline: t.deadline}).Dial("tcp", addr)
	if err != nil {
		return err
	}
	t.socket = poller.NewSocket(tcp, tcp.(syscall.Conn))
	t.conn = t.socket
	if t.options.TLS != nil {
		config := t.options.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr) // it was dialled
		}
		t.conn = tls.Client(t.socket, config)
	}
	return nil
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
