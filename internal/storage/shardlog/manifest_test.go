package shardlog

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// The folder has a sealed file, two full ones and an active one. Its 16 entries repeat their index's low byte.
func TestAVersion1FolderOpensWholeAndGoesOn(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.CopyFS(dir, os.DirFS("testdata/version1")))
	for last := uint64(16); last < 60; last += 10 {
		l := mustOpen(t, vfs.OS, dir, testOptions)
		visits := uint64(0)
		check := func(e Entry) error {
			size := 1000
			if e.Index <= 2 {
				size = 100_000
			}
			if visits++; !bytes.Equal(e.Data, bytes.Repeat([]byte{byte(e.Index)}, size)) {
				t.Errorf("entry %d is wrong", e.Index)
			}
			return nil
		}
		must.Succeed(t, l.Scan(1, l.Last(), check))
		must.Succeed(t, l.Read([]uint64{2, 5, 14, 16}, check))
		if visits != last+4 {
			t.Fatalf("%d visits, in a log of %d", visits, last)
		}
		appendCommitted(t, l, 10, 1000, int64(last))
		must.Succeed(t, l.Archive.Seal(func() {}))
		must.Succeed(t, l.Close())
	}
	if sealed := sealedFiles(t, mustOpen(t, vfs.OS, dir, testOptions)); !slices.Equal(sealed[:4], []uint64{1, 2, 3, 4}) {
		t.Errorf("sealed %v", sealed)
	}
}
