package main

import (
	"context"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// firstBytesOf returns what a caller sends on its first connection.
func firstBytesOf(t *testing.T, call func(ctx context.Context, addr string)) string {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	listener, ended := must.Get(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")), make(chan struct{})
	go func() {
		defer close(ended)
		call(ctx, listener.Addr().String())
	}()
	conn, first := must.Get(listener.Accept()), make([]byte, 1)
	must.Get(conn.Read(first))
	must.Succeed(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
	rest, _ := io.ReadAll(conn) // until the deadline
	stop()
	<-ended
	must.Succeed(t, conn.Close())
	must.Succeed(t, listener.Close())
	return string(first) + string(rest)
}

func TestACallerThatForgetsTLSKeepsItsTokenToItself(t *testing.T) {
	t.Parallel()
	const token = "a-token-worth-stealing"
	binary := devtest.Binary(t)
	for name, call := range map[string]func(context.Context, string){
		"a command": func(ctx context.Context, addr string) {
			_ = exec.CommandContext(ctx, binary, "status", "--addr", addr, "--token", token).Run()
		},
		"the Go client": func(ctx context.Context, addr string) {
			_, _ = client.Dial(ctx, client.Options{Addrs: []string{addr}, Token: token})
		},
	} {
		if sent := firstBytesOf(t, call); strings.Contains(sent, token) {
			t.Errorf("%s sent %q", name, sent)
		}
	}
}
