package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
)

// IdentityFile says which node a data folder is of. The server writes and checks it.
const IdentityFile = "identity"

// nodeFiles returns what a node writes at the top of its data folder, apart from its replicas. They must be removed in this order.
func nodeFiles() []string {
	return slices.Concat(maps.Files(), []string{walFolder}, trust.Files(), smallfile.Copies(observing.File))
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

// hasBelonged reports whether a folder has anything of a cluster.
func hasBelonged(files vfs.FS, dir string) (bool, error) {
	if _, err := files.List(filepath.Join(dir, shardsFolder, keptFolder)); !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	return isMembers(files, dir)
}

// isMembers reports whether a folder has been used under more than a provisional map, since it was emptied or salvaged.
func isMembers(files vfs.FS, dir string) (bool, error) {
	stored, err := StoredMap(files, dir)
	if err != nil {
		return false, err
	}
	folders, err := files.List(filepath.Join(dir, shardsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	isOfEvents := func(name string) bool { return name != controlFolder && name != keptFolder }
	if stored != nil && !stored.Provisional() || slices.ContainsFunc(folders, isOfEvents) {
		return true, nil
	}
	label, err := owner.Read(files, filepath.Join(dir, walFolder))
	return label != nil && label.ClusterID != "", err
}

// ForgetGuess removes what a provisional map has left in a folder, and reports false instead if that is a member's. Kept logs stay.
func ForgetGuess(files vfs.FS, dir string) (forgotten bool, _ error) {
	if member, err := isMembers(files, dir); err != nil || member {
		return false, err
	}
	if err := removeAll(files, filepath.Join(dir, shardsFolder), controlFolder); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, removeAll(files, dir, nodeFiles()...)
}
