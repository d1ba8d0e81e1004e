package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/server/statuspage"
	"example.com/velocity/internal/testing/devtest"
)

func TestANodeWhoseLoopIsHeldUpDeclinesOperatorsCalls(t *testing.T) {
	t.Parallel()
	n, thaw := startLoneNode(t), make(chan struct{})
	defer close(thaw)
	n.id, n.Log = 1, slog.New(slog.DiscardHandler)
	n.entrance = newEntrance(nil, nil, 1<<30, "test", n.Log)
	n.view.Store(&view{Map: n.operator.Map()})
	routes := n.routes(admin.NewClient("", nil, ""))
	n.loop.After(0, func() { thaw <- struct{}{}; <-thaw })
	<-thaw
	paths := []string{admin.Prefix + "status", admin.TopPath, statuspage.OverviewPath}
	replies := make(chan int, len(paths))
	for _, path := range paths {
		go func() {
			reply := httptest.NewRecorder()
			ctx := withConnection(t.Context(), &connection{port: &port{places: newPlaces(100, 1<<30, false)}})
			routes.ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil))
			replies <- reply.Code
		}()
	}
	for range paths {
		select {
		case status := <-replies:
			if status != http.StatusServiceUnavailable {
				t.Errorf("got %d", status)
			}
		case <-devtest.Context(t).Done():
			t.Fatal("a call got no answer")
		}
	}
}
