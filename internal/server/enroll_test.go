package server

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
)

// A peeked connection has had its first bytes read into a buffer.
type peeked struct {
	net.Conn
	buffered *bufio.Reader
}

func (p peeked) Read(into []byte) (int, error) { return p.buffered.Read(into) }

// laggingMember returns the address of a node that confirms every change, and goes on welcoming with the same map.
func laggingMember(t *testing.T, m *cluster.Map, changed func()) string {
	t.Helper()
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	answer := func(tcp net.Conn) {
		defer tcp.Close()
		socket := link.NewSocket(tcp)
		stream := peeked{socket, bufio.NewReader(socket)}
		if start, _ := stream.buffered.Peek(len(link.Magic)); string(start) == link.Magic {
			_, _ = link.Accept(socket, stream, false, func(*link.Hello) (link.Welcome, error) { return link.Welcome{Map: m}, nil })
		} else if _, err := http.ReadRequest(stream.buffered); err == nil {
			changed()
			_, _ = io.WriteString(stream, "HTTP/1.0 200 OK\r\n\r\n"+string(m.Encode()))
		}
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			go answer(tcp)
		}
	}()
	return listener.Addr().String()
}

func TestAJoiningNodeLeavesAMemberWhoseMapLags(t *testing.T) {
	t.Parallel()
	nodes := []cluster.Node{{ID: 1, Name: "a", Addr: "a:1"}, {ID: 2, Name: "b", Addr: "b:1"}, {ID: 3, Name: "c", Addr: "c:1"}, {ID: 4, Name: "new", Addr: "new:1"}}
	mapOf := func(nodes []cluster.Node) *cluster.Map {
		m := must.Get(cluster.NewMap("test", "f", nodes, 3, 1, featurefile.Reference()))
		m.ID = "one"
		return m
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var changes atomic.Int32
	lagging := laggingMember(t, mapOf(nodes[:3]), func() {
		if changes.Add(1) > 1 {
			cancel()
		}
	})
	current := laggingMember(t, mapOf(nodes), func() { t.Error("a member was asked to add a node that it has") })
	config := Config{Name: "new", Listen: "127.0.0.1:0", Join: []string{lagging, current}, Map: mapOf(nodes)}
	s := &server{Config: config, quiet: &quietLog{log: slog.New(slog.DiscardHandler)}}
	if m, err := s.enroll(ctx, nil); err != nil || m.NodeNamed("new") == nil || changes.Load() != 1 {
		t.Errorf("after %d changes, joining gave %v", changes.Load(), err)
	}
}
