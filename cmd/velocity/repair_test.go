package main

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// doubleRecords adds each record of a stopped node's exact runs to itself. Every checksum stays valid.
func doubleRecords(t *testing.T, n *devcluster.Node) {
	t.Helper()
	loop := must.Get(realhost.NewLoop())
	defer loop.Close()
	folder := &runs.Folder{
		FS: vfs.OS, Paced: func(host.Priority) vfs.FS { return vfs.OS }, Host: loop,
		Dir: filepath.Join(n.DataDir, "shards", "0", "views", "runs"),
	}
	sound := must.Get(folder.Open())
	scan := runs.Scan{Rules: record.NewRules(featurefile.Reference(), nil, event.Marker{}), Pace: func() error { return nil }}
	w := folder.NewWriter(host.Batch, runs.Info{Through: sound.Exact().Through(), Exact: true}, 0)
	for _, table := range []runs.Table{runs.Members, runs.Keys} {
		w.Begin(table, sound.Sizes().Records)
		must.Succeed(t, sound.Exact().EachRecord(&scan, table, func(key event.Hash, shape *record.Shape, sum []byte) error {
			return w.AddRecord(key, shape, new(record.Editor).Merge(nil, sum, sum, shape, 0))
		}))
	}
	doubled := runs.Set{must.Get(w.Finish(nil))}
	if doubled.Sizes().Records == 0 {
		t.Fatal("there was nothing to damage")
	}
	must.Succeed(t, folder.Publish(sound, sound.With(doubled), folder.Amended, folder.IDs))
}

func TestADamagedBucketIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, RecomputeEvery: 200 * time.Millisecond})
	for amount := 1; amount <= 2; amount++ {
		body := fmt.Sprintf(`{"id": "%d", "type": "auth", "fields": {"card": "c%[1]d", "amount": %[1]d00}}`, amount)
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
	}
	expectOutput(t, c, "recompute", 0)
	damaged := c.Nodes[0]
	damaged.Stop()
	doubleRecords(t, damaged)
	devtest.Restart(t, damaged)

	devtest.Eventually(t, func() error {
		metrics := call(t, c, damaged, http.MethodGet, "/metrics", "")
		if !strings.Contains(metrics, "velocity_digest_repairs_total 1") {
			return errors.New("the replica was never repaired")
		} else if strings.Contains(metrics, "velocity_digest_differences_total 0") {
			t.Error("the difference raised no metric")
		}
		return nil
	})
	if report := explanation(t, c, "card_spend_24h card=c1"); report.Node != damaged.Name || *report.Value != 100 {
		t.Errorf("got %+v, want 100 from the repaired node", report)
	}
	for _, n := range c.Nodes[1:] {
		if !strings.Contains(call(t, c, n, http.MethodGet, "/metrics", ""), "velocity_digest_repairs_total 0") {
			t.Errorf("%s was sound, but repaired itself", n.Name)
		}
	}
}
