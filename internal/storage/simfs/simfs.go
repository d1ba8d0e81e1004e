// Package simfs is a deterministic file system in memory, which fails as a real one may.
//
// At a power loss, each unsynced change to a folder is kept or lost on its own, and each sector that an unsynced write
// touched is kept, lost or filled with garbage. A failed sync leaves its writes readable but never stores them.
package simfs

import (
	"errors"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// ErrCrashed is returned after the point set by CrashAfter, by files opened before a Crash, and by a revoked view.
var ErrCrashed = errors.New("simulated crash")

// An FS is a view of one simulated disk. It implements vfs.FS.
type FS struct {
	*disk
	revoked bool
}

type disk struct {
	mu    sync.Mutex
	rand  *rand.Rand
	root  *node
	boots int // files opened in an earlier boot are dead
	ops   int // changes and syncs so far
	faults
}

// New returns an empty disk whose faults follow from seed.
func New(seed uint64) *FS {
	return &FS{disk: &disk{rand: rand.New(rand.NewPCG(seed, 0)), root: newFolder(), faults: noFaults}}
}

// Create implements vfs.FS.
func (s *FS) Create(path string) (vfs.File, error) {
	n := &node{}
	f := &file{fs: s, node: n, path: path}
	err := s.change("create", path, func() error {
		folder, name := s.parent(path)
		if folder == nil {
			return fs.ErrNotExist
		}
		if s.full {
			return syscall.ENOSPC
		}
		folder.relink(link{name: name, node: n})
		f.boot = s.boots
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements vfs.FS.
func (s *FS) Open(path string) (vfs.File, error) {
	f := &file{fs: s, path: path}
	err := s.inspect("open", path, func() error {
		f.node, f.boot = s.find(path), s.boots
		if f.node == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// OpenDirect implements vfs.FS.
func (s *FS) OpenDirect(path string) (vfs.File, error) { return s.Open(path) }

// NewWriter implements vfs.FS.
func (*FS) NewWriter(loop host.Loop, done func(error)) vfs.Writer {
	return vfs.NewJobWriter(loop, done)
}

// Remove implements vfs.FS.
func (s *FS) Remove(path string) error {
	return s.change("remove", path, func() error {
		n := s.find(path)
		if n == nil {
			return fs.ErrNotExist
		}
		if len(n.children) > 0 {
			return syscall.ENOTEMPTY
		}
		folder, name := s.parent(path)
		folder.removeAll(name)
		return nil
	})
}

// RemoveAll implements vfs.FS. A crash may bring back any part of what it removed.
func (s *FS) RemoveAll(path string) error {
	return s.change("remove", path, func() error {
		if n := s.find(path); n != nil {
			if n.readErr != nil && len(n.children) > 0 { // it can't be emptied
				return n.readErr
			}
			folder, name := s.parent(path)
			folder.removeAll(name)
		}
		return nil
	})
}

// Rename implements vfs.FS. It is atomic across a crash only within one folder.
func (s *FS) Rename(from, to string) error {
	return s.change("rename", from, func() error {
		n := s.find(from)
		source, oldName := s.parent(from)
		target, newName := s.parent(to)
		switch {
		case n == nil || target == nil:
			return fs.ErrNotExist
		case source == target:
			target.relink(link{name: oldName}, link{name: newName, node: n})
		default:
			source.relink(link{name: oldName})
			target.relink(link{name: newName, node: n})
		}
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (s *FS) MkdirAll(dir string) error {
	return s.change("mkdir", dir, func() error {
		_, err := s.makeFolders(dir)
		return err
	})
}

func (d *disk) makeFolders(dir string) (*node, error) {
	folder := d.root
	for name := range split(dir) {
		if folder.children[name] == nil {
			folder.relink(link{name: name, node: newFolder()})
			folder.syncFolder()
		}
		folder = folder.children[name]
		if !folder.isFolder() {
			return nil, syscall.ENOTDIR
		}
	}
	return folder, nil
}

// List implements vfs.FS.
func (s *FS) List(dir string) (names []string, err error) {
	err = s.inspect("readdirent", dir, func() error {
		folder := s.find(dir)
		if !folder.isFolder() {
			return fs.ErrNotExist
		}
		if folder.readErr != nil {
			return folder.readErr
		}
		names = folder.names()
		return nil
	})
	return names, vfs.ReadError(err)
}

// SyncDir implements vfs.FS.
func (s *FS) SyncDir(dir string) error {
	return s.change("sync", dir, func() error {
		folder := s.find(dir)
		if !folder.isFolder() {
			return fs.ErrNotExist
		}
		if s.failSyncs {
			return syscall.EIO
		}
		folder.syncFolder()
		return nil
	})
}

// Free implements vfs.FS.
func (s *FS) Free(dir string) (free int64, err error) {
	err = s.inspect("statfs", dir, func() error {
		if !s.full {
			free = s.free
		}
		return nil
	})
	return free, err
}

// inspect runs an operation that leaves the disk as it is.
func (s *FS) inspect(op, path string, run func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := ErrCrashed
	if !s.revoked && s.ops <= s.lastOp {
		err = run()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

// change runs an operation that counts towards CrashAfter.
func (s *FS) change(op, path string, run func() error) error {
	return s.inspect(op, path, func() error {
		s.ops++
		if s.ops > s.lastOp {
			return ErrCrashed
		}
		return run()
	})
}

func split(path string) iter.Seq[string] {
	return strings.FieldsFuncSeq(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

// find returns nil if path doesn't exist.
func (d *disk) find(path string) *node {
	n := d.root
	for name := range split(path) {
		n = n.children[name]
		if n == nil {
			return nil
		}
	}
	return n
}

// parent returns the folder that would hold path, or nil.
func (d *disk) parent(path string) (folder *node, name string) {
	folder = d.find(filepath.Dir(filepath.Clean(path)))
	if !folder.isFolder() {
		return nil, ""
	}
	return folder, filepath.Base(path)
}

func (n *node) names() []string { return slices.Sorted(maps.Keys(n.children)) }
