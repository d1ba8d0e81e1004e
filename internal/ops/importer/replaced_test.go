package importer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/needs"
)

func TestAnOpenPipeOutlastsAllItsFirstNodes(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for name, idle := range map[string]bool{"busy": false, "idle": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var replaced, askedSince atomic.Bool
			p := startPipe(t, Reading{}, func(o *Options) {
				call := o.Client.Call
				o.Patience = time.Minute
				o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
					if replaced.Load() {
						defer askedSince.Store(true)
					}
					return call(ctx, addr, method, path, body)
				}
			})
			p.write(write{line("a", `"card":"c"`), 1})
			p.cluster.EditMap(func(m *cluster.Map) {
				for i, former := range p.cluster.Servers {
					server := httptest.NewServer(former.Config.Handler)
					t.Cleanup(server.Close)
					m.Nodes[i].Addr = server.Listener.Addr().String()
				}
			})
			replaced.Store(true)
			if idle {
				p.await(askedSince.Load)
			} else {
				p.write(write{line("b", `"card":"c"`), 2})
			}
			for _, former := range p.cluster.Servers {
				former.Close()
			}
			want := len(p.cluster.Distinct()) + 1
			p.write(write{text: line("c", `"card":"c"`)})
			if _, err := p.end(); err != nil || len(p.cluster.Distinct()) != want {
				t.Errorf("%d of %d rows were stored: %v", len(p.cluster.Distinct()), want, err)
			}
		})
	}
}
