package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

func TestABackupNeedsNoChangeOfTheMap(t *testing.T) {
	s := newSite(t)
	s.record(3, 0)
	var asked atomic.Bool
	o, client := s.options(s.Cluster), s.Client
	client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if slices.ContainsFunc(control.Kinds, func(k control.Kind) bool { return path == transfer.Prefix+k.Name }) {
			asked.Store(true)
			return nil, errors.New("the control shard has no majority")
		}
		return s.Client.Call(ctx, addr, method, path, body)
	}
	o.Cluster = transfer.NewSender(client, s.Map, s.Map.Fingerprint, time.Second)
	if report, err := must.Get(Open(t.Context(), o)).CatchUp(t.Context()); err != nil || report.Events != 3 || !asked.Load() {
		t.Errorf("got %+v, %v; a change was asked for: %v", report, err, asked.Load())
	}
}
