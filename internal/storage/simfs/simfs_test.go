package simfs

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"example.com/velocity/internal/storage/vfs"
)

var page = bytes.Repeat([]byte{1}, vfs.BlockSize)

func create(t *testing.T, disk *FS) vfs.File {
	t.Helper()
	f, err := disk.Create("/f")
	if err == nil {
		_, err = f.WriteAt(page, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func read(disk *FS) (data []byte, err error) {
	err = vfs.With(disk, "/f", func(f vfs.File) (err error) {
		data, err = vfs.ReadAll(f)
		return err
	})
	return data, err
}

// fates counts what crashes do to a new file, after it is written and prepare has run.
func fates(t *testing.T, prepare func(*FS, vfs.File) error) map[string]int {
	counts := map[string]int{}
	for seed := range uint64(100) {
		disk := New(seed)
		if err := prepare(disk, create(t, disk)); err != nil {
			t.Fatal(err)
		}
		disk.Crash()
		switch data, err := read(disk); {
		case errors.Is(err, fs.ErrNotExist):
			counts["missing"]++
		case len(data) == 0:
			counts["empty"]++
		case bytes.Equal(data, page):
			counts["whole"]++
		default:
			counts["torn"]++
		}
	}
	return counts
}

func TestCrashesLoseOnlyWhatIsUnsynced(t *testing.T) {
	if got := fates(t, func(*FS, vfs.File) error { return nil }); len(got) != 4 {
		t.Errorf("unsynced: %v", got)
	}
	if got := fates(t, func(_ *FS, f vfs.File) error { return f.Sync() }); len(got) != 2 || got["missing"] == 0 {
		t.Errorf("file synced: %v", got)
	}
	if got := fates(t, func(disk *FS, f vfs.File) error { return errors.Join(f.Sync(), disk.SyncDir("/")) }); got["whole"] != 100 {
		t.Errorf("file and folder synced: %v", got)
	}
}

func TestARetriedSyncStoresNothing(t *testing.T) {
	got := fates(t, func(disk *FS, f vfs.File) error {
		disk.FailSyncs(true)
		err := f.Sync()
		disk.FailSyncs(false)
		if data, _ := read(disk); err == nil || !bytes.Equal(data, page) {
			return errors.New("the sync didn't fail, or the cache lost the write")
		}
		return errors.Join(f.Sync(), disk.SyncDir("/"))
	})
	if got["empty"] != 100 {
		t.Error(got)
	}
}

func TestARevokedViewFailsAlone(t *testing.T) {
	disk := New(1)
	view := disk.NewView()
	f := create(t, view)
	view.Revoke()
	if _, err := read(disk); err != nil || !errors.Is(f.Sync(), ErrCrashed) || !errors.Is(view.Remove("/f"), ErrCrashed) {
		t.Errorf("the view still works, or the disk doesn't: %v", err)
	}
}
