package wal

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A refusingFS has no room for some of the steps by which files are made, reused and removed.
type refusingFS struct {
	vfs.FS
	steps, first, last int // counts them, and refuses those from first to last
}

func (f *refusingFS) step(do func() error) error {
	if f.steps++; f.steps >= f.first && f.steps <= f.last {
		return syscall.ENOSPC
	}
	return do()
}

func (f *refusingFS) Remove(path string) error {
	return f.step(func() error { return f.FS.Remove(path) })
}

func (f *refusingFS) Rename(from, to string) error {
	return f.step(func() error { return f.FS.Rename(from, to) })
}

func (f *refusingFS) SyncDir(dir string) error {
	return f.step(func() error { return f.FS.SyncDir(dir) })
}

func (f *refusingFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return refusingFile{file, f}, err
}

type refusingFile struct {
	vfs.File
	fs *refusingFS
}

func (f refusingFile) Sync() error { return f.fs.step(f.File.Sync) }

// purge starts again whenever the log stops, as a node does.
func (h *harness) purge() {
	h.t.Helper()
	h.log.Purge()
	for limit := h.sched.Now() + 10*time.Second; !h.log.Purged(); h.settle() {
		if h.sched.Now() > limit {
			h.t.Fatal("the purge never ends")
		}
		if h.failure != nil {
			h.openWhole()
			h.release()
			h.log.Purge()
		}
	}
}

func (h *harness) filesWith(secret []byte) (paths []string) {
	for _, path := range h.disk.Files(testDir) {
		must.Succeed(h.t, vfs.With(h.disk, path, func(f vfs.File) error {
			data, err := vfs.ReadAll(f)
			if bytes.Contains(data, secret) {
				paths = append(paths, path)
			}
			return err
		}))
	}
	return paths
}

func TestAPurgeMissesNoFileThatTheDiskOnceRefusedToChange(t *testing.T) {
	secret := []byte(strings.Repeat("an identifier", 600))
	for _, inARow := range []int{1, 2} {
		for first, refused := 1, true; refused; first++ {
			h := newHarness(t, 1)
			h.fileSize = 2 * firstFileSize // so that reuse also extends files
			h.openWhole()
			disk := &refusingFS{FS: h.disk, first: first, last: first + inARow - 1}
			h.log.folder.fs = disk
			for i := 0; i < 150 && h.failure == nil; i++ {
				h.appendBytes(secret)
				h.sched.Run(time.Millisecond)
				if i%10 == 0 {
					h.release()
				}
			}
			h.settle()
			h.release()
			h.purge()
			if left := h.filesWith(secret); len(left) > 0 {
				t.Fatalf("after %d refusals from step %d, it is still in %v", inARow, first, left)
			}
			h.openWhole()
			refused = disk.steps >= first
		}
	}
}
