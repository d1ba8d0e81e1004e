package link

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

const patience = 30 * time.Second

// A fakeNode accepts links on loopback, and hands each to the test.
type fakeNode struct {
	net.Listener
	dialTLS  *tls.Config
	accepted chan *Conn
}

func admitAll(*Hello) (Welcome, error) { return Welcome{}, nil }

func listen(tb testing.TB, secure bool, admit func(*Hello) (Welcome, error)) *fakeNode {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(tb, err)
	tb.Cleanup(func() { _ = listener.Close() })
	n := &fakeNode{Listener: listener, accepted: make(chan *Conn, 100)}
	wrap := func(s *Socket) net.Conn { return s }
	if secure {
		dir := tb.TempDir()
		must.Succeed(tb, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
		credentials, err := security.Load(dir, "n1")
		must.Succeed(tb, err)
		n.dialTLS, err = security.CallerTLS(filepath.Join(dir, security.AuthorityFile))
		must.Succeed(tb, err)
		wrap = func(s *Socket) net.Conn { return tls.Server(s, credentials.ServerTLS()) }
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			socket := NewSocket(tcp)
			if conn, err := Accept(socket, wrap(socket), secure, admit); err == nil {
				n.accepted <- conn
			}
		}
	}()
	return n
}

func connect(tb testing.TB, secure bool) (dialled, accepted *Conn) {
	tb.Helper()
	n := listen(tb, secure, admitAll)
	dialled, _, err := Dial(tb.Context(), n.Addr().String(), n.dialTLS, Hello{})
	must.Succeed(tb, err)
	accepted = receive(tb, n.accepted)
	tb.Cleanup(dialled.Close)
	tb.Cleanup(accepted.Close)
	return dialled, accepted
}

// collect returns a connection's frames, and then why it ended.
func collect(c *Conn) (frames chan string, ended chan error) {
	frames, ended = make(chan string, 100), make(chan error, 1)
	go func() {
		ended <- c.Receive(func(frame []byte) error {
			frames <- string(frame)
			return nil
		})
	}()
	return frames, ended
}

func receive[T any](tb testing.TB, from <-chan T) (value T) {
	tb.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		tb.Fatal("nothing came")
	}
	return value
}
