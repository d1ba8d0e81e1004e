package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnExportsArrivalsAreNotTakenForAFieldOfThatName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	features := filepath.Join(dir, "features.yaml")
	must.Succeed(t, os.WriteFile(features, []byte("fields: {card: key, arrived: label}\nfeatures: [{name: n, events: auth, by: card, window: 1h}]"), 0o600))
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: features})
	sendEvent(t, c, "with", "auth", time.Now(), `"card": "c", "arrived": "yes"`)
	sendEvent(t, c, "without", "auth", time.Now(), `"card": "c"`)
	for _, name := range []string{"events.jsonl", "events.parquet"} {
		expectOutput(t, c, "export events --arrived -o "+filepath.Join(dir, name), 0)
		expectOutput(t, c, "import --complete --rejects "+filepath.Join(dir, "rejected.csv")+" "+filepath.Join(dir, name), 0)
	}
}
