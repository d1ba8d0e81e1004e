package growth

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// Each of these works out part of its result by itself, from definitions that its release may not know.
func TestAFinishedUpgradeRefusesEveryEarlierCommandThatLoadsOrReadsEvents(t *testing.T) {
	t.Parallel()
	c, rows := devtest.Start(t, devcluster.Options{Nodes: 1}), filepath.Join(t.TempDir(), "rows.jsonl")
	must.Succeed(t, os.WriteFile(rows, []byte(`{"id": "a", "type": "auth", "time": "2020-01-01T00:00:00Z", "fields": {"card": "c"}}`), 0o600))
	for _, release := range devtest.Releases[len(devtest.Releases)-2:] {
		for _, args := range [][]string{
			{"backup", "--follow", filepath.Join(t.TempDir(), "backup")},
			{"export", "events", "--wait=1s"},
			{"export", "events", "--arrived", "--wait=1s"},
			{"export", "buckets", "--wait=1s"},
			{"import", rows},
		} {
			output, err := exec.CommandContext(devtest.Context(t), release.Binary(t), reach(c, args...)...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "use the nodes' release") {
				t.Errorf("%v of %s ended with %v:\n%s", args, release.Name, err, output)
			}
		}
	}
}
