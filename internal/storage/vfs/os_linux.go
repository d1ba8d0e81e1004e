package vfs

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/slowdisk"
)

func (o osFS) OpenDirect(path string) (File, error) {
	f, err := openFile(path, unix.O_DIRECT|unix.O_DSYNC)
	if errors.Is(err, unix.EINVAL) { // this file system has no direct I/O
		return o.Open(path)
	}
	if err != nil {
		return nil, err
	}
	return selfSyncingFile{f.(*osFile)}, nil
}

// A selfSyncingFile was opened with O_DSYNC, so a write is durable when it returns.
type selfSyncingFile struct{ *osFile }

func (selfSyncingFile) Sync() error { return nil }

// ReadCachedAt reports every failure as ErrWouldBlock: the blocking read that follows finds any real one.
// The call never sleeps, so it is made without telling the scheduler.
func (f *osFile) ReadCachedAt(p []byte, offset int64) error {
	vector := unix.Iovec{Base: unsafe.SliceData(p)}
	vector.SetLen(len(p))
	flags := uintptr(unix.RWF_NOWAIT)
	if f.inRAM {
		flags = 0
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.fd), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), flags) // a 64-bit kernel ignores the second half of the offset
	if errno != 0 || int(n) < len(p) {
		return ErrWouldBlock
	}
	return nil
}

// ExpectRandomReads also spares each read the check of the file's access time. Both are only advice.
// It notes a file on tmpfs, which refuses to be asked not to wait, although it never does.
func (f *osFile) ExpectRandomReads() {
	var system unix.Statfs_t
	f.inRAM = unix.Fstatfs(f.fd, &system) == nil && system.Type == unix.TMPFS_MAGIC
	_ = unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM)
	_, _ = unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, unix.O_NOATIME)
}

func (f *osFile) WriteOut(offset, size int64) error {
	slowdisk.Wait()
	err := unix.SyncFileRange(f.fd, offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if err != nil && !errors.Is(err, unix.ENOSYS) { // which a sandbox may say
		return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) Forget(offset, size int64) {
	from := offset &^ (BlockSize - 1)
	_ = unix.Fadvise(f.fd, from, (offset+size-from+BlockSize-1)&^(BlockSize-1), unix.FADV_DONTNEED) // fails only where there is no cache
}

func (f *osFile) Sync() error {
	slowdisk.Wait()
	err := unix.Fdatasync(f.fd)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(f.fd)
	}
	if err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) Evict() { f.Forget(0, 0) } // which stands for all

// SyncFileSystem makes all that was written to a folder's file system durable, whoever wrote it.
func SyncFileSystem(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd())))
}
