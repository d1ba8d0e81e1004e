package server

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
)

func expectLog(t *testing.T, n *devcluster.Node, want string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if log := n.LogTail(); !strings.Contains(log, want) {
			return fmt.Errorf("the log of %s lacks %q:\n%s", n.Name, want, log)
		}
		return nil
	})
}

func connect(t *testing.T, addr, first string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	must.Succeed(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must.Succeed(t, conn.SetDeadline(time.Now().Add(devtest.Patience)))
	_, err = io.WriteString(conn, first)
	must.Succeed(t, err)
	return conn
}

func readStatus(t *testing.T, replies *bufio.Reader) int {
	t.Helper()
	response, err := http.ReadResponse(replies, nil)
	must.Succeed(t, err)
	must.Succeed(t, response.Body.Close())
	return response.StatusCode
}

func TestSIGTERMLetsARequestInProgressFinish(t *testing.T) {
	n := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0]
	conn := connect(t, n.Addr,
		fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
			eventsPath, len(anEvent)))
	replies := bufio.NewReader(conn)
	if status := readStatus(t, replies); status != http.StatusContinue {
		t.Fatal(status)
	}
	n.Signal(syscall.SIGTERM)
	expectLog(t, n, "draining")
	_, err := io.WriteString(conn, anEvent)
	must.Succeed(t, err)
	if status := readStatus(t, replies); status != http.StatusOK {
		t.Errorf("the request got %d", status)
	}
	<-n.Exited()
	ofStarvedHost := regexp.MustCompile(`.*msg=("not ready"|ready|"the process didn't run).*\n`)
	if log := ofStarvedHost.ReplaceAllString(n.LogTail(), ""); strings.Count(log, "\n") != 3 || !strings.Contains(log, "admin/init") {
		t.Errorf("a node's whole life should take three lines of log, and one for who founded it:\n%s", log)
	}
}

func TestAnEmptiedNodeWaitsForItsPort(t *testing.T) {
	n := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0]
	n.Kill()
	dying := must.Get(net.Listen("tcp", n.Addr))
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), n.ForgetWitness(), n.Start()))
	devtest.Eventually(t, func() error { // which is written just before the node listens
		_, err := os.Stat(filepath.Join(n.DataDir, node.IdentityFile))
		return err
	})
	time.Sleep(100 * time.Millisecond)
	must.Succeed(t, dying.Close())
	if result := devtest.Run(t, "init", "--addr", n.Addr); result.Code != 0 {
		t.Fatalf("init gave %+v", result)
	}
	must.Succeed(t, n.WaitReady(devtest.Context(t)))
}

func TestADrainingNodeFailsReadinessAndStillServes(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Args: []string{"--drain-delay=1h"}})
	c.Nodes[0].Signal(syscall.SIGTERM)
	expectLog(t, c.Nodes[0], "draining")
	adminOf(c, 0).expect(t, "/readyz", "", http.StatusServiceUnavailable)
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestAnEditedFeatureFileChangesNothingEvenOnAnEmptiedNode(t *testing.T) {
	const features = "fields: {card: key}\nfeatures:\n  - {name: auths, events: [auth], by: [card], window: %s}\n"
	file := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(file, fmt.Appendf(nil, features, "1h"), 0o600))
	c := devtest.Start(t, devcluster.Options{Features: file})
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)

	must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, "first-features.yaml"), fmt.Appendf(nil, features, "1s"), 0o600))
	emptied := c.Nodes[2]
	emptied.Kill()
	must.Succeed(t, os.RemoveAll(emptied.DataDir))
	devtest.Restart(t, emptied)
	expectLog(t, emptied, "the feature file differs")
	if reply := adminOf(c, 2).expect(t, "/v1/admin/map", "", http.StatusOK); !strings.Contains(reply, `"window_ms":3600000`) {
		t.Errorf("the emptied node has other features: %s", reply)
	}
	c.Nodes[0].Kill()
	if reply := adminOf(c, 2).expect(t, countsPath, aQuery, http.StatusOK); !strings.Contains(reply,
		`"auths":{"status":"ok","value":1}`) {
		t.Error(reply)
	}
}

func TestAFolderKeepsItsNodeIDAndRefusesAnotherSecret(t *testing.T) {
	dir := t.TempDir()
	for _, id := range []cluster.NodeID{2, 3} {
		if got, err := checkIdentity(dir, identity{id, "n2", "c", "secret"}); got != 2 || err != nil {
			t.Errorf("as node %d: got id %d, %v", id, got, err)
		}
	}
	if _, err := checkIdentity(dir, identity{2, "n2", "c", "another"}); err == nil {
		t.Error("the folder was opened under another secret")
	}
}

func TestCallersPastTheLimitAreRefusedAndLinksAreNot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	greet := func(c *connection) { _, _ = io.WriteString(c, "a link") }
	multiplexed := make(chan *connection, 1)
	serve := protocols{link: greet, http2: func(c *connection) error {
		multiplexed <- c
		return nil
	}}
	p := newPort(listener, nil, newPlaces(1024, memoryPerCaller, false), serve, &quietLog{log: slog.New(slog.DiscardHandler)})
	go p.run()
	defer p.close()
	addr := listener.Addr().String()

	connect(t, addr, http2Preface)
	first := <-multiplexed
	must.Succeed(t, p.places.charge(first, "a caller"))
	connect(t, addr, "GET /")
	next, err := p.http.Accept()
	must.Succeed(t, err)
	if err := p.places.charge(next.(*connection), "a caller"); !errors.Is(err, errTooManyConnections) {
		t.Errorf("a second caller got %v", err)
	}
	if reply, _ := io.ReadAll(connect(t, addr, link.Magic)); string(reply) != "a link" {
		t.Errorf("a link got %q", reply)
	}

	must.Succeed(t, first.Close())
	must.Succeed(t, p.places.charge(next.(*connection), "a caller"))
	if start, _ := io.ReadAll(io.LimitReader(next, 5)); string(start) != "GET /" {
		t.Errorf("the next caller's request starts with %q", start)
	}
}
