package transfer_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A trickle gives a byte at a time until its end.
type trickle struct {
	io.Reader
	end time.Time
}

func (r trickle) Read(p []byte) (int, error) {
	if time.Now().Before(r.end) {
		time.Sleep(100 * time.Millisecond)
		p = p[:1]
	}
	return r.Reader.Read(p)
}

func TestAnUploadMayTakeLongerThanANodeMayBeSilent(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	c, chunk := historytest.Start(t, "secret"), transfer.NewChunk(100)
	for i := range 100 {
		chunk.Add(new(event.Builder).Append(nil, c.Hasher, event.Head{ID: fmt.Sprint(i), Time: time.Now().UnixMilli(), Version: 1}))
	}
	slow := c.Client
	slow.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		return c.Client.Call(ctx, addr, method, path, trickle{body, time.Now().Add(9 * time.Second)})
	}
	must.Succeed(t, slow.Import(t.Context(), c.Map.Fingerprint, chunk))
}
