package apitest

import (
	"context"
	"net"
	"sync"
	"testing"

	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/transport/stream"
)

// ServeHTTP2 serves on front threads until the test ends, and returns the address.
func ServeHTTP2(stopping context.Context, t testing.TB, open func(*h2.Conn, *h2.Head)) string {
	fronts, err := realhost.StartFronts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(fronts.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	test := t.Context()
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	context.AfterFunc(test, func() { _ = listener.Close() })
	serving.Go(func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			socket, thread := stream.NewSocket(tcp), fronts.Next()
			serving.Add(1)
			err := socket.Serve(thread, socket, nil, func(wire *stream.Stream) stream.Handler {
				context.AfterFunc(test, func() { _ = socket.Close() })
				return h2.NewConn(thread, wire, h2.Options{Open: open, Stopping: stopping, Ended: serving.Done})
			})
			if err != nil {
				t.Error(err)
				serving.Done()
			}
		}
	})
	return listener.Addr().String()
}
