package vfs_test

import (
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A meteredFile notes the most that the disk may have been asked for at once.
type meteredFile struct {
	vfs.File
	random  bool
	largest int
}

func (f *meteredFile) ExpectRandomReads() { f.random = true }

func (f *meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.largest = max(f.largest, len(p))
	return f.File.ReadAt(p, offset)
}

func TestAStoredFileIsReadWholeInSmallSteps(t *testing.T) {
	data := make([]byte, 1<<20+123)
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	f := &meteredFile{File: must.Get(simfs.New(1).Create("/f"))}
	must.Get(f.WriteAt(data, 0))
	must.Succeed(t, iotest.TestReader(must.Get(vfs.Stored(f)), data))
	if !f.random || f.largest > 512<<10 {
		t.Errorf("a read took %d bytes; without read-ahead: %v", f.largest, f.random)
	}
}
