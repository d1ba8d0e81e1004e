package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
)

// hangUp returns the address of a listener that reports each connection, and closes it.
func hangUp(t *testing.T, called chan<- string) string {
	t.Helper()
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			called <- listener.Addr().String()
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

// linkFrom serves a peer's ordinary link, and returns a function that has the server take one frame from it.
func linkFrom(t *testing.T, s *server, hello *link.Hello) (speak func()) {
	t.Helper()
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	taken := make(chan error, 1)
	go func() {
		socket := link.NewSocket(must.Get(listener.Accept()))
		conn, err := link.Accept(socket, socket, false, func(*link.Hello) (link.Welcome, error) { return link.Welcome{}, nil })
		if err == nil {
			err = new(s.newIncoming(hello)).receiveBulk(conn, func(cluster.NodeID, []byte) { taken <- nil })
		}
		taken <- err
	}()
	conn, _, err := link.Dial(t.Context(), listener.Addr().String(), nil, *hello)
	must.Succeed(t, err)
	t.Cleanup(conn.Close)
	return func() {
		t.Helper()
		conn.Send([]byte("word"))
		must.Succeed(t, <-taken)
	}
}

// serverWithoutLinks returns node 1 of a map. It dials only when the test does.
func serverWithoutLinks(t *testing.T, config Config, m *cluster.Map) *server {
	t.Helper()
	loop := must.Get(realhost.NewLoop())
	t.Cleanup(loop.Close)
	s := &server{Config: config, id: 1, node: new(node.Node)}
	s.addresses = newAddresses(&s.Config)
	s.peers = newPeers(loop, func(ctx context.Context, _ cluster.NodeID, _ bool) (*link.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(s.peers.close)
	s.mapChanged(m)
	return s
}

func TestADetourEndsAtAnyWordFromTheMapsAddress(t *testing.T) {
	t.Parallel()
	called := make(chan string, 3)
	mapped, named := hangUp(t, called), hangUp(t, called)
	s := serverWithoutLinks(t, Config{Join: []string{mapped}, Map: new(cluster.Map)},
		&cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "joined"}, {ID: 2, Name: "first", Addr: mapped}}})
	expectDials := func(want ...string) {
		t.Helper()
		if _, err := s.dialPeer(t.Context(), 2, false); err == nil || len(called) != len(want) {
			t.Fatalf("%d addresses were dialled, with the error %v", len(called), err)
		}
		for _, addr := range want {
			if got := <-called; got != addr {
				t.Errorf("it dialled %s, and not %s", got, addr)
			}
		}
	}

	former := &link.Hello{From: 2, Name: "first", Addr: named}
	successorSpeaks, formerSpeaks := linkFrom(t, s, &link.Hello{From: 2, Name: "first", Addr: mapped}), linkFrom(t, s, former)
	successorSpeaks()
	formerSpeaks()
	expectDials(mapped, named)
	s.addresses.reached(s.view.Load().logged.Node(2), named)
	s.addressChanged()
	expectDials(named, mapped)
	s.peers.use(2)
	if successorSpeaks(); s.peers.existing(2) != nil {
		t.Error("the link that may lead to the other address was kept")
	}
	expectDials(mapped)
}

func TestTheMapsAddressIsTriedWhileANewOneIsStillSilent(t *testing.T) {
	t.Parallel()
	listen := func() net.Listener {
		listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	silent, mapped := listen(), listen()
	peerAt := func(l net.Listener) *cluster.Map {
		return &cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "restarted"}, {ID: 2, Name: "moving", Addr: l.Addr().String()}}}
	}
	s := serverWithoutLinks(t, Config{Name: "restarted", Map: peerAt(silent)}, peerAt(mapped))
	dialled := make(chan *link.Conn)
	go func() {
		conn, _ := s.dialPeer(t.Context(), 2, false)
		dialled <- conn
	}()

	unanswered := must.Get(silent.Accept())
	defer unanswered.Close()
	socket := link.NewSocket(must.Get(mapped.Accept()))
	must.Succeed(t, unanswered.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := io.ReadAll(unanswered); err == nil {
		t.Error("the map's address was tried only once the silent one was given up")
	}
	defer must.Get(link.Accept(socket, socket, false, func(*link.Hello) (link.Welcome, error) { return link.Welcome{}, nil })).Close()
	conn := <-dialled
	if conn == nil {
		t.Fatal("the dial failed")
	}
	defer conn.Close()
	if inUse := s.view.Load().Node(2).Addr; inUse != mapped.Addr().String() {
		t.Errorf("the address in use is %s", inUse)
	}
	must.Succeed(t, unanswered.SetReadDeadline(time.Time{}))
	_, _ = io.ReadAll(unanswered) // it ends once the other dial has been given up
}
