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
	case s.oldestIsFree():
		oldest := s.full[0]
		reuse := oldest.size >= s.wantedSize && oldest.size <= 2*s.maxSize && len(s.spare) < maxSpares
		return func() error { return l.retire(oldest, reuse) }
	default:
		size := s.wantedSize
		return func() error { return l.create(size, func() { l.cfg.Host.Pace(host.Stream) }) }
	}
}

// changeFolder runs change unless the log has stopped: after Close, the folder may belong to another Log.
func (l *Log) changeFolder(change func() error) error {
	l.folderMu.Lock()
	defer l.folderMu.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	return change()
}

// retire turns the oldest file into a spare, or removes it.
func (l *Log) retire(oldest *file, reuse bool) error {
	return l.changeFolder(func() error {
		l.mu.Lock()
		l.files.takeOldest()
		l.mu.Unlock()
		if reuse {
			return l.addSpare(l.path(oldest), oldest.size)
		}
		return l.cfg.FS.Remove(l.path(oldest))
	})
}

// create makes a spare file. Only real writes give it blocks that a later sync needn't record as used.
func (l *Log) create(size int64, pace func()) error {
	temp := filepath.Join(l.cfg.Dir, fmt.Sprintf("%016x%s", l.cfg.Host.Rand(), vfs.TempSuffix))
	var f vfs.File
	err := l.changeFolder(func() (err error) {
		f, err = l.cfg.FS.Create(temp)
		return err
	})
	if err != nil {
		return err
	}
	if err = errors.Join(l.fill(f, size, pace), f.Close()); err == nil {
		err = l.changeFolder(func() error { return l.addSpare(temp, size) })
	}
	if err != nil {
		_ = l.cfg.FS.Remove(temp) // if this fails too, the next Open removes it
	}
	return err
}

func (l *Log) fill(f vfs.File, size int64, pace func()) error {
	for offset := int64(0); offset < size; offset += int64(len(zeros)) {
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
