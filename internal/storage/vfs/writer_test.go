package vfs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// realWriter returns a function that starts a write on a real loop, and waits for its outcome.
func realWriter(t *testing.T) func(f vfs.File, p []byte, offset int64) error {
	t.Helper()
	loop, err := realhost.NewLoop()
	must.Succeed(t, err)
	ended := make(chan error, 1)
	w := vfs.OS.NewWriter(loop, func(err error) { ended <- err })
	t.Cleanup(func() {
		closed := make(chan struct{})
		loop.After(0, func() {
			w.Close()
			close(closed)
		})
		<-closed
		loop.Close()
	})
	return func(f vfs.File, p []byte, offset int64) error {
		loop.After(0, func() { w.Write(f, p, offset) })
		return <-ended
	}
}

// On Linux the kernel takes some of these writes from the loop, and turns down those that would wait.
func TestAWriterGrowsAndOverwritesAFileAndReportsAFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	must.Succeed(t, os.WriteFile(path, nil, 0o600))
	f, err := vfs.OS.OpenDirect(path)
	must.Succeed(t, err)
	write := realWriter(t)
	want := make([]byte, 7*vfs.BlockSize)
	// In turn: at the end, over written blocks, across the end, past the end, and into the hole that that leaves.
	for i, block := range []int{0, 0, 1, 5, 3} {
		p := append(vfs.AlignedBuffer(2*vfs.BlockSize), bytes.Repeat([]byte{byte(1 + i)}, 2*vfs.BlockSize)...)
		must.Succeed(t, write(f, p, int64(block*vfs.BlockSize)))
		copy(want[block*vfs.BlockSize:], p)
		if write(f, p, -vfs.BlockSize) == nil {
			t.Error("a write before the file's start succeeded")
		}
	}
	must.Succeed(t, f.Close())
	if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
		t.Errorf("the file has other bytes than were written; %v", err)
	}
}
