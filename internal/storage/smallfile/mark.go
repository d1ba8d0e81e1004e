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
	if errors.Is(err, fs.ErrExist) { // another job has just made it
		return nil
	} else if err != nil {
		return err
	}
	return spare.Close()
}

// Mark durably puts an empty file at a path, in place of any other. Several jobs may mark one path at once. It blocks.
func Mark(files vfs.FS, path string) error {
	for {
		if err := Reserve(files, path); err != nil {
			return err
		}
		if err := files.Rename(path+SpareSuffix, path); err == nil {
			return files.SyncDir(filepath.Dir(path))
		} else if !errors.Is(err, fs.ErrNotExist) { // or else another job has taken the spare
			return err
		}
	}
}
