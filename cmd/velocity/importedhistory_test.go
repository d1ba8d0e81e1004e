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
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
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

func TestKnownBugARecentImportedRowSeesTheFutureInABacktest(t *testing.T) {
	t.Parallel()
	var broken error
	if count := backtestAfterImport(t, time.Hour)["first"]; count > 1 {
		broken = fmt.Errorf("a card's first auth has a count of %d", count)
	}
	knownbug.Shows(t, "a recent imported row is answered as of its import", broken)
}
