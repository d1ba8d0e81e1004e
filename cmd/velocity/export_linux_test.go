package main

import (
	"io"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestAnExportsNameIsSyncedIntoItsFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write := func() {
		must.Succeed(t, writeWhole(filepath.Join(dir, "backup"), func(io.Writer) error { return nil }))
	}
	if !devtest.OpensFolder(t, dir, write) {
		t.Error("the folder was never opened")
	}
}
