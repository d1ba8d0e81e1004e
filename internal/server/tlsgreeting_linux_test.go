package server

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// A securedPort has one turn for handshakes, and answers each link with a few words.
type securedPort struct {
	*port
	t      *testing.T
	client *tls.Config
}

func startSecuredPort(t *testing.T, descriptors int) securedPort {
	dir := t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
	serve := protocols{link: func(c *connection) { _, _ = io.WriteString(c, "a link") }}
	p := newPort(must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(security.Load(dir, "n1")),
		newPlaces(descriptors, memoryPerCaller, true), serve, &quietLog{log: slog.New(slog.DiscardHandler)})
	p.handshakes = newTurns(1)
	go p.run()
	t.Cleanup(p.close)
	client := must.Get(security.CallerTLS(filepath.Join(dir, security.AuthorityFile)))
	client.ServerName = "localhost"
	return securedPort{p, t, client}
}

func (p securedPort) dial() *net.TCPConn {
	return connect(p.t, p.listener.Addr().String(), "").(*net.TCPConn)
}

// sayHello sends only a handshake's first message.
func (p securedPort) sayHello(socket net.Conn) { _ = tls.Client(deaf{socket}, p.client).Handshake() }

// link returns what a link on the socket is told.
func (p securedPort) link(socket net.Conn) <-chan string {
	told := make(chan string, 1)
	go func() {
		secured := tls.Client(socket, p.client)
		_, _ = io.WriteString(secured, link.Magic)
		reply, _ := io.ReadAll(secured)
		told <- string(reply)
	}()
	return told
}

func (p securedPort) expectLink(told <-chan string) {
	p.t.Helper()
	if reply := <-told; reply != "a link" {
		p.t.Errorf("a link got %q", reply)
	}
}

// await returns once so many handshakes wait for a turn, and so many of the port's dialers have hung up.
func (p securedPort) await(waiting, hungUp int) {
	p.t.Helper()
	for ctx := devtest.Context(p.t); p.waiting() != waiting || p.hungUp() != hungUp; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			p.t.Fatalf("%d wait and %d have hung up, want %d and %d", p.waiting(), p.hungUp(), waiting, hungUp)
		}
	}
}

func (p securedPort) waiting() int {
	p.handshakes.mu.Lock()
	defer p.handshakes.mu.Unlock()
	return p.handshakes.waiting.Len()
}

func (p securedPort) hungUp() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.connections {
		if _, hungUp := c.socket.Poll(); hungUp {
			count++
		}
	}
	return count
}

func TestNoHandshakeIsSpentOnDialersThatHaveHungUp(t *testing.T) {
	p, gone := startSecuredPort(t, 1024), make([]*net.TCPConn, 20)
	<-p.handshakes.ask("a stall")
	for i := range gone {
		gone[i] = p.dial()
		p.sayHello(gone[i])
		must.Succeed(t, gone[i].CloseWrite()) // the node can't tell that from Close, and any answer can still be read
	}
	patient := p.link(p.dial())
	p.await(len(gone)+1, len(gone))
	p.handshakes.end()

	p.expectLink(patient)
	for _, socket := range gone {
		expectNoAnswer(t, socket)
	}
}

func expectNoAnswer(t *testing.T, socket net.Conn) {
	t.Helper()
	if answer, err := io.ReadAll(socket); len(answer) > 0 || err != nil {
		t.Fatalf("a dialer that had hung up was sent %d bytes, and then got %v", len(answer), err)
	}
}

func TestNoHandshakeIsSpentOnADialerThatHangsUpAfterAHelloInParts(t *testing.T) {
	p, resume, sent := startSecuredPort(t, 1024), make(chan struct{}), make(chan error)
	<-p.handshakes.ask("a stall")
	socket := p.dial()
	go func() {
		p.sayHello(halting{socket, resume})
		sent <- socket.CloseWrite()
	}()
	p.await(1, 0)
	p.handshakes.end()
	<-p.handshakes.ask("another stall") // once the first part has been read
	close(resume)
	must.Succeed(t, <-sent)
	p.await(1, 1)
	p.handshakes.end()
	expectNoAnswer(t, socket)
}

// A halting connection sends only the start of its first message, until resume is closed.
type halting struct {
	net.Conn
	resume <-chan struct{}
}

func (h halting) Write(b []byte) (int, error) {
	first, _ := h.Conn.Write(b[:min(len(b), 100)]) // the next write meets any error again
	<-h.resume
	rest, err := h.Conn.Write(b[first:])
	return first + rest, err
}

func TestASlowDialerKeepsNoTurn(t *testing.T) {
	p, resume := startSecuredPort(t, 1024), make(chan struct{})
	<-p.handshakes.ask("a stall")
	slow := p.link(halting{p.dial(), resume})
	p.sayHello(p.dial())
	p.await(2, 0)
	p.handshakes.end()
	p.await(0, 0)

	p.expectLink(p.link(p.dial()))
	close(resume)
	p.expectLink(slow) // so the turn didn't come free by its timing out
}

func TestAStormThatFillsEveryPlaceKeepsNoProbeOut(t *testing.T) {
	const places = 5
	p := startSecuredPort(t, 32) // which has four places to greet, and one for a caller
	<-p.handshakes.ask("a stall")
	fromElsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	early := must.Get(fromElsewhere.Dial("tcp", p.listener.Addr().String()))
	defer early.Close()
	probe := p.link(early)
	var storm []net.Conn
	for i := range 50 {
		p.await(min(i+1, places), 0)
		storm = append(storm, p.dial())
		p.sayHello(storm[i])
		if oldest := i + 1 - places; oldest >= 0 {
			if n, err := storm[oldest].Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("dial %d didn't make room for dial %d: %v", oldest, i, err)
			}
		}
	}
	p.await(places, 0)
	p.handshakes.end()
	p.expectLink(probe)
}

func TestConnectionsThatWaitForTurnsKeepTheirPlaces(t *testing.T) {
	p := startSecuredPort(t, 8) // which has one place to greet, and one for a caller
	<-p.handshakes.ask("a stall")
	first := p.link(p.dial())
	p.await(1, 0)
	second := p.link(p.dial())
	p.await(2, 0)
	p.mu.Lock()
	for c := range p.connections {
		p.places.mu.Lock()
		c.since = c.since.Add(-2 * greetingGrace)
		p.places.mu.Unlock()
	}
	p.mu.Unlock()
	if p.places.arrive(new(connection)) {
		t.Error("a newcomer took a place")
	}
	p.handshakes.end()
	p.expectLink(first)
	p.expectLink(second)
}
