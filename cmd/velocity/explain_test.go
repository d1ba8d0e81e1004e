package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnEarlierValueIsExplainedFromWhatHadArrivedByThen(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	pay := func(id string, age time.Duration) {
		body := fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{"card":%[1]q,"device":"d"}}`, id, time.Now().Add(-age).UnixMilli())
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
		expectOutput(t, c, "recompute", 0) // so it is logged
	}
	expect := func(at string, want int64) {
		t.Helper()
		r := explanation(t, c, "device_events_24h device=d --at "+at)
		if *r.Value != want || !r.Matches || r.TotalEvents != int(want) || want > 0 && r.Events[0].ID == nil {
			t.Errorf("at %s it is %d, want %d: %+v", at, *r.Value, want, r)
		}
	}
	pay("first", 0)
	pay("first", 0)
	pay("second", 0)
	then := time.Now().Format(time.RFC3339Nano)
	time.Sleep(100 * time.Millisecond)
	pay("late", time.Hour)
	pay("last", 0)
	expect(then, 2)
	expect(fmt.Sprint(time.Now().UnixMilli()), 4)
	expectOutput(t, c, "explain device_events_24h device=d --at "+time.Now().Add(-time.Hour/2).Format(time.RFC3339), 0, "is 0 as of", "1 event logged later")
	expectOutput(t, c, "erase device=d --yes", 0)
	expect(then, 0)
	for _, at := range []string{"yesterday", "1799158599", "2999-01-01T00:00:00Z"} {
		expectOutput(t, c, "explain device_events_24h device=d --at "+at, 1, "at ")
	}
}

func TestAnAuditOfASampleComparesTheValuesOfSoManyKeys(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	expectOutput(t, c, "audit --sample 3", 0, "0 values compared")
	for n := range 40 {
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", fmt.Sprintf(`{"id":"%d","type":"auth","fields":{"card":"%[1]d"}}`, n))
	}
	var report admin.Audit
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, "audit --sample 3 --json", 0)), &report))
	if got := report.Compared["card_auths_30d"]; got != 3*3 || !report.OK {
		t.Errorf("%+v", report)
	}
	expectOutput(t, c, "audit --sample 0", 1, "from 1 to")

	expectOutput(t, c, "recompute", 0)
	odd := c.Nodes[2]
	for changed := false; !changed; {
		odd.Kill()
		changed = turnAuthsIntoLogins(t, c, odd)
		must.Succeed(t, odd.Start())
		devtest.Eventually(t, func() error { return c.Admin.Ready(devtest.Context(t), odd.Addr) })
	}
	expectOutput(t, c, "audit --sample 3", 1, "Shard 0 on n3: ", "found differences")
}

func TestAnAuditOfASampleFindsTheOneKeyOfAQuietShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", `{"id":"1","type":"auth","fields":{"card":"1"}}`)
	for range 6 { // each adds entries without rows
		if report := must.Get(c.Admin.AuditSample(devtest.Context(t), 3)); report.Compared["card_auths_30d"] != 3 {
			t.Fatalf("%+v", report)
		}
	}
}

// turnAuthsIntoLogins changes a stopped node's log, and not its views. It can't if the last entry isn't known to be committed.
func turnAuthsIntoLogins(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) (changed bool) {
	t.Helper()
	log := must.Get(shardlog.Open(vfs.OS, filepath.Join(n.DataDir, "shards", "0", "log"), shardlog.Options{Codec: columns.New(hasherOf(c))}))
	defer log.Close()
	if log.State().Commit < log.Last() {
		return false
	}
	rewriting := &shardlog.Rewriting{Before: must.Get(log.Roll()), Edit: func(e shardlog.Entry) []byte {
		data := bytes.Clone(e.Data)
		_, _ = entry.EachFrame(data, func(f *entry.Frame) error { // an entry without rows stays as it is
			return event.EachRow(f.Rows, func(row *event.Row) error {
				row.Event.Content()[8]++ // the type follows the time
				return nil
			})
		})
		return data
	}}
	for done := false; !done; {
		done = must.Get(log.Archive.Rewrite(rewriting, func() {}))
	}
	return true
}
