package server

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/wire"
)

// standIn answers at a node's address as that node would with a later map, but only to other nodes' coordinators.
// The channel closes once a coordinator has sent a request after being given the map.
func standIn(t *testing.T, addr string, later *cluster.Map) (askedAgain <-chan struct{}, stop func()) {
	t.Helper()
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", addr))
	asked, stopped := make(chan struct{}), make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	answer := func(tcp net.Conn) {
		socket := link.NewSocket(tcp)
		conn, err := link.Accept(socket, socket, false, func(h *link.Hello) (link.Welcome, error) {
			if h.Peer || h.Introductory() {
				return link.Welcome{}, net.ErrClosed
			}
			return link.Welcome{Map: later, MayWrite: true, MayHash: true}, nil
		})
		if err != nil {
			_ = tcp.Close()
			return
		}
		go func() { <-stopped; conn.Close() }()
		given := false
		_ = conn.Receive(func([]byte) error { // it ends with the link
			if given {
				noteAsked()
			}
			given = true
			conn.Send(append([]byte{wire.MapMessage}, later.Encode()...))
			return nil
		})
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			go answer(tcp)
		}
	}()
	stop = sync.OnceFunc(func() { close(stopped); _ = listener.Close() })
	t.Cleanup(stop)
	return asked, stop
}

func TestANodeOutlivesALostMapThatReachesOnlyItsCoordinators(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{})
	first, third := c.Nodes[0], c.Nodes[2]
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
	for _, n := range c.Nodes {
		n.Kill()
	}
	lost := must.Get(node.StoredMap(vfs.OS, first.DataDir))
	for range 8 { // past any that the control shard has logged, and the node has yet to save
		lost = lost.Next().Stamped()
	}
	askedAgain, stop := standIn(t, third.Addr, lost)
	must.Succeed(t, first.Start())
	devtest.Eventually(t, func() error {
		reply, err := http.Post("http://"+first.Addr+"/v1/counts?timeout_ms=100", "application/json", strings.NewReader(aQuery))
		if err != nil {
			return err
		}
		_ = reply.Body.Close()
		select {
		case <-askedAgain:
			return nil
		default:
			return errors.New("no coordinator has been given the map")
		}
	})
	stop()
	must.Succeed(t, errors.Join(c.Nodes[1].Start(), third.Start()))
	must.Succeed(t, c.WaitReady(devtest.Context(t)))
	devtest.Eventually(t, func() error {
		if m := must.Get(node.StoredMap(vfs.OS, first.DataDir)); m.Version <= lost.Version {
			return fmt.Errorf("the cluster is at version %d, and its coordinators have heard of %d", m.Version, lost.Version)
		}
		return nil
	})
	devtest.Eventually(t, func() error { // values are unavailable until every shard has the new definitions
		reply := adminOf(c, 0).expect(t, countsPath, aQuery, http.StatusOK)
		if strings.Contains(reply, `"ok"`) {
			t.Fatalf("maps were lost, and a read gives %s", reply)
		} else if !strings.Contains(reply, `"stale"`) {
			return errors.New(reply)
		}
		return nil
	})
}
