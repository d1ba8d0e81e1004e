package node

import (
	"path/filepath"
	"slices"

	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
)

// IdentityFile says which node a data folder is of. The server writes and checks it.
const IdentityFile = "identity"

// nodeFiles returns what a node writes at the top of its data folder, apart from its replicas. The map comes first, so that
// none outlasts the tombstones that it names.
func nodeFiles() []string {
	names := append(smallfile.Copies(mapFile), tombstonesHeadFile, tombstonesFile, forkFile, walFolder)
	return slices.Concat(names, trust.Files(), smallfile.Copies(observing.File))
}

// removeAll durably removes some of what is in a folder, with any half-written successors. It blocks.
func removeAll(disk vfs.FS, dir string, names ...string) error {
	for _, name := range names {
		for _, suffix := range []string{"", vfs.TempSuffix} {
			if err := disk.RemoveAll(filepath.Join(dir, name+suffix)); err != nil {
				return err
			}
		}
	}
	return disk.SyncDir(dir)
}

func newKept(disk vfs.FS, dir string) *files.Kept {
	return &files.Kept{FS: disk, Dir: filepath.Join(dir, shardsFolder, keptFolder)}
}
