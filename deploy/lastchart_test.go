//go:build helm

package deploy

import (
	"errors"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// A rollback runs only the hooks that were stored with its target.
func TestKnownBugARollbackToTheLastReleasesChartMovesNoKeys(t *testing.T) {
	t.Parallel()
	chart := filepath.Join(t.TempDir(), "velocity.tgz")
	archive := exec.Command("git", "-C", "..", "archive", "--prefix=velocity/", "-o", chart, "edd8ea7c:deploy/helm/velocity")
	if output, err := archive.CombinedOutput(); err != nil {
		t.Skipf("this test needs a checkout whose history has release 0.4: %v\n%s", err, output)
	}
	must.Get(renderChart(t, ownChart, "pre-rollback", nil, "adminTokenSecret=admin"))
	_, missing := renderChart(t, chart, "pre-rollback", nil, "adminTokenSecret=admin")
	if !errors.Is(missing, io.EOF) {
		must.Succeed(t, missing)
	}
	knownbug.Shows(t, "a revision of that chart has no hook to remove nodes before a rollback deletes their pods", missing)
}
