package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestRealAndSimulatedFileSystemsAgree(t *testing.T) {
	for name, fsys := range map[string]vfs.FS{"real": vfs.OS, "simulated": simfs.New(1)} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "a", "b")
			must.Succeed(t, fsys.MkdirAll(dir))
			must.Succeed(t, vfs.WriteAtomic(fsys, dir+"/y", nil))
			must.Succeed(t, vfs.WriteAtomic(fsys, dir+"/x", nil))
			if names, err := fsys.List(dir); !slices.Equal(names, []string{"x", "y"}) {
				t.Errorf("listed %v; %v", names, err)
			}
			if free, err := fsys.Free(dir); free <= 0 {
				t.Errorf("%d bytes free; %v", free, err)
			}
			checkDirectWrite(t, fsys, dir+"/x")
			must.Succeed(t, fsys.RemoveAll(dir))
			if _, err := vfs.ReadChecked(fsys, dir+"/y"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("after removal: %v", err)
			}
		})
	}
}

// checkDirectWrite reads a direct write back through another handle, after the file is removed.
func checkDirectWrite(t *testing.T, fsys vfs.FS, path string) {
	block := append(vfs.AlignedBuffer(vfs.BlockSize), bytes.Repeat([]byte{7}, vfs.BlockSize)...)
	direct, err := fsys.OpenDirect(path)
	must.Succeed(t, err)
	_, err = direct.WriteAt(block, 0)
	must.Succeed(t, errors.Join(err, direct.Sync(), direct.Close()))
	must.Succeed(t, vfs.With(fsys, path, func(f vfs.File) error {
		must.Succeed(t, fsys.Remove(path))
		if _, err := f.ReadAt(make([]byte, 2), vfs.BlockSize-1); !errors.Is(err, io.EOF) {
			t.Errorf("read past the end: %v", err)
		}
		if err := f.ReadCachedAt(make([]byte, 2), vfs.BlockSize-1); !errors.Is(err, vfs.ErrWouldBlock) {
			t.Errorf("cached read past the end: %v", err)
		}
		stored, err := vfs.Stored(f)
		must.Succeed(t, err)
		data, err := io.ReadAll(stored)
		if !bytes.Equal(data, block) {
			t.Error("read other bytes")
		}
		return err
	}))
}

func TestWriteAtomicSurvivesACrashAtEveryOperation(t *testing.T) {
	for seed := range 200 {
		disk := simfs.New(uint64(seed))
		must.Succeed(t, vfs.WriteAtomic(disk, "/f", []byte("old")))
		disk.CrashAfter(seed % 7)
		written := vfs.WriteAtomic(disk, "/f", []byte("new")) == nil
		disk.Crash()
		if data, err := vfs.ReadChecked(disk, "/f"); string(data) != "new" && (written || string(data) != "old") {
			t.Fatalf("seed %d: read %q; %v", seed, data, err)
		}
	}
}

func TestReadCheckedFindsEveryFlippedByte(t *testing.T) {
	disk := simfs.New(1)
	must.Succeed(t, vfs.WriteAtomic(disk, "/f", []byte("contents")))
	for offset := range int64(16) {
		flipped := disk.Clone()
		must.Succeed(t, flipped.FlipByte("/f", offset))
		if _, err := vfs.ReadChecked(flipped, "/f"); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("offset %d: %v", offset, err)
		}
	}
}
