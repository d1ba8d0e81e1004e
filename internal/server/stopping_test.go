package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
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

func TestAProxyWhoseDrainRunsOutFlagsALateRequest(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	proxy := devtest.StartProxy(t, c, "record")
	late, replies := beginUpload(t, proxy.Addr)
	must.Succeed(t, proxy.Process.Signal(syscall.SIGTERM))
	time.Sleep(drainTimeout + lastCall/3)
	_, _ = io.WriteString(late, anEvent) // on a slow host the proxy may be gone, or still store it
	if reply, _ := io.ReadAll(replies); len(reply) > 0 && !strings.Contains(string(reply), `"outcome"`) {
		t.Errorf("got %s", reply)
	}
}

// HTTP/1.1 can't warn an idle connection, so a request may be on its way when that closes.
func TestLimitAStopDropsARequestThatMeetsItsClose(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	conn := connect(t, c.Nodes[0].Addr, posting(eventsPath, "", anEvent))
	replies := bufio.NewReader(conn)
	readReply := func() error {
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err
		}
		return reply.Body.Close()
	}
	must.Succeed(t, readReply())
	c.Nodes[0].Signal(syscall.SIGTERM)
	_, _ = replies.Peek(1) // stands for a request that the network delays until the close
	_, _ = io.WriteString(conn, posting(eventsPath, "", anEvent))
	knownbug.Limit(t, "a request that meets a stop's close gets no reply", readReply(), "EOF|connection reset")
}
