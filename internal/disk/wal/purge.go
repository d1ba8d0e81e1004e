package wal

// Purge has every present file removed once its records are released, where it would otherwise be reused with its old
// bytes still in it. Call Purged until it reports true.
func (l *Log) Purge() {
	l.mu.Lock()
	defer l.mu.Unlock()
	files := l.files.all()
	l.files.purgeThrough = files[len(files)-1].number + 1 // the preparer may be making a spare of an old file
}

// Purged reports whether the files that Purge found are gone. If not it writes a group, which moves the log on to the next.
func (l *Log) Purged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.files.removedThrough >= l.files.purgeThrough {
		return true
	}
	l.wakeFlusherLocked()
	return false
}

func (s *fileSet) purging(f *file) bool { return f.number <= s.purgeThrough }

// discard removes a free file for good.
func (l *Log) discard(free *file) error {
	if err := l.remove(free); err != nil {
		return err
	}
	if err := l.changeFolder(func() error { return l.cfg.FS.SyncDir(l.cfg.Dir) }); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files.removedThrough = free.number
	return nil
}
