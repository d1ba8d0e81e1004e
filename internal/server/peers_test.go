package server

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"example.com/velocity/internal/model/cluster"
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
			err = incoming{s, hello}.receiveBulk(conn, func(cluster.NodeID, []byte) { taken <- nil })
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

func TestADetourEndsAtAnyWordFromTheMapsAddress(t *testing.T) {
	t.Parallel()
	called := make(chan string, 3)
	mapped, named := hangUp(t, called), hangUp(t, called)
	loop := must.Get(realhost.NewLoop())
	defer loop.Close()
	s := &server{Config: Config{Join: []string{mapped}, Map: new(cluster.Map)}, id: 1}
	s.addresses = newAddresses(&s.Config)
	s.peers = newPeers(loop, func(ctx context.Context, _ cluster.NodeID, _ bool) (*link.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}, slog.New(slog.DiscardHandler))
	defer s.peers.close()
	s.mapChanged(&cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "joined"}, {ID: 2, Name: "first", Addr: mapped}}})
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
