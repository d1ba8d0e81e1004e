package main

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/coldstore"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

// shiftRecords gives each key of a stopped node's batch view the record of the next. Every checksum stays valid.
func shiftRecords(t *testing.T, n *devcluster.Node) {
	t.Helper()
	view, err := batch.Open(vfs.OS, filepath.Join(n.DataDir, "shards", "0", "views"), coldstore.NewCache(1<<20), event.Marker{})
	must.Succeed(t, err)
	var keys []event.Hash
	var records [][]byte
	version := view.Current()
	must.Succeed(t, version.Scan(func(key event.Hash, record []byte) error {
		keys, records = append(keys, key), append(records, slices.Clone(record))
		return nil
	}))
	w := view.NewWriter(func() {})
	for i, key := range keys {
		must.Succeed(t, w.Put(key, records[(i+1)%len(keys)], math.MaxInt64))
	}
	must.Succeed(t, w.Commit(version.Meta()))
	version.Release()
	must.Succeed(t, view.Close())
}

func TestADamagedBucketIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, RecomputeEvery: 200 * time.Millisecond})
	for amount := 1; amount <= 2; amount++ {
		body := fmt.Sprintf(`{"id": "%d", "type": "auth", "fields": {"card": "c%[1]d", "amount": %[1]d00}}`, amount)
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
	}
	expectOutput(t, c, "recompute", 0)
	damaged := c.Nodes[0]
	damaged.Stop()
	shiftRecords(t, damaged)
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
