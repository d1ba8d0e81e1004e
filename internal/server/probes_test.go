package server

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTheLastNodeKeepsItsCallersButOneThatHasJustStartedGetsNone(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	last := adminOf(c, 2)
	last.expect(t, eventsPath, anEvent, http.StatusOK)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	last.expectMetric(t, "shards_without_majority", positive)
	last.expectMetric(t, "ready", is(0))
	last.expect(t, "/readyz", "", http.StatusServiceUnavailable)
	last.expect(t, "/routez", "", http.StatusOK)

	c.Nodes[2].Kill()
	must.Succeed(t, errors.Join(os.Remove(c.Nodes[2].LogFile), c.Nodes[2].Start()))
	expectLog(t, c.Nodes[2], "serving")
	last.expect(t, "/routez", "", http.StatusServiceUnavailable)
}

func TestANodeWhoseLogIsNotReadStillServes(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	path := filepath.Join(t.TempDir(), "log")
	must.Succeed(t, syscall.Mkfifo(path, 0o600))
	pipe := must.Get(os.OpenFile(path, os.O_RDWR, 0))
	defer pipe.Close()
	must.Succeed(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err := pipe.WriteString(strings.Repeat("x", 4<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling the pipe gave %v", err)
	}
	n := c.Nodes[0]
	n.Argv = append([]string{"/bin/sh", "-c", `exec "$@" 2>"$0"`, path}, n.Argv...)
	devtest.Restart(t, n)
	caller := adminOf(c, 0).after(t, adminOf(c, 0))
	caller.expect(t, eventsPath, "{]", http.StatusBadRequest)
	caller.expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestANodeThatHasStoredMuchIsReadyOnlyWithRoomForGarbage(t *testing.T) {
	t.Parallel()
	const memory = 768 << 20
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Memory: memory})
	n, caller := c.Nodes[0], adminOf(c, 0)
	goal := func() float64 {
		_, text, _ := strings.Cut(caller.expect(t, "/metrics", "", http.StatusOK), "\ngo_memstats_next_gc_bytes ")
		return must.Get(strconv.ParseFloat(strings.Fields(text)[0], 64))
	}
	if got := goal(); got > memory/5 {
		t.Errorf("a new node collects at %.0f bytes", got)
	}
	padding := filepath.Join(n.DataDir, "padding")
	must.Succeed(t, errors.Join(os.WriteFile(padding, nil, 0o600), os.Truncate(padding, memory)))
	devtest.Restart(t, n)
	caller.expect(t, "/readyz", "", http.StatusOK)
	if got := goal(); got < memory/5 || got > memory/2 {
		t.Errorf("after a restart it collects at %.0f bytes", got)
	}
}
