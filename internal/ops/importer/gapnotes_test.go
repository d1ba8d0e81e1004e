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

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestLaterRowsOfAPipeDoNotWaitForTheNoteOfAGap(t *testing.T) {
	t.Parallel()
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	p := &pipedImport{t: t, cluster: historytest.Start(t, "secret"), writer: writer, ended: make(chan error, 1)}
	var noting, collected atomic.Bool
	o, controlReturns := optionsFor(t, p.cluster), make(chan struct{})
	o.Files = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}
	o.Progress = func(Totals, float64) { collected.Store(true) }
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
	p.write(write{datedLine("expired", 80*24*time.Hour), 0})
	p.await(noting.Load)
	p.write(write{line("a", `"card":"c"`), 1})
	p.write(write{datedLine("expired later", 70*24*time.Hour) + line("b", `"card":"c"`), 1})
	p.await(collected.Load) // or else the batches behind it would pile up, and stop the pipe
	close(controlReturns)
	p.awaitGap(71 * 24 * time.Hour)
	must.Get(p.end())
}

// awaitGap waits until the cluster has a gap that ends after some age.
func (p *pipedImport) awaitGap(age time.Duration) {
	p.await(func() bool { return p.gaps().Types["auth"] > time.Now().Add(-age).UnixMilli() })
}

func (p *pipedImport) gaps() missing.Gaps {
	view := must.Get(p.cluster.Client.Cluster(p.t.Context(), current.ToRead))
	return view.Map.Features.Gaps(view.Clock.Millis(), false)
}

func TestAPipeDoesNotReopenAGapThatWasClosed(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	p := startPipe(t, Reading{})
	p.write(write{datedLine("expired", 80*day), 0})
	p.awaitGap(81 * day)
	p.cluster.EditMap(func(m *cluster.Map) {
		m.Features = must.Get(m.Features.Evolve(withLongWindow())).WithoutGaps(time.Now().UnixMilli())
		m.Features.Backfilling = false
		m.Features.Settled++
	})
	closed := p.gaps().Types["auth"]
	p.write(write{strings.Replace(datedLine("of another type", 200*day), `"auth"`, `"login"`, 1) + line("a", `"card":"c"`), 1})
	must.Get(p.end())
	if gaps := p.gaps().Types; gaps["auth"] != closed || gaps["login"] == 0 {
		t.Errorf("the gaps end at %v, but that of auth was closed at %d", gaps, closed)
	}
}
