package importer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

func TestAnImportGoesOnIfAShardRetiresAsItStarts(t *testing.T) {
	t.Parallel()
	c := startWith(t, "fields: {card: key, amount: integer}\nfeatures: [{name: spent, events: auth, by: card, window: 30d, sum: amount}]")
	rows := "id,type,time,card,amount\n"
	for i := range 20 {
		rows += fmt.Sprintf("e%d,auth,%d,c%[1]d,5\n", i, daysAgo(1))
	}
	o := optionsFor(t, c, rows)
	var retire sync.Once
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if strings.Contains(path, "shard=") {
			retire.Do(func() {
				c.EditMap(func(m *cluster.Map) { m.Shards, m.FirstShards, m.LastShard = m.Shards[:1], 1, 1 })
			})
		}
		return c.Client.Call(ctx, addr, method, path, body)
	}
	if report := must.Get(Run(t.Context(), o)); report.Loaded != 20 || len(c.Map.Shards) != 1 {
		t.Errorf("it loaded %d rows into %d shards", report.Loaded, len(c.Map.Shards))
	}
}
