package smallfile

import (
	"io/fs"
	"slices"
	"testing"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// raced lets another writer go ahead of the first creation, or of the first rename.
type raced struct {
	vfs.FS
	beforeCreate, beforeRename func()
}

// Create is exclusive, like the real one once it has removed any former file.
func (r *raced) Create(path string) (vfs.File, error) {
	once(&r.beforeCreate)
	if f, err := r.Open(path); err == nil {
		_ = f.Close() // it was only looked for
		return nil, fs.ErrExist
	}
	return r.FS.Create(path)
}

func (r *raced) Rename(from, to string) error {
	once(&r.beforeRename)
	return r.FS.Rename(from, to)
}

func once(step *func()) {
	if take := *step; take != nil {
		*step = nil
		take()
	}
}

func TestAMarkSucceedsBesideAnotherOfTheSamePath(t *testing.T) {
	for name, race := range map[string]func(disk vfs.FS) *raced{
		"makes the spare first":   func(d vfs.FS) *raced { return &raced{FS: d, beforeCreate: func() { _ = Reserve(d, "/f") }} },
		"renames the spare first": func(d vfs.FS) *raced { return &raced{FS: d, beforeRename: func() { _ = Mark(d, "/f") }} },
		"is replacing the spare":  func(d vfs.FS) *raced { return &raced{FS: d, beforeRename: func() { _ = d.Remove("/f" + SpareSuffix) }} },
	} {
		disk := simfs.New(1)
		if err := Mark(race(disk), "/f"); err != nil || !slices.Contains(must.Get(disk.List("/")), "f") {
			t.Errorf("if another writer %s, there is no mark, or the error %v", name, err)
		}
	}
	if Mark(simfs.New(1), "/missing/f") == nil {
		t.Error("a missing folder has been marked")
	}
}
