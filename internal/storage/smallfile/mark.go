package smallfile

import (
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/velocity/internal/storage/vfs"
)

// SpareSuffix ends the name of an empty file that Reserve has made.
const SpareSuffix = ".spare"

// Reserve lets the next Mark of a path succeed on a disk that has no room for another file. It blocks.
func Reserve(files vfs.FS, path string) error {
	spare, err := files.Open(path + SpareSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		spare, err = files.Create(path + SpareSuffix)
	}
	if err != nil {
		return err
	}
	return spare.Close()
}

// Mark durably puts an empty file at a path, in place of any other. It blocks.
func Mark(files vfs.FS, path string) error {
	if err := Reserve(files, path); err != nil {
		return err
	}
	if err := files.Rename(path+SpareSuffix, path); err != nil {
		return err
	}
	return files.SyncDir(filepath.Dir(path))
}
