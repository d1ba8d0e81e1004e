package runs

import (
	"errors"
	"syscall"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// Scratch returns a file for a Batch job, which goes when it is closed, unless so many bytes would leave the disk little room. It blocks.
func (f *Folder) Scratch(size int64) (vfs.File, error) {
	if !f.Space.AmpleAfter(size) {
		return nil, syscall.ENOSPC
	}
	path := f.pathOf(f.lastNumber.Add(1))
	file, err := f.Paced(host.Batch).Create(path)
	if err != nil {
		return nil, err
	}
	if err := f.FS.Remove(path); err != nil { // Open removes it
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
