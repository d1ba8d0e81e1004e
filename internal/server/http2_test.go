package server

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// openEntrance returns an entrance to a stand-in for a cluster, and a function that posts to it on one connection of HTTP/2.
func openEntrance(t *testing.T, memory int64, standIn *apitest.Cluster) (_ *entrance, post func(path, body string) (status int)) {
	e, listener := newEntrance(nil, nil, memory, "", slog.New(slog.DiscardHandler)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	e.fronts = must.Get(realhost.StartFronts())
	t.Cleanup(e.fronts.Close)
	e.openAccounts(func(string, host.Rounds) *client.Client { return standIn.Client() }, func() int { return 0 })
	e.open(listener, http.NewServeMux(), func() bool { return true }, nil)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn := must.Get(transport.NewClientConn(t.Context(), "http", listener.Addr().String()))
	t.Cleanup(func() {
		must.Succeed(t, conn.Close())
		e.drain(0, func() {})
		e.close()
	})
	return e, func(path, body string) int {
		response, err := conn.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost"+path, strings.NewReader(body))))
		if err != nil {
			t.Error(err)
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
}

func TestRequestsThatShareAConnectionWaitForMemoryAsIfEachHadItsOwn(t *testing.T) {
	t.Parallel()
	const memory, connections = 32 << 20, 256
	for _, batch := range []struct{ size, counts int }{{40_000, 1}, {100_000, 2}} {
		e, post := openEntrance(t, memory, new(apitest.Cluster))
		share, crowd, codes := e.buffers.For(anonymous), connections/batch.counts, make(chan int, connections)
		if code := post(eventsPath, anEvent); code != http.StatusOK { // the connection takes a place, which covers one request
			t.Fatal(code)
		}
		for range 4 {
			share.Take(memory / 4)
		}
		for range crowd + 1 {
			go func() { codes <- post(httpapi.BatchPath, `{"events": []}`+strings.Repeat(" ", batch.size)) }()
		}
		if code := <-codes; code != http.StatusServiceUnavailable {
			t.Fatalf("without memory, the first of %d batches to be answered got %d", crowd+1, code)
		}
		for range 4 {
			share.Return(memory / 4)
		}
		for range crowd {
			if code := <-codes; code != http.StatusOK {
				t.Fatalf("with memory again, a batch of %d bytes got %d", batch.size, code)
			}
		}
		devtest.Eventually(t, func() error {
			for places := range connections - 1 {
				if !e.port.places.byToken.For(anonymous).Take(1) {
					return fmt.Errorf("only %d places were given back", places)
				}
				defer e.port.places.byToken.For(anonymous).Return(1)
			}
			return nil
		})
	}
}

// Java 17's client fails any request past a connection's limit.
func TestAConnectionCarriesThousandsOfSmallRequestsAtOnceEvenWithoutMemory(t *testing.T) {
	t.Parallel()
	const memory, requests = 1 << 30, 3000
	started, codes := make(chan *coordinator.Call, requests), make(chan int, requests)
	e, post := openEntrance(t, memory, &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }})
	for range 4 {
		e.buffers.For(anonymous).Take(memory / 32)
	}
	go func() { (<-started).Done() }()
	post(eventsPath, anEvent) // after which the caller has the server's settings
	var calls []*coordinator.Call
	for range requests {
		go func() { codes <- post(eventsPath, anEvent) }()
		select {
		case call := <-started:
			calls = append(calls, call)
		case code := <-codes:
			t.Fatalf("beside %d others, a request got %d", len(calls), code)
		}
	}
	for _, call := range calls {
		call.Done()
		if code := <-codes; code != http.StatusOK {
			t.Fatal(code)
		}
	}
}
