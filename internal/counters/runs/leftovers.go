package runs

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

const removeAgainAfter = 2 * time.Second

// leftovers are the files that the disk has refused to remove. They may have an erased key.
type leftovers struct {
	mu      sync.Mutex
	paths   []string
	retryAt time.Duration
}

// discard removes a file, or else notes it as a leftover. It blocks.
func (f *Folder) discard(files vfs.FS, path string) {
	if err := files.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		return
	}
	l := &f.leftovers
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paths, l.retryAt = append(l.paths, path), f.Host.Now()+removeAgainAfter
}

// RemoveLeftovers tries again to remove the files that have stayed, if that is due. Open removes them too. It doesn't block.
func (f *Folder) RemoveLeftovers() {
	l := &f.leftovers
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.Host.Now() < l.retryAt {
		return
	}
	for _, path := range l.paths {
		f.open.Add(1)
		f.Host.Go(host.Stream, func() { f.remove(path) })
	}
	l.paths = nil
}

// RemoveStrays removes the files that an earlier process has left. Their names go at once, and their blocks in steps
// afterwards, since freeing them together can stall the disk for tens of milliseconds. It blocks.
func (f *Folder) RemoveStrays(isStray func(path string) bool) error {
	var strays []vfs.File
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		path := filepath.Join(f.Dir, name)
		if !isStray(path) {
			continue
		}
		file, unopened := f.Paced(host.Batch).Open(path)
		if unopened == nil {
			strays = append(strays, file)
		}
		err = errors.Join(err, f.FS.RemoveAll(path))
	}
	// That process may have ended before its manifest was durable, and files that the one before names are gone now.
	err = errors.Join(err, f.FS.SyncDir(f.Dir))
	if strays != nil {
		f.open.Add(int64(len(strays)))
		f.Host.Go(host.Batch, func() {
			free(strays, err == nil)
			f.open.Add(-int64(len(strays)))
		})
	}
	return err
}

// free empties no file that a power cut could bring back.
func free(removed []vfs.File, durably bool) {
	for _, file := range removed {
		if durably && !file.HasMoreNamesThan(0) {
			_ = file.Truncate(0) // or else closing frees it
		}
		_ = file.Close() // nothing in it is wanted
	}
}

// HasOnly reports that no file is left but those of a set, so many id files, and the spares.
func (f *Folder) HasOnly(set Set, idFiles int) bool {
	l := &f.leftovers
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.paths) == 0 && f.Files() == set.Sizes().Files+idFiles
}
