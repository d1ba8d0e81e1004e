package wal

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/host"
)

const (
	minSpares = 2 // below this, new files are made
	maxSpares = 6 // above this, free files are removed
	// fullDiskPause is how long the log waits after finding no room for a new file.
	fullDiskPause = time.Second
)

// prepareIfDue starts the next chore that keeps spare files ready, unless one is under way.
func (l *Log) prepareIfDue() {
	s, d, size := &l.files, l.folder, l.files.wantedSize
	diskFull := l.cfg.Host.Now() < s.fullUntil
	if diskFull {
		size = 0 // files are reused as they are
	}
	switch {
	case l.Err() != nil || l.preparing:
	case len(s.stale) > 0:
		handles := s.stale
		s.stale = nil
		l.startChore(func() (*file, error) { return nil, closeAll(handles) })
	case !s.oldestIsFree():
		if len(s.spare) < minSpares && !diskFull {
			l.startChore(func() (*file, error) { return d.create(size) })
		}
	case s.purging(s.full[0]):
		oldest := s.takeOldest()
		s.discarding = oldest.number
		l.startChore(func() (*file, error) { return nil, d.discard(oldest) })
	case len(s.spare) >= maxSpares || s.full[0].size > 2*s.maxSize:
		oldest := s.takeOldest()
		l.startChore(func() (*file, error) { return nil, d.remove(oldest) })
	default:
		oldest := s.takeOldest()
		l.startChore(func() (*file, error) { return d.reuse(oldest, size) })
	}
}

func (l *Log) startChore(chore func() (spare *file, err error)) {
	l.preparing = true
	h := l.cfg.Host
	h.Go(host.Stream, func() {
		spare, err := chore()
		h.After(0, func() { l.endChore(spare, err) })
	})
}

func (l *Log) endChore(spare *file, err error) {
	s := &l.files
	switch {
	case errors.Is(err, ErrClosed):
	case errors.Is(err, syscall.ENOSPC) && errors.As(err, new(unbuiltError)): // the files that exist still work
		s.fullUntil = l.cfg.Host.Now() + fullDiskPause
	case err != nil: // a file may be left that a purge would miss, and only Open finds it again
		l.fail(fmt.Errorf("write-ahead log: prepare a file: %w", err))
	case spare != nil:
		s.spare = append(s.spare, spare)
	default:
		s.removedThrough = max(s.removedThrough, s.discarding)
	}
	l.preparing, s.discarding = false, 0
	l.prepareIfDue()
	l.wake() // Close may be waiting
}
