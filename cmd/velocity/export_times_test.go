package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

type exportedRow struct {
	ID     string
	Fields map[string]any
}

func exportedRows(t *testing.T, c *devcluster.Cluster, options string) map[string]exportedRow {
	t.Helper()
	rows := map[string]exportedRow{}
	for line := range strings.Lines(expectOutput(t, c, "export events "+options, 0)) {
		var row exportedRow
		must.Succeed(t, json.Unmarshal([]byte(line), &row))
		rows[row.ID] = row
	}
	return rows
}

func TestAnExportOfSomeTimesIsNoBackup(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	first := time.Now().Add(-time.Hour).UnixMilli()
	for i := range int64(6) {
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", fmt.Sprintf(`{"id":"e%d","type":"auth","time":%d,"fields":{"card":"c%[1]d"}}`, i, first+i))
	}
	since, until := fmt.Sprint("--since ", first+2), "--until "+time.UnixMilli(first+4).UTC().Format(time.RFC3339Nano)
	for options, want := range map[string]string{since: "e2 e3 e4 e5", until: "e0 e1 e2 e3", since + " " + until: "e2 e3"} {
		if got := strings.Join(slices.Sorted(maps.Keys(exportedRows(t, c, options))), " "); got != want {
			t.Errorf("%s gave %s, want %s", options, got, want)
		}
	}
	for _, name := range []string{"part.jsonl", "part.parquet"} {
		path := filepath.Join(t.TempDir(), name)
		expectOutput(t, c, "export events -o "+path+" "+since, 0, "Exported 4 events")
		expectOutput(t, c, "import --complete "+path, exitFailed, "it is a selection")
	}
	expectOutput(t, c, "export events --since yesterday", exitUsage, "RFC 3339")
	expectOutput(t, c, fmt.Sprint("export events --until ", first, " ", since), exitFailed, "must be before")
	expectOutput(t, c, "export buckets "+since, exitFailed, "only for events")
}
