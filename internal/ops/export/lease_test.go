package export

import (
	"io"
	"testing"
	"time"

	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestAnExportIsPartialOnceTheLeaseHasEnded(t *testing.T) {
	t.Parallel()
	for left, partial := range map[time.Duration]bool{time.Hour: false, -time.Hour: true} {
		c := historytest.Start(t, "secret")
		c.Map.Coverage.Lease = region.Lease{URL: "file:///lease", Since: c.Now() + left.Milliseconds()}
		if summary := must.Get(Events(t.Context(), io.Discard, Options{Client: c.Client})); len(summary.Partial) > 0 != partial {
			t.Errorf("with %v left of the lease, these features are partial: %v", left, summary.Partial)
		}
	}
}
