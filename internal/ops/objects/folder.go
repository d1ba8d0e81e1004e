package objects

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/storage/vfs"
)

type folder struct {
	root string
	// written has the names that were put since the last Swap.
	written sync.Map
}

func openFolder(path string) (Store, error) {
	absolute, err := filepath.Abs(path)
	return &folder{root: absolute}, err
}

func (f *folder) URL() string { return f.root }

func (f *folder) path(name string) string { return filepath.Join(f.root, filepath.Clean("/"+name)) }

func tagOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (f *folder) Get(_ context.Context, name string) ([]byte, string, error) {
	data, err := os.ReadFile(f.path(name))
	if err != nil {
		return nil, "", err
	}
	return data, tagOf(data), nil
}

func (f *folder) Put(_ context.Context, name string, data []byte) error {
	err := f.write(name, data)
	if err == nil {
		f.written.Store(name, nil)
	}
	return err
}

// write leaves a file whose name starts with this one's if it is killed.
func (f *folder) write(name string, data []byte) error {
	dir, base := filepath.Dir(f.path(name)), path.Base(name)
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, base+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	} else if err := os.Rename(file.Name(), f.path(name)); err != nil {
		return err
	}
	return vfs.OS.SyncDir(dir)
}

func (f *folder) Swap(ctx context.Context, name, tag string, data []byte) (string, error) {
	defer f.written.Clear()
	if err := vfs.OS.MkdirAll(f.root); err != nil {
		return "", err
	}
	lock, err := os.OpenFile(f.path(name+".lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return "", fmt.Errorf("%w, or is being written: another command holds %s", ErrChanged, lock.Name())
	} else if err != nil {
		return "", fmt.Errorf("locking %s: %w", lock.Name(), err)
	}
	if err := checkTag(ctx, f, name, tag); err != nil {
		return "", err
	} else if err := f.checkWritten(); err != nil {
		return "", err
	}
	return tagOf(data), f.write(name, data)
}

// checkWritten fails if a file went under the mount point while the mount was away.
func (f *folder) checkWritten() error {
	for name := range f.written.Range {
		if _, err := os.Stat(f.path(name.(string))); err != nil {
			return fmt.Errorf("a file that was just written can't be found, as when its folder wasn't mounted: %w", err)
		}
	}
	return nil
}

func (f *folder) List(_ context.Context, prefix string) (names []string, _ error) {
	dir, start := path.Split(prefix)
	entries, err := os.ReadDir(f.path(dir))
	for _, e := range entries {
		if !e.IsDir() && strings.HasPrefix(e.Name(), start) {
			names = append(names, dir+e.Name())
		}
	}
	return names, unlessMissing(err)
}

func (f *folder) Delete(_ context.Context, name string) error {
	f.written.Delete(name)
	return unlessMissing(os.Remove(f.path(name)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
