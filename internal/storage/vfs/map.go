package vfs

import (
	"io/fs"
	"os"
	"runtime/debug"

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

// CopyMapped is copy for memory from Map. A page that the system can't supply gives ErrUnreadable.
func CopyMapped(dst, mapped []byte) (n int, err error) {
	before := debug.SetPanicOnFault(true)
	defer func() {
		if debug.SetPanicOnFault(before); recover() != nil { // only a fault makes copy panic
			err = ErrUnreadable
		}
	}()
	return copy(dst, mapped), nil
}
