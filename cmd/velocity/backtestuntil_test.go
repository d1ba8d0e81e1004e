package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestABacktestOfAnExportUntilSomeTimeGivesALateEventNoLowValue(t *testing.T) {
	t.Parallel()
	features := featureFile(t, "fields: {card: key}\nfeatures: [{name: auths, events: auth, by: card, window: 1d}]")
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: features})
	until, out := time.Now().Add(-time.Hour), filepath.Join(t.TempDir(), "out.jsonl")
	for i, at := range []time.Time{until.Add(-time.Minute), until.Add(time.Minute), until.Add(-time.Second)} {
		sendEvent(t, c, fmt.Sprint(i), "auth", at, `"card": "c"`)
		time.Sleep(2 * time.Millisecond) // so that no two arrive together
	}
	expectOutput(t, c, fmt.Sprintf("export events --arrived --until %d -o %s", until.UnixMilli(), out), 0)
	got := devtest.Run(t, "backtest", "--features", features, "-o", "-", out)
	if !strings.Contains(got.Stdout, `"auths":1}`) || !strings.Contains(got.Stdout, `"auths":null}`) || !strings.Contains(got.Stderr, "\n1 got no values") {
		t.Errorf("got %s%s", got.Stdout, got.Stderr)
	}
}
