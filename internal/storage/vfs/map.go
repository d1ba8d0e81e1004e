package vfs

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func (f *osFile) Map(offset, size int64) (memory []byte, unmap func(), err error) {
	before := offset % int64(os.Getpagesize())
	pages, err := unix.Mmap(f.fd, offset-before, int(before+size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	_ = unix.Madvise(pages, unix.MADV_RANDOM)                     // it is only advice
	return pages[before:], func() { _ = unix.Munmap(pages) }, nil // which fails only for a bad range
}
