package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/testing/needs"
)

func TestAnActionGivesUpANodeThatIsAliveButWhoseLoopIsHeldUp(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	frozen := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer frozen.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 6*silenceLimit)
	defer cancel()
	f := (&handler{Config: Config{Others: NewClient("", nil, "")}}).newFanout(nil)
	if err := f.post(ctx, &cluster.Node{Addr: frozen.Listener.Addr().String()}, localAuditPath, &done{}); !errors.Is(err, rpc.ErrSilent) {
		t.Errorf("got %v", err)
	}
}
