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

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/transport/stream"
)

// A Caller is the server's side of one connection.
type Caller interface {
	// Socket returns the socket under the connection, and under its TLS.
	Socket() *stream.Socket
	// Thread returns the front thread that is to serve it.
	Thread() host.Rounds
	// Trickle returns that thread's, or nil if it refuses every call at once.
	Trickle() *stream.Trickle
	// Admit returns the account that serves a request with these headers, or nil if it may not read, or also write.
	Admit(host, authorization string, write bool) *account.Account
	// SetIdle says that the connection waits for a request, so that a full server may close it, or that it no longer does.
	SetIdle(idle bool)
	// Return gives the connection back to net/http, with the bytes that were read from it and not served.
	// The request that they begin must be whole by readBy.
	Return(unread []byte, readBy time.Time)
}

// ExpressOptions connect Express to the server whose connections it takes.
type ExpressOptions struct {
	Caller func(net.Conn) Caller
	// Age returns how long a new connection may last.
	Age func() time.Duration
	// SendsAway, unless nil, says whether one of some age ends sooner.
	SendsAway                func(age time.Duration) bool
	ReadTimeout, IdleTimeout time.Duration
}

// Express serves kept-alive connections of HTTP/1.1 on front threads, for as long as their requests are plain.
// At any other request, or one that may not be allowed, the connection goes back to net/http.
type Express struct {
	ExpressOptions
	draining atomic.Bool
	closing  atomic.Bool
	open     sync.WaitGroup

	mu       sync.Mutex
	sessions map[*session]struct{}
}

// NewExpress returns a server without connections.
func NewExpress(o ExpressOptions) *Express {
	return &Express{ExpressOptions: o, sessions: map[*session]struct{}{}}
}

// Drain ends each connection with its next reply, and takes no more.
func (e *Express) Drain() { e.draining.Store(true) }

// Shutdown follows Drain. It closes the idle connections, waits for the requests in progress until ctx ends, and then cuts them off.
func (e *Express) Shutdown(ctx context.Context) {
	e.mu.Lock()
	e.closing.Store(true)
	sessions := slices.Collect(maps.Keys(e.sessions))
	e.mu.Unlock()
	for _, s := range sessions {
		s.thread.After(0, s.closeIfIdle)
	}
	defer context.AfterFunc(ctx, func() {
		for _, s := range sessions {
			_ = s.caller.Socket().Close()
		}
	})()
	e.open.Wait()
}

// takeOver takes a connection from net/http, after a whole reply has been written to w. That request took some time.
func (e *Express) takeOver(w http.ResponseWriter, took time.Duration) {
	control := http.NewResponseController(w)
	if e.draining.Load() || control.Flush() != nil {
		return
	}
	conn, buffered, err := control.Hijack()
	if err != nil {
		return
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered()) // they are there
	if err := e.serve(conn, unread, took); err != nil {
		_ = conn.Close()
	}
}

func (e *Express) serve(conn net.Conn, unread []byte, held time.Duration) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closing.Load() {
		return net.ErrClosed
	}
	caller := e.Caller(conn)
	s := &session{express: e, conn: conn, caller: caller, thread: caller.Thread()}
	begin := func(wire *stream.Stream) stream.Handler {
		wire.NoteHeld(held)
		return s.begin(wire)
	}
	if err := s.caller.Socket().Serve(s.thread, conn, unread, begin); err != nil {
		return err
	}
	e.sessions[s] = struct{}{}
	e.open.Add(1)
	return nil
}

func (e *Express) forget(s *session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.sessions, s)
	e.open.Done()
}
