package control_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestApplyingTheShownFileChangesNothing(t *testing.T) {
	paths := must.Get(filepath.Glob("../../examples/features/*.yaml"))
	if len(paths) == 0 {
		t.Fatal("found no example")
	}
	for _, path := range paths {
		defs := must.Get(featurefile.Parse(path, must.Get(os.ReadFile(path))))
		shown := defs.FileVersion()
		later := defs.Fencing().Resharded(routing.Table{}, routing.Table{})
		change := control.ApplyFeatures{File: []byte(defs.File())}
		if next, err := change.Apply(&cluster.Map{Active: version.Third, Features: defs}, 0); next != nil || err != nil {
			t.Errorf("%s: changed the map, or gave %v", path, err)
		}
		if later.FileVersion() != shown {
			t.Errorf("%s: a fence and a resharding changed the file's version", path)
		}
	}
}
