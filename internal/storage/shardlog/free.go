package shardlog

import (
	"errors"
	"sync"

	"example.com/velocity/internal/storage/vfs"
)

// unlinked are files that have been removed, and keep their room until Free has cut them down.
// A segment, or the files that it replaces, would otherwise keep the disk busy for seconds on end.
type unlinked struct {
	options *Options

	mu     sync.Mutex
	files  []unlinkedFile
	bytes  int64
	closed bool
}

type unlinkedFile struct {
	vfs.File
	size int64
}

// freeLater reports false if the caller must free the file itself.
func (u *unlinked) freeLater(handle vfs.File) bool {
	if !u.options.FreeLater || handle.HasMoreNamesThan(0) {
		return false
	}
	size, err := handle.Size()
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil || size == 0 || u.closed || len(u.files) >= 2*filesInSegment || u.bytes >= filesInSegment*u.options.FileSize {
		return false
	}
	u.files, u.bytes = append(u.files, unlinkedFile{handle, size}), u.bytes+size
	return true
}

func (u *unlinked) take() (f unlinkedFile, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.files) == 0 {
		return f, false
	}
	f, u.files = u.files[0], u.files[1:]
	u.bytes -= f.size
	return f, true
}

func (u *unlinked) close() {
	u.mu.Lock()
	files := u.files
	u.files, u.bytes, u.closed = nil, 0, true
	u.mu.Unlock()
	for _, f := range files {
		_ = f.Close() // nothing in it is needed
	}
}

// Freeable returns about how many calls of Free have something to do.
func (u *unlinked) Freeable() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return int((u.bytes + u.options.FileSize - 1) / u.options.FileSize)
}

// Free gives the disk back a file's worth of what has been removed. A failure leaves the log usable.
func (u *unlinked) Free() (err error) {
	for left := u.options.FileSize; left > 0 && err == nil; {
		f, found := u.take()
		if !found {
			break
		}
		err = f.Truncate(max(f.size-left, 0)) // the scheduler takes it in small steps
		left -= f.size
		if err != nil || !u.freeLater(f.File) {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}

// freeAll is for work that counts on the room of what it has removed.
func (u *unlinked) freeAll() (err error) {
	for err == nil && u.Freeable() > 0 {
		err = u.Free()
	}
	return err
}
