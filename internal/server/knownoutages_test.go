package server

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// Members call a node that has lost its folder. Here one calls just as the node asks in vain at its only --join address.
func TestKnownBugAnEmptiedNodeTakesNoCallsUntilAJoinAddressAnswers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	gone := must.Get(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"))
	defer gone.Close()
	_, port, _ := net.SplitHostPort(gone.Addr().String()) // holding it keeps other tests from taking it on every address
	own := net.JoinHostPort("127.0.0.2", port)

	config := Config{Name: "new", Listen: own, Join: []string{gone.Addr().String()}, Map: mapWithNew(1000)}
	s := &server{Config: config, entrance: &entrance{quiet: &quietLog{log: slog.New(slog.DiscardHandler)}}}
	ended := make(chan error, 1)
	go func() {
		_, err := s.enroll(ctx, nil)
		_ = gone.Close() // in case it never asked
		ended <- err
	}()
	asking, err := gone.Accept()
	if err != nil {
		t.Fatalf("the node asked nobody: %v", <-ended)
	}
	_ = asking.Close()

	call, broken := new(net.Dialer).DialContext(ctx, "tcp", own)
	if broken == nil {
		_ = call.Close()
	}
	cancel()
	if err := <-ended; err == nil {
		t.Fatal("the node has joined through nobody")
	}
	knownbug.Shows(t, "an emptied node takes no calls until a --join address answers", broken, "connection refused")
}
