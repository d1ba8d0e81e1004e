package runs

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

type folderSyncs struct {
	vfs.FS
	err error
}

func (f folderSyncs) SyncDir(string) error { return f.err }

// A power cut could otherwise bring a stray back empty, with the manifest that names it.
func TestAStrayIsEmptiedOnlyOnceItsRemovalIsDurable(t *testing.T) {
	for failure, left := range map[error]int64{nil: 0, errors.New("the sync failed"): 3} {
		disk, clock := simfs.New(1), simhost.New(1)
		stray := must.Get(disk.Create("/1.run"))
		must.Get(stray.WriteAt([]byte("run"), 0))
		f := &Folder{FS: folderSyncs{disk, failure}, Paced: func(host.Priority) vfs.FS { return disk }, Dir: "/", Host: clock.NewHost()}
		err := f.RemoveStrays(func(string) bool { return true })
		freeing := f.Files()
		clock.Run(time.Second)
		if freeing != 1 || f.Files() != 0 {
			t.Errorf("the folder had %d files while it freed one, and has %d now", freeing, f.Files())
		}
		if size := must.Get(stray.Size()); size != left || !errors.Is(err, failure) {
			t.Errorf("it has %d bytes after %v", size, err)
		}
	}
}
