package server

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

const (
	greetingTimeout = 10 * time.Second
	acceptPause     = 50 * time.Millisecond
)

// The first bytes of each protocol. Anything else is taken for HTTP/1.
const (
	sniffSize    = len(link.Magic)
	http2Preface = "PRI "
	tlsHandshake = 0x16
)

// protocols serve the connections that aren't HTTP/1.
type protocols struct {
	link  func(*connection)       // returns when it has ended
	http2 func(*connection) error // returns at once
}

// A port shares one listener between HTTP, gRPC and links, with or without TLS.
type port struct {
	listener    net.Listener
	credentials *security.Credentials
	serve       protocols
	quiet       *quietLog
	http        *handoff

	places     *places
	handshakes *turns
	dismissed  chan struct{} // is told when a dialer that was dismissed has given up its place
	// unsettled counts the connections that carry HTTP or gRPC, or may yet.
	unsettled atomic.Int64
	handlers  sync.WaitGroup

	mu          sync.Mutex
	connections map[*connection]struct{} // nil once closed
}

func newPort(listener net.Listener, credentials *security.Credentials, places *places, serve protocols, quiet *quietLog) *port {
	return &port{
		listener: listener, credentials: credentials, serve: serve, quiet: quiet, places: places,
		handshakes: newTurns(thread.Cores()), dismissed: make(chan struct{}),
		http: newHandoff(listener.Addr()), connections: map[*connection]struct{}{},
	}
}

// run accepts until close, and then waits for the links to end.
func (p *port) run() {
	defer p.handlers.Wait()
	for {
		tcp, err := p.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.quiet.warn("can't accept a connection", "error", err)
			time.Sleep(acceptPause)
		default:
			c := p.newConnection(tcp)
			p.awaitPlace(c)
			p.unsettled.Add(1)
			c.unsettled.Store(true)
			p.handlers.Go(func() { p.route(c) })
		}
	}
}

// awaitPlace has a dialer that waits for a handshake make room, if need be. A port that stopped accepting for those would leave
// probes and other nodes in the kernel's queue, behind all of a storm's dials.
func (p *port) awaitPlace(c *connection) {
	for !p.places.arrive(c) {
		if p.places.hasExcessWaiters() && p.handshakes.dismiss() {
			<-p.dismissed
			continue
		}
		p.quiet.warn("too many connections have yet to say anything", "limit", p.places.maxGreeting)
		time.Sleep(time.Millisecond)
	}
}

func (p *port) newConnection(tcp net.Conn) *connection {
	socket := link.NewSocket(tcp)
	return &connection{replay: &replay{Conn: socket}, socket: socket, port: p}
}

func (p *port) route(c *connection) {
	err := p.greet(c)
	switch protocol := string(c.unread); {
	case err != nil:
	case protocol == link.Magic:
		c.settle()
		p.serve.link(c)
	case protocol != http2Preface:
		p.admit(c)
		p.http.give(c)
		return
	case c.secure || p.credentials == nil:
		p.admit(c)
		if err := p.serve.http2(c); err == nil {
			return
		}
	}
	_ = c.Close()
	if errors.Is(err, errDismissed) {
		p.dismissed <- struct{}{}
	}
}

// admit finds a place for an HTTP or gRPC connection.
func (p *port) admit(c *connection) {
	if c.nodeName == "" {
		p.places.admit(c)
	}
	p.places.greeted(c)
}

// greet reads far enough to tell the protocol, inside TLS if the dialer starts with that.
func (p *port) greet(c *connection) error {
	if err := errors.Join(p.track(c), c.socket.SetDeadline(time.Now().Add(greetingTimeout)), c.sniff()); err != nil {
		return err
	}
	if c.unread[0] == tlsHandshake {
		if err := p.secure(c); err != nil {
			return err
		}
	}
	return c.socket.SetDeadline(time.Time{})
}

func (p *port) secure(c *connection) error {
	if p.credentials == nil {
		_, _ = io.WriteString(c, "HTTP/1.1 400 Bad Request\r\n\r\n") // which TLS clients report as plain HTTP
		return errors.New("this node doesn't use TLS")
	}
	secured, err := shakeHands(c, p.credentials.ServerTLS())
	if err != nil {
		if !hungUp(err) {
			p.quiet.warn("a TLS handshake failed", "from", c.RemoteAddr().String(), "error", err)
		}
		return err
	}
	c.replay, c.secure = &replay{Conn: secured}, true
	c.nodeName, c.notANode = p.credentials.NodeName(secured.ConnectionState())
	return c.sniff()
}

// hungUp reports that a dialer left without a complaint, as a probe does, or a client that another node has answered first.
func hungUp(err error) bool {
	return errors.Is(err, errHungUp) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (p *port) track(c *connection) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.connections == nil {
		return errors.Join(net.ErrClosed, c.socket.Close())
	}
	p.connections[c] = struct{}{}
	return nil
}

func (p *port) forget(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.connections, c)
}

// open returns the number of connections.
func (p *port) open() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.connections)
}

// awaitCallers waits until ctx ends for HTTP and gRPC callers to leave.
func (p *port) awaitCallers(ctx context.Context) {
	for waiting := true; waiting; waiting = p.unsettled.Load() > 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// close stops accepting, and cuts every connection.
func (p *port) close() {
	_ = p.listener.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.connections {
		_ = c.socket.Close()
	}
	p.connections = nil
}
