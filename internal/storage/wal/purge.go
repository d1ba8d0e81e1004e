package wal

// Purge has every present file removed once its records are released, where it would otherwise be reused with its old
// bytes still in it. The witness needs no purge, since it keeps no record that is synced. Call Purged until it reports true.
func (l *Log) Purge() {
	files := l.files.all()
	l.files.purgeThrough = files[len(files)-1].number + 1 // a job may be making a spare of an old file
}

// Purged reports whether the files that Purge found are gone. If not it writes a group, which moves the log on to the next.
func (l *Log) Purged() bool {
	if l.files.removedThrough >= l.files.purgeThrough {
		return true
	}
	if l.Err() == nil {
		l.groupWanted = true
		l.wake()
	}
	return false
}

func (s *fileSet) purging(f *file) bool { return f.number <= s.purgeThrough }
