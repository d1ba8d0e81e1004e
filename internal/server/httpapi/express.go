package httpapi

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/poller"
)

// A Caller is the server's side of one connection.
type Caller interface {
	// Socket returns the socket under the connection, and under its TLS.
	Socket() *poller.Socket
	// Admit returns the account that serves a request with these headers, or nil if it may not read, or also write.
	Admit(host, authorization string, write bool) *Account
	// Return gives the connection back to net/http, with the bytes that were read from it and not served.
	// The request that they begin must be whole by readBy.
	Return(unread []byte, readBy time.Time)
}

// ExpressOptions connect Express to the server whose connections it takes.
type ExpressOptions struct {
	Caller                   func(net.Conn) Caller
	ReadTimeout, IdleTimeout time.Duration
	// FrameGap is how long the client gathers calls for a frame. Requests wait that long in their sockets instead.
	FrameGap time.Duration
	Rejected Rejected
}

// Express serves kept-alive connections for as long as their requests are plain, at about half of net/http's cost.
// It has no goroutine for a connection: requests are read in rounds, and whoever gets an answer writes the reply.
// At any other request, or one that may not be allowed, the connection goes back to net/http.
type Express struct {
	ExpressOptions
	poller   *poller.Poller
	clock    atomic.Pointer[second]
	draining atomic.Bool
	closing  atomic.Bool
	open     sync.WaitGroup
	stop     context.CancelFunc

	mu       sync.Mutex
	sessions map[*session]struct{}
}

// A second is the time as nearly as timeouts and the Date header need it.
type second struct {
	age  time.Duration
	date string
}

// NewExpress fails where package poller does.
func NewExpress(cluster *client.Client, o ExpressOptions) (*Express, error) {
	rounds, err := poller.New(poller.Config{Gap: o.FrameGap, Around: cluster.Together})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	e := &Express{ExpressOptions: o, poller: rounds, stop: stop, sessions: map[*session]struct{}{}}
	began := time.Now()
	e.setClock(began)
	go e.keepTime(ctx, began)
	return e, nil
}

// Drain ends each connection with its next reply, and takes no more.
func (e *Express) Drain() { e.draining.Store(true) }

// Shutdown follows Drain. It closes the idle connections, waits for the requests in progress until ctx ends, and then cuts them off.
func (e *Express) Shutdown(ctx context.Context) {
	e.mu.Lock()
	e.closing.Store(true)
	e.mu.Unlock()
	for _, s := range e.all() {
		s.wake()
	}
	defer context.AfterFunc(ctx, func() {
		for _, s := range e.all() {
			s.close()
		}
	})()
	e.open.Wait()
	e.stop()
}

// takeOver takes a connection from net/http, after a whole reply has been written to w.
func (e *Express) takeOver(w http.ResponseWriter) {
	control := http.NewResponseController(w)
	if e.draining.Load() || control.Flush() != nil {
		return
	}
	conn, buffered, err := control.Hijack()
	if err != nil {
		return
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered()) // they are there
	s := newSession(e, conn, unread)
	switch {
	case !e.remember(s):
		_ = conn.Close()
	case s.socket.Watch(e.poller, s.wake) != nil:
		s.returnToNetHTTP()
	default:
		s.serve()
	}
}

func (e *Express) remember(s *session) (ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closing.Load() {
		return false
	}
	e.sessions[s] = struct{}{}
	e.open.Add(1)
	return true
}

func (e *Express) forget(s *session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.sessions[s]; known {
		delete(e.sessions, s)
		e.open.Done()
	}
}

func (e *Express) all() []*session {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Keys(e.sessions))
}

func (e *Express) setClock(began time.Time) {
	e.clock.Store(&second{time.Since(began), time.Now().UTC().Format(http.TimeFormat)})
}

func (e *Express) keepTime(ctx context.Context, began time.Time) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			e.poller.Close()
			return
		case <-tick:
		}
		e.setClock(began)
		for _, s := range e.all() {
			if s.isOverdue() {
				s.wake()
			}
		}
	}
}
