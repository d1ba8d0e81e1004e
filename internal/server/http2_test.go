package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/velocity/internal/server/httpapi"
)

func TestRequestsThatShareAConnectionWaitForMemoryAsIfEachHadItsOwn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memory, connections = 32 << 20, 256
		s := &server{quiet: &quietLog{log: slog.New(slog.DiscardHandler)}, buffers: newBuffers(memory, false), accounts: new(accounts)}
		share := s.buffers.For(anonymous)
		s.accounts.byName.Store(&map[string]*httpapi.Account{anonymous: {Memory: &share, EventBytes: func() int64 { return 2 << 10 }}})
		c := &connection{port: &port{places: newPlaces(1<<20, memory, false)}}
		handler := s.multiplexed(nil, s.buffered(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
		codes := make(chan int, connections+2)
		post := func(size int) {
			r := httptest.NewRequestWithContext(withConnection(t.Context(), c), http.MethodPost, httpapi.BatchPath, strings.NewReader(strings.Repeat(" ", size)))
			r.ProtoMajor = 2
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, r)
			codes <- w.Code
		}
		expect := func(what string, count, code int) {
			t.Helper()
			if synctest.Wait(); len(codes) != count {
				t.Fatalf("%s: %d requests were answered, want %d", what, len(codes), count)
			}
			for range count {
				if got := <-codes; got != code {
					t.Fatalf("%s: got %d, want %d", what, got, code)
				}
			}
		}
		for _, batch := range []struct{ size, counts int }{{40_000, 1}, {100_000, 2}, {40_000, 1}} {
			crowd := connections / batch.counts
			for range 4 {
				share.Take(memory / 4)
			}
			for range crowd {
				go post(batch.size)
			}
			expect("batches without memory", 0, 0)
			post(100)
			expect("a small request beside them", 1, http.StatusOK)
			go post(batch.size)
			go post(batch.size)
			expect("past the limit on connections", 1, http.StatusServiceUnavailable)
			for range 4 {
				share.Return(memory / 4)
			}
			expect("with memory again", crowd+1, http.StatusOK)
		}
	})
}

func TestARefusalLeavesASharedConnectionOpenAndSpeaksItsCallersProtocol(t *testing.T) {
	t.Parallel()
	s := &server{quiet: &quietLog{log: slog.New(slog.DiscardHandler)}}
	type answer struct {
		status                 int
		connection, grpcStatus string
		hasBody                bool
	}
	for _, request := range []struct {
		version     int
		contentType string
		want        answer
	}{
		{1, "application/json", answer{http.StatusServiceUnavailable, "close", "", true}},
		{2, "application/json", answer{http.StatusServiceUnavailable, "", "", true}},
		{2, "application/grpc", answer{http.StatusOK, "", "14", false}},
	} {
		r, w := httptest.NewRequestWithContext(withConnection(t.Context(), new(connection)), http.MethodPost, "/", nil), httptest.NewRecorder()
		r.ProtoMajor = request.version
		r.Header.Set("Content-Type", request.contentType)
		s.refuseAsBusy(w, r, "no room")
		if got := (answer{w.Code, w.Header().Get("Connection"), w.Header().Get("Grpc-Status"), w.Body.Len() > 0}); got != request.want {
			t.Errorf("%s over HTTP/%d: got %+v, want %+v", request.contentType, request.version, got, request.want)
		}
	}
}
