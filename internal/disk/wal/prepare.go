package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
)

const (
	minSpares = 2 // below this, new files are made
	maxSpares = 6 // above this, free files are removed
	// fullDiskPause is how long the preparer rests after finding no room for a new file.
	fullDiskPause = time.Second
)

// zeros is one paced piece of a new file.
var zeros [128 << 10]byte

func (l *Log) wakePreparerLocked() {
	s := &l.files
	if l.err == nil && !l.preparing && (len(s.stale) > 0 || s.oldestIsFree() || len(s.spare) < minSpares) {
		l.preparing = true
		l.cfg.Host.Go(host.Stream, l.prepare)
	}
}

// prepare is the job that keeps spare files ready. It does one chore, and runs again if there are more.
func (l *Log) prepare() {
	l.mu.Lock()
	chore := l.nextChoreLocked()
	l.mu.Unlock()

	err := chore()
	if errors.Is(err, syscall.ENOSPC) { // the files that exist still work
		l.cfg.Host.After(fullDiskPause, func() { l.endChore(nil) })
		return
	}
	l.endChore(err)
}

func (l *Log) endChore(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failLocked(fmt.Errorf("write-ahead log: prepare a file: %w", err))
	}
	l.preparing = false
	l.wakePreparerLocked()
}

func (l *Log) nextChoreLocked() func() error {
	s := &l.files
	switch {
	case len(s.stale) > 0:
		handle := s.stale[0]
		s.stale = s.stale[1:]
		return handle.Close
	case !s.oldestIsFree():
		size := s.wantedSize
		return func() error { return l.create(size, l.pace) }
	case s.purging(s.full[0]):
		oldest := s.takeOldest()
		return func() error { return l.discard(oldest) }
	case len(s.spare) >= maxSpares || s.full[0].size > 2*s.maxSize:
		oldest := s.takeOldest()
		return func() error { return l.remove(oldest) }
	default:
		oldest, size := s.takeOldest(), s.wantedSize
		return func() error { return l.reuse(oldest, size) }
	}
}

func (l *Log) pace() { l.cfg.Host.Pace(host.Stream) }

// changeFolder runs change unless the log has stopped: after Close, the folder may belong to another Log.
func (l *Log) changeFolder(change func() error) error {
	l.folderMu.Lock()
	defer l.folderMu.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	return change()
}

func (l *Log) remove(free *file) error {
	return vfs.With(l.cfg.FS, l.path(free), func(f vfs.File) error {
		if err := l.changeFolder(func() error { return l.cfg.FS.Remove(l.path(free)) }); err != nil {
			return err
		}
		return vfs.Shrink(f, l.pace)
	})
}

// reuse turns a free file into a spare. It extends a small one, since replacing it would free blocks, which can stall the disk.
func (l *Log) reuse(free *file, size int64) error {
	if free.size >= size {
		return l.changeFolder(func() error { return l.addSpare(l.path(free), free.size) })
	}
	return l.build(free.size, size, l.pace, func(temp string) (vfs.File, error) {
		if err := l.cfg.FS.Rename(l.path(free), temp); err != nil {
			return nil, err
		}
		return l.cfg.FS.Open(temp)
	})
}

func (l *Log) create(size int64, pace func()) error { return l.build(0, size, pace, l.cfg.FS.Create) }

// build makes a spare of the file that open puts at a temporary path, by filling it with zeros from one offset to another.
// Only real writes give it blocks that a later sync needn't record as used.
func (l *Log) build(from, size int64, pace func(), open func(temp string) (vfs.File, error)) error {
	temp := filepath.Join(l.cfg.Dir, fmt.Sprintf("%016x%s", l.cfg.Host.Rand(), vfs.TempSuffix))
	var f vfs.File
	err := l.changeFolder(func() (err error) {
		f, err = open(temp)
		return err
	})
	if err != nil {
		return err
	}
	if err = errors.Join(l.fill(f, from, size, pace), f.Close()); err == nil {
		err = l.changeFolder(func() error { return l.addSpare(temp, size) })
	}
	if err != nil {
		_ = l.cfg.FS.Remove(temp) // if this fails too, the next Open removes it
	}
	return err
}

func (l *Log) fill(f vfs.File, from, size int64, pace func()) error {
	for offset := from; offset < size; offset += int64(len(zeros)) {
		piece := zeros[:min(int64(len(zeros)), size-offset)]
		if _, err := f.WriteAt(piece, offset); err != nil {
			return err
		}
		f.WriteBack(offset, int64(len(piece)))
		pace()
		if err := l.Err(); err != nil {
			return err
		}
	}
	defer f.Evict() // cached pages would slow the direct writes down
	return f.Sync()
}

// addSpare gives a file the next number and a new salt, which disowns all the groups in it.
func (l *Log) addSpare(from string, size int64) (err error) {
	// Only the preparer uses lastNumber. A salt is never 0, which is what unused blocks hold.
	f := &file{number: l.files.lastNumber + 1, salt: l.cfg.Host.Rand() | 1, size: size}
	if err := l.cfg.FS.Rename(from, l.path(f)); err != nil {
		return err
	}
	l.files.lastNumber++
	if err := l.cfg.FS.SyncDir(l.cfg.Dir); err != nil {
		return err
	}
	if f.handle, err = l.cfg.FS.OpenDirect(l.path(f)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files.spare = append(l.files.spare, f)
	return nil
}

func (l *Log) path(f *file) string { return filepath.Join(l.cfg.Dir, f.name()) }
