//go:build helm

package deploy

import (
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
)

// A rollback runs only the hooks that were stored with its target.
func TestARollbackToTheLastReleasesChartMovesKeysFirst(t *testing.T) {
	t.Parallel()
	chart := filepath.Join(devtest.LastRelease.Source(t), "deploy/helm/velocity")
	if _, err := renderChart(t, chart, "pre-rollback", nil, "adminTokenSecret=admin"); err != nil {
		t.Errorf("a revision of that chart has no hook to remove nodes before a rollback deletes their pods: %v", err)
	}
}
