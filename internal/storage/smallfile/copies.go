// Package smallfile keeps small facts on a disk that may be full or failing.
//
// A failed read is never taken for a missing file, a failed save is tried again, and a mark needs no room.
package smallfile

import (
	"errors"
	"io/fs"

	"example.com/velocity/internal/storage/vfs"
)

// Copies returns the paths of a file that is kept twice, so that one bad sector loses nothing.
func Copies(path string) []string { return []string{path, path + ".copy"} }

// Write replaces both copies. It blocks.
func Write(files vfs.FS, path string, data []byte) error {
	for _, each := range Copies(path) {
		if err := vfs.WriteAtomic(files, each, data); err != nil {
			return err
		}
	}
	return nil
}

// Read returns the first sound copy. If there is none, Gone says whether there still may be. It blocks.
func Read(files vfs.FS, path string) ([]byte, error) {
	worst := fs.ErrNotExist
	for _, each := range Copies(path) {
		data, err := vfs.ReadChecked(files, each)
		if err == nil {
			return data, nil
		}
		if Gone(worst) && !errors.Is(err, fs.ErrNotExist) {
			worst = err
		}
	}
	return nil, worst
}

// Gone reports that a read has shown a file to be missing or damaged. Any other error may pass, so that file mustn't be written over.
func Gone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, vfs.ErrUnreadable)
}
