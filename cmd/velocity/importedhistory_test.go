package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// backtestAfterImport imports a card's "second" and "first" auths, sends a "live" one, and returns their counts in a backtest of the export.
func backtestAfterImport(t *testing.T, age time.Duration) map[string]int {
	t.Helper()
	features := featureFile(t, "fields: {card: key}\nfeatures: [{name: auths, events: auth, by: card, window: 30d}]")
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: features})
	in, out := filepath.Join(t.TempDir(), "in.csv"), filepath.Join(t.TempDir(), "out.jsonl")
	at := time.Now().Add(-age).UnixMilli()
	must.Succeed(t, os.WriteFile(in, fmt.Appendf(nil, "id,type,time,arrived,card\nsecond,auth,%d,%[1]d,c\nfirst,auth,%d,%[2]d,c\n", at, at-1000), 0o600))
	if result := devtest.Run(t, "import", "--addr", c.Nodes[0].Addr, in); result.Code != 1 || !strings.Contains(result.Stderr, "--ignore arrived") {
		t.Errorf("the import exited with %d: %s", result.Code, result.Stderr)
	}
	for i, id := range []string{"second", "first"} {
		must.Succeed(t, os.WriteFile(in, fmt.Appendf(nil, "id,type,time,arrived,card\n%s,auth,%d,%[2]d,c\n", id, at-int64(i)*1000), 0o600))
		expectOutput(t, c, "import --ignore arrived "+in, 0)
	}
	sendEvent(t, c, "live", "auth", time.Now(), `"card": "c"`)
	expectOutput(t, c, "export events --arrived -o "+out, 0)
	counts := map[string]int{}
	for line := range strings.Lines(devtest.Run(t, "backtest", "--features", features, "-o", "-", out).Stdout) {
		var row struct {
			ID    string
			Auths *int
		}
		if must.Succeed(t, json.Unmarshal([]byte(line), &row)); row.Auths != nil {
			counts[row.ID] = *row.Auths
		}
	}
	return counts
}

func TestImportedHistoryCountsInABacktestButGetsNoValues(t *testing.T) {
	t.Parallel()
	if counts := backtestAfterImport(t, 48*time.Hour); len(counts) != 1 || counts["live"] != 3 {
		t.Errorf("got %v", counts)
	}
}

func TestABacktestTellsLateEventsByTheIDMemoryOfTheirSource(t *testing.T) {
	t.Parallel()
	const features = "fields: {card: key}\nfeatures: [{name: auths, events: auth, by: card, window: 30d}]"
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile(t, "id_memory: 5d\n"+features)})
	in, out := filepath.Join(t.TempDir(), "in.csv"), filepath.Join(t.TempDir(), "out.jsonl")
	must.Succeed(t, os.WriteFile(in, fmt.Appendf(nil, "id,type,time,card\nold,auth,%d,c\n", time.Now().AddDate(0, 0, -9).UnixMilli()), 0o600))
	expectOutput(t, c, "import "+in, 0)
	for _, id := range []string{"a", "b"} {
		sendEvent(t, c, id, "auth", time.Now().AddDate(0, 0, -3), `"card": "c"`)
	}
	expectOutput(t, c, "export events --arrived -o "+out, 0)
	var parts []string // each is a batch
	for line := range strings.Lines(string(must.Get(os.ReadFile(out)))) {
		parts = append(parts, fmt.Sprint(out, len(parts)))
		must.Succeed(t, os.WriteFile(parts[len(parts)-1], []byte(line), 0o600))
	}
	for _, memory := range []string{"", "id_memory: 30d\n"} {
		got := devtest.Run(t, append([]string{"backtest", "--features", featureFile(t, memory+features), "-o", "-"}, parts...)...)
		if strings.Count(got.Stdout, "null") != 1 || !strings.Contains(got.Stderr, "\n1 got no values") {
			t.Errorf("with %q: got %s%s", memory, got.Stdout, got.Stderr)
		}
	}
}

func TestARecentImportedRowGetsNoValuesInABacktest(t *testing.T) {
	t.Parallel()
	if counts := backtestAfterImport(t, time.Hour); len(counts) != 1 || counts["live"] != 3 {
		t.Errorf("got %v", counts)
	}
}

// A field of that name must not be taken for the mark, nor the mark for the field.
func TestARowStaysImportedThroughAMoveARepairABackupAndAnExport(t *testing.T) {
	t.Parallel()
	const rows = 20
	features := featureFile(t, "fields: {card: key, imported: label}\nfeatures: [{name: auths, events: auth, by: card, window: 30d}]")
	c, dir := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: features}), t.TempDir()
	history := "id,type,time,card,imported\n"
	for i := range rows {
		history += fmt.Sprintf("old-%d,auth,%d,c%[1]d,no\n", i, time.Now().Add(-time.Hour).UnixMilli())
		sendEvent(t, c, fmt.Sprint("live-", i), "auth", time.Now().Add(-time.Hour), fmt.Sprintf(`"card": "c%d", "imported": "true"`, i))
	}
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "in.csv"), []byte(history), 0o600))
	expectOutput(t, c, "import "+filepath.Join(dir, "in.csv"), 0)

	check := func(c *devcluster.Cluster, name string) (export string) {
		t.Helper()
		export = filepath.Join(dir, name)
		expectOutput(t, c, "export events --arrived -o "+export, 0)
		replies := devtest.Run(t, "backtest", "--features", features, "-o", "-", export)
		for line := range strings.Lines(replies.Stdout) {
			if strings.Contains(line, `"old-`) != strings.Contains(line, "null") {
				t.Errorf("%s has the reply %s", name, line)
			}
		}
		if strings.Count(replies.Stdout, "\n") != 2*rows {
			t.Errorf("%s gives %+v", name, replies)
		}
		return export
	}
	newCluster := func() *devcluster.Cluster {
		other, secret := t.TempDir(), must.Get(os.ReadFile(c.CredentialsFile(security.SecretFile)))
		must.Succeed(t, os.Mkdir(filepath.Join(other, "credentials"), 0o700))
		must.Succeed(t, os.WriteFile(filepath.Join(other, "credentials", security.SecretFile), secret, 0o600))
		return devtest.Start(t, devcluster.Options{Nodes: 1, Dir: other, Features: features})
	}
	check(c, "first.jsonl")

	expectOutput(t, c, "shards 1", 0)
	for _, n := range c.Nodes {
		n.Kill()
		must.Succeed(t, os.RemoveAll(n.DataDir))
		devtest.Restart(t, n)
	}
	for _, name := range []string{"moved.jsonl", "moved.parquet"} {
		loaded := newCluster()
		expectOutput(t, loaded, "import "+check(c, name), 0)
		check(loaded, "again-"+name)
	}

	restored := newCluster()
	expectOutput(t, c, "backup "+filepath.Join(dir, "backup"), 0)
	expectOutput(t, restored, "restore "+filepath.Join(dir, "backup"), 0, repeatLaterErasures)
	check(restored, "restored.jsonl")
}
