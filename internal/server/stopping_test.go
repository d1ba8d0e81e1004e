package server

import (
	"bufio"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

// beginUpload returns once a request is waiting for its body, which is anEvent.
func beginUpload(t *testing.T, addr string) (net.Conn, *bufio.Reader) {
	t.Helper()
	conn := connect(t, addr, strings.TrimSuffix(posting(eventsPath, "Expect: 100-continue\r\n", anEvent), anEvent))
	replies := bufio.NewReader(conn)
	readStatus(t, replies)
	return conn, replies
}

func TestANodeWhoseDrainRunsOutFlagsNoRelayedCall(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs()}))
	defer caller.Close()
	beginUpload(t, c.Nodes[0].Addr)
	c.Nodes[0].Signal(syscall.SIGTERM)
	for ; c.Nodes[0].Running(); time.Sleep(20 * time.Millisecond) {
		reply := must.Get(caller.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("card", "c")}}))
		if reply.Features[0].Reason == client.Overloaded {
			t.Fatal("the node shed a call, which a client offers to no other")
		}
	}
}
