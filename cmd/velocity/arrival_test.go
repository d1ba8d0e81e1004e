package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestALiveEventArrivesWithItsCall(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	sent, served := map[string]int64{}, map[string]int64{}
	ages := []time.Duration{2 * time.Second, 300 * time.Millisecond, -200 * time.Millisecond}
	for _, age := range ages {
		sent[age.String()] = time.Now().UnixMilli()
		body := fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{"card":%[1]q,"device":"d"}}`, age, time.Now().Add(-age).UnixMilli())
		var reply struct {
			AsOf time.Time `json:"as_of"`
		}
		must.Succeed(t, json.Unmarshal([]byte(call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)), &reply))
		served[age.String()] = reply.AsOf.UnixMilli()
		time.Sleep(2 * time.Millisecond) // so that no two share an as_of
	}
	expectOutput(t, c, "recompute", 0) // so they are logged

	for i, age := range ages {
		if r := explanation(t, c, fmt.Sprint("device_events_24h device=d --at ", served[age.String()])); *r.Value != int64(i+1) {
			t.Errorf("reply %d is explained with %d events", i+1, *r.Value)
		}
	}

	file, exported := filepath.Join(t.TempDir(), "events.jsonl"), map[string]int64{}
	expectOutput(t, c, "export events --arrived -o "+file, 0)
	for line := range strings.Lines(string(must.Get(os.ReadFile(file)))) {
		var row struct {
			ID      string
			Arrived time.Time
		}
		must.Succeed(t, json.Unmarshal([]byte(line), &row))
		if row.ID != "" {
			exported[row.ID] = row.Arrived.UnixMilli()
		}
	}
	for id, asOf := range served { // a slow call renews its as_of
		if arrived := exported[id]; arrived < sent[id] || arrived > asOf {
			t.Errorf("%s was sent at %d and answered as of %d, and arrived at %d", id, sent[id], asOf, arrived)
		}
	}
}
