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

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/storage/vfs"
)

type folder string

func openFolder(path string) (Store, error) {
	absolute, err := filepath.Abs(path)
	return folder(absolute), err
}

func (f folder) URL() string { return string(f) }

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.Clean("/"+name)) }

func tagOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (f folder) Get(_ context.Context, name string) ([]byte, string, error) {
	data, err := os.ReadFile(f.path(name))
	if err != nil {
		return nil, "", err
	}
	return data, tagOf(data), nil
}

// Put leaves a file whose name starts with this one's if it is killed.
func (f folder) Put(_ context.Context, name string, data []byte) error {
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

func (f folder) Swap(ctx context.Context, name, tag string, data []byte) (string, error) {
	if err := vfs.OS.MkdirAll(string(f)); err != nil {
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
	}
	return tagOf(data), f.Put(ctx, name, data)
}

func (f folder) List(_ context.Context, prefix string) (names []string, _ error) {
	dir, start := path.Split(prefix)
	entries, err := os.ReadDir(f.path(dir))
	for _, e := range entries {
		if !e.IsDir() && strings.HasPrefix(e.Name(), start) {
			names = append(names, dir+e.Name())
		}
	}
	return names, unlessMissing(err)
}

func (f folder) Delete(_ context.Context, name string) error {
	return unlessMissing(os.Remove(f.path(name)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
