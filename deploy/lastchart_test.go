//go:build helm

package deploy

import (
	"errors"
	"io"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// A rollback runs only the hooks that were stored with its target.
func TestKnownBugARollbackToTheLastReleasesChartMovesNoKeys(t *testing.T) {
	t.Parallel()
	chart := filepath.Join(devtest.LastRelease.Source(t), "deploy/helm/velocity")
	must.Get(renderChart(t, ownChart, "pre-rollback", nil, "adminTokenSecret=admin"))
	_, missing := renderChart(t, chart, "pre-rollback", nil, "adminTokenSecret=admin")
	if !errors.Is(missing, io.EOF) {
		must.Succeed(t, missing)
	}
	knownbug.Shows(t, "a revision of that chart has no hook to remove nodes before a rollback deletes their pods", missing)
}
