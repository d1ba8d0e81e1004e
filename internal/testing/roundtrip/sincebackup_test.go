package roundtrip

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

const lostFeatures = `
fields: {card: key}
features:
  - {name: hour, events: [auth], by: [card], window: 1h}
  - {name: second, events: [auth], by: [card], window: 1s}
`

// A lostCluster had one event when it was backed up, and then 49 more.
type lostCluster struct {
	*devcluster.Cluster
	features       string
	empty          string // a backup from before the first event
	parquet, lines string // the backup in both formats
	selection      string
	since          string // the caller's own record of the 49
}

func startLostCluster(t *testing.T) *lostCluster {
	t.Helper()
	dir := t.TempDir()
	c := &lostCluster{features: writeFile(t, filepath.Join(dir, "features.yaml"), []byte(lostFeatures))}
	c.Cluster = devtest.Start(t, devcluster.Options{Nodes: 1, Features: c.features})
	export := func(name string, args ...string) string {
		path := filepath.Join(dir, name)
		velocity(t, c.Nodes[0], append([]string{"export", "events", "-o", path}, args...)...)
		return path
	}
	send := func(prefix string, events int) (bodies []body) {
		for i := range events {
			bodies = append(bodies, body{fmt.Sprint(prefix, i), "auth", time.Now().UnixMilli(), map[string]any{"card": "c"}})
		}
		record(t, c.Nodes[0], bodies)
		return bodies
	}
	c.empty = export("empty.parquet")
	send("before", 1)
	c.parquet, c.lines = export("backup.parquet"), export("backup.jsonl")
	c.since = writeLines(t, send("since", 49))
	c.selection = export("selection.jsonl", "--id-prefix", "before")
	return c
}

// restore imports into a new cluster with the same secret and features.
func (c *lostCluster) restore(t *testing.T, args ...string) *devcluster.Node {
	t.Helper()
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "credentials", security.SecretFile), readFile(t, c.CredentialsFile(security.SecretFile)))
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Features: c.features, Dir: dir}).Nodes[0]
	velocity(t, node, append([]string{"import"}, args...)...)
	return node
}

// edited writes a copy of the backup without what a pattern matches.
func (c *lostCluster) edited(t *testing.T, pattern string) string {
	t.Helper()
	return writeFile(t, filepath.Join(t.TempDir(), "edited.jsonl"), regexp.MustCompile(pattern).ReplaceAll(readFile(t, c.lines), nil))
}

func expectHour(t *testing.T, when string, node *devcluster.Node, want string) {
	t.Helper()
	if got := read(t, node, "hour", "card", "c"); got != want {
		t.Errorf("%s, the hour reads %s, not %s", when, got, want)
	}
}

func TestTheTimeSinceABackupIsAGap(t *testing.T) {
	t.Parallel()
	c := startLostCluster(t)
	for name, files := range map[string][]string{
		"Parquet":                        {c.parquet},
		"JSON Lines":                     {c.lines},
		"a note that names no cluster":   {c.edited(t, `\\"cluster_id\\":\\"\w+\\",`)},
		"rows that have lost their note": {c.edited(t, `,"export_note":".*"`)},
		"a selection":                    {c.selection},
		"a backup without events":        {c.empty},
		"several files":                  {c.since, c.lines, c.parquet},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectHour(t, "after the restore", c.restore(t, files...), "backfilling")
		})
	}
}

func TestTheGapSinceABackupEnds(t *testing.T) {
	t.Parallel()
	c := startLostCluster(t)
	t.Run("once a window has passed it", func(t *testing.T) {
		// The gap ends a minute after a restore, so this cluster is given its own export, which says that it lacks the last moments.
		lacks := fmt.Sprintf(`\"auth\":%d`, time.Now().UnixMilli())
		node, backup := c.Nodes[0], strings.ReplaceAll(string(readFile(t, c.lines)), `\"auth\":0`, lacks)
		velocity(t, node, "import", writeFile(t, filepath.Join(t.TempDir(), "lacking.jsonl"), []byte(backup)))
		devtest.Eventually(t, func() error {
			if got := read(t, node, "second", "card", "c"); got != "0" {
				return fmt.Errorf("the second reads %s", got)
			}
			return nil
		})
		expectHour(t, "meanwhile", node, "backfilling")
	})
	t.Run("with the missing events", func(t *testing.T) {
		t.Parallel()
		expectHour(t, "after one import", c.restore(t, "--complete", c.parquet, c.since), "50")
		node := c.restore(t, c.parquet)
		velocity(t, node, "import", "--complete", c.since)
		expectHour(t, "after two imports", node, "50")
	})
	t.Run("when the loss is accepted", func(t *testing.T) {
		t.Parallel()
		node := c.restore(t, c.parquet)
		result := devtest.Run(t, "accept-loss", "--addr", node.Addr)
		if result.Code != 1 || !strings.Contains(result.Stdout, "hour is unavailable") || !strings.Contains(result.Stderr, "--yes") {
			t.Errorf("without --yes, got %+v", result)
		}
		expectHour(t, "without --yes", node, "backfilling")
		velocity(t, node, "accept-loss", "--yes")
		expectHour(t, "with --yes", node, "1")

		velocity(t, node, "features", "apply", writeFile(t, filepath.Join(t.TempDir(), "more.yaml"), []byte(lostFeatures+
			"  - {name: alike, events: [auth], by: [card], window: 1h}\n  - {name: week, events: [auth], by: [card], window: 7d}\n")))
		if alike, week := read(t, node, "alike", "card", "c"), read(t, node, "week", "card", "c"); alike != "backfilling" || week != "backfilling" {
			t.Errorf("a new feature reads %s, and one that reaches further back than was accepted %s", alike, week)
		}
		expectHour(t, "beside new features", node, "1")
		velocity(t, node, "accept-loss", "--yes")
		if alike := read(t, node, "alike", "card", "c"); alike != "1" {
			t.Errorf("once its own loss is accepted, a new feature reads %s", alike)
		}
	})
}

func TestABackupOfARestoredClusterKeepsItsGap(t *testing.T) {
	t.Parallel()
	c := startLostCluster(t)
	second := filepath.Join(t.TempDir(), "second.parquet")
	velocity(t, c.restore(t, c.parquet), "export", "events", "-o", second)
	expectHour(t, "though nothing came after the second backup", c.restore(t, "--complete", second), "backfilling")
}

func TestAClustersOwnBackupLeavesItNoGap(t *testing.T) {
	t.Parallel()
	c := startLostCluster(t)
	velocity(t, c.Nodes[0], "import", c.lines, c.empty, c.parquet, c.selection)
	expectHour(t, "after the import", c.Nodes[0], "50")
	velocity(t, c.Nodes[0], "import", c.edited(t, `,"export_note":".*"`), c.empty, c.parquet, c.selection)
	expectHour(t, "with rows that no note counts, and so may be another's", c.Nodes[0], "backfilling")
}
