package importer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/ops/history/transfer"
	"example.com/velocity/internal/testing/must"
)

func TestLaterRowsOfAPipeDoNotWaitForTheNoteOfAGap(t *testing.T) {
	t.Parallel()
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	p := &pipedImport{t: t, cluster: historytest.Start(t, "secret"), writer: writer, ended: make(chan error, 1)}
	var noting atomic.Bool
	o, controlReturns := optionsFor(t, p.cluster), make(chan struct{})
	o.Files = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if strings.HasPrefix(path, transfer.Prefix+"note") {
			noting.Store(true)
			<-controlReturns
		}
		return p.cluster.Client.Call(ctx, addr, method, path, body)
	}
	go func() {
		_, err := Run(t.Context(), o)
		p.ended <- err
	}()
	p.write(write{datedLine("expired", 80*24*time.Hour, `"card":"c"`), 0})
	p.await(noting.Load)
	p.write(write{line("a", `"card":"c"`), 1})
	close(controlReturns)
	must.Get(p.end())
	view := must.Get(p.cluster.Client.Cluster(t.Context(), current.ToRead))
	if view.Map.Features.History().Gaps(view.Clock.Millis(), false).Types["auth"] == 0 {
		t.Error("the expired row has left no gap")
	}
}
