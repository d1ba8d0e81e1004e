package growth

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

// A backup that follows would otherwise stall at the first imported row, and say only that it is malformed.
func TestAFinishedUpgradeRefusesTheLastReleasesCommandsThatReadStamps(t *testing.T) {
	t.Parallel()
	last, c := devtest.LastRelease.Binary(t), devtest.Start(t, devcluster.Options{Nodes: 1})
	for _, args := range [][]string{
		{"backup", "--follow", filepath.Join(t.TempDir(), "backup")},
		{"export", "events", "--arrived", "--wait=1s"},
	} {
		output, err := exec.CommandContext(devtest.Context(t), last, reach(c, args...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "use the nodes' release") {
			t.Errorf("%v ended with %v:\n%s", args, err, output)
		}
	}
}
