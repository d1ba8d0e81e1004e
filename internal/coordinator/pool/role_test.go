package pool

import (
	"net"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
)

// startGreeter starts a node that only keeps links, until stop.
func startGreeter(t *testing.T, admit func(*link.Hello) (link.Welcome, error)) (addr string, stop func()) {
	t.Helper()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			tcp, err := listener.Accept()
			if err != nil {
				return
			}
			socket := link.NewSocket(tcp)
			defer socket.Close()
			if conn, err := link.Accept(socket, socket, false, admit); err == nil {
				go func() { _ = conn.Receive(func([]byte) error { return nil }) }()
			}
		}
	}()
	stop = func() { _ = listener.Close() }
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("never %s", what)
		}
	}
}

func TestALowerRoleOnOneNodeEndsWithItsLink(t *testing.T) {
	hasher := event.NewHasher([]byte("secret"))
	usual, _ := startGreeter(t, func(*link.Hello) (link.Welcome, error) { return link.Welcome{MayWrite: true, MayHash: true}, nil })
	mayWelcome := make(chan struct{})
	lower, stopLower := startGreeter(t, func(*link.Hello) (link.Welcome, error) {
		<-mayWelcome
		return link.Welcome{}, nil
	})
	nodes := []cluster.Node{{ID: 1, Addr: usual}, {ID: 2, Addr: lower}}
	p := New(Options{}, &cluster.Map{Fingerprint: hasher.Fingerprint(), Features: featurefile.Reference(), Nodes: nodes}, hasher)
	defer p.Close()
	await(t, "linked", p.relay.hasLink)
	close(mayWelcome)
	await(t, "heard of the lower role", func() bool { return !p.MayHash() })
	if !p.MayWrite() {
		t.Error("it records nothing, though one node would let it")
	}
	stopLower()
	await(t, "forgot the lower role", func() bool { return p.MayWrite() && p.MayHash() })
}
