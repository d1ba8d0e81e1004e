package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// fillPiece is how much of a new file is given to the scheduler at once. A log that closes waits for one.
const fillPiece = 1 << 20

// A folder makes, renames and removes the log's files. It waits for the disk, so Open uses it, and then one job at a time.
type folder struct {
	fs         vfs.FS // takes turns with other background work, once Open has returned
	direct     vfs.FS // for groups
	dir        string
	host       host.Host
	version    int
	lastNumber uint64
	abandoned  atomic.Bool // the log has stopped, and needs no more files
}

func newFolder(cfg Config) *folder {
	return &folder{fs: cfg.FS, direct: cfg.FS, dir: cfg.Dir, host: cfg.Host, version: cfg.Version}
}

func (d *folder) path(f *file) string { return filepath.Join(d.dir, f.name()) }

// list returns the log's files in order, and removes half-made ones.
func (d *folder) list() (files []*file, err error) {
	if err := d.fs.MkdirAll(d.dir); err != nil {
		return nil, err
	}
	names, err := d.fs.List(d.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		path := filepath.Join(d.dir, name)
		switch f, ok := parseName(name); {
		case ok && f.version <= d.version:
			files, d.lastNumber = append(files, f), f.number
		case strings.HasSuffix(name, nameSuffix):
			return nil, fmt.Errorf("%s is in a format that this version doesn't read", path)
		case strings.HasSuffix(name, vfs.TempSuffix):
			if err := d.fs.RemoveAll(path); err != nil {
				return nil, err
			}
		}
	}
	return files, d.fs.SyncDir(d.dir)
}

// write makes a group durable, in a file that isn't open.
func (d *folder) write(f *file, sealed []byte, offset int64) error {
	handle, err := d.direct.OpenDirect(d.path(f))
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteSynced(handle, sealed, offset), handle.Close())
}

// upgrade gives the present version to a file that has no groups.
func (d *folder) upgrade(f *file) error {
	if f.version == d.version {
		return nil
	}
	from := d.path(f)
	f.version = d.version
	if err := d.fs.Rename(from, d.path(f)); err != nil {
		return err
	}
	return d.fs.SyncDir(d.dir)
}

func (d *folder) remove(free *file) error { return d.fs.Remove(d.path(free)) }

// discard removes a free file for good.
func (d *folder) discard(free *file) error {
	if err := d.remove(free); err != nil {
		return err
	}
	return d.fs.SyncDir(d.dir)
}

// reuse turns a free file into a spare. It extends a small one, since replacing it would free blocks, which can stall the disk.
func (d *folder) reuse(free *file, size int64) (*file, error) {
	if free.size >= size {
		return d.makeSpare(d.path(free), free.size)
	}
	temp := d.tempPath()
	if err := d.fs.Rename(d.path(free), temp); err != nil {
		return nil, err
	}
	f, err := d.fs.Open(temp)
	if err != nil {
		return nil, err
	}
	return d.build(f, temp, free.size, size)
}

func (d *folder) create(size int64) (*file, error) {
	temp := d.tempPath()
	f, err := d.fs.Create(temp)
	if err != nil {
		return nil, unbuiltError{err}
	}
	return d.build(f, temp, 0, size)
}

func (d *folder) tempPath() string {
	return filepath.Join(d.dir, fmt.Sprintf("%016x%s", d.host.Rand(), vfs.TempSuffix))
}

// An unbuiltError says that no spare was made, and that no file is left of the attempt.
type unbuiltError struct{ error }

func (e unbuiltError) Unwrap() error { return e.error }

// build makes a spare of a temporary file, by filling it with zeros from one offset to another.
// Only real writes give it blocks that a later sync needn't record as used.
func (d *folder) build(f vfs.File, temp string, from, size int64) (*file, error) {
	err := errors.Join(d.fill(f, from, size), f.Close())
	if err == nil {
		return d.makeSpare(temp, size)
	}
	if failure := d.fs.Remove(temp); failure != nil {
		return nil, errors.Join(err, failure)
	}
	return nil, unbuiltError{err}
}

func (d *folder) fill(f vfs.File, from, size int64) error {
	zeros := make([]byte, min(size-from, fillPiece))
	for offset := from; offset < size; offset += fillPiece {
		if _, err := f.WriteAt(zeros[:min(size-offset, fillPiece)], offset); err != nil {
			return err
		}
		if d.abandoned.Load() {
			return ErrClosed
		}
	}
	defer f.Evict() // cached pages would slow the direct writes down
	return f.Sync()
}

// makeSpare gives a file the next number and a new salt, which disowns all the groups in it.
func (d *folder) makeSpare(from string, size int64) (f *file, err error) {
	// A salt is never 0, which is what unused blocks hold.
	f = &file{number: d.lastNumber + 1, salt: d.host.Rand() | 1, version: d.version, size: size}
	if err := d.fs.Rename(from, d.path(f)); err != nil {
		return nil, err
	}
	d.lastNumber++
	if err := d.fs.SyncDir(d.dir); err != nil {
		return nil, err
	}
	if f.handle, err = d.direct.OpenDirect(d.path(f)); err != nil {
		return nil, err
	}
	return f, nil
}
