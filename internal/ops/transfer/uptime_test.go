package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/testing/must"
)

func TestTheUptimeComesBeforeASilentNodeIsGivenUp(t *testing.T) {
	t.Parallel()
	m := must.Get(cluster.NewMap("test", "", []cluster.Node{{ID: 1, Addr: "up"}}, 1, 1, featurefile.Reference()))
	ended := make(chan error, 100)
	call := func(ctx context.Context, addr, _, _ string, _ io.Reader) (*http.Response, error) {
		if addr == "silent" {
			<-ctx.Done()
			ended <- context.Cause(ctx)
			return nil, ctx.Err()
		}
		reply := httptest.NewRecorder()
		err := json.NewEncoder(reply).Encode(Uptime{region.Uptime{From: 1, Until: 1}, m})
		return reply.Result(), err
	}
	must.Get(NewSender(Client{Addr: "silent", Call: call}, m, "", time.Minute).Uptime(t.Context()))
	if errors.Is(<-ended, rpc.ErrSilent) {
		t.Error("the other node was asked only then")
	}
}
