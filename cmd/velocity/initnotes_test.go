package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestOnlyAFolderThatTakesANoteShowsAFoundingToBeTheFirst(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, foundingNotes(dir).checkFirst("a/b"))
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("the check has left %v", left)
	}
	unwritable := foundingNotes(filepath.Join(dir, "gone")) // root may write to a read-only one
	if err := unwritable.checkFirst("a/b"); err == nil || !strings.Contains(err.Error(), "--note-dir") {
		t.Errorf("got %v", err)
	}
}
