package shardlog

import (
	"errors"
	"io/fs"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// Reset drops all entries and stores a state, in one atomic, durable step. The log goes on after index, of that term.
func (l *Log) Reset(index, term uint64, s State) error {
	var obsolete []file
	err := l.change(func(v view) error {
		if err := v.admit(nil, s); err != nil {
			return err
		}
		obsolete = append([]file{v.active}, v.full...)
		v.seq, v.last, v.terms, v.full = v.seq+1, index, []termRun{{index, term}}, nil
		v.setState(s)
		return l.startFile(v)
	})
	if err != nil {
		return err
	}
	return l.remove(host.Urgent, func() {}, obsolete...)
}

// Expire drops the oldest files that are known to be older than a log time, and whose entries are all committed and
// below keepFrom. It never drops the active file.
func (l *Log) Expire(before int64, keepFrom uint64) error {
	return l.drop(func(f *file) bool { return f.time < before }, keepFrom)
}

// Trim is Expire for files of any age.
func (l *Log) Trim(keepFrom uint64) error { return l.drop(func(*file) bool { return true }, keepFrom) }

func (l *Log) drop(isOld func(*file) bool, keepFrom uint64) error {
	var obsolete []file
	err := l.change(func(v view) error {
		n := 0
		for n < len(v.full) && isOld(&v.full[n]) && v.end(n) <= min(keepFrom, v.state.Commit+1) {
			n++
		}
		if n == 0 {
			return nil
		}
		l.expiring.Add(1)
		obsolete, v.full = v.full[:n], v.full[n:]
		v.terms = v.terms[v.runsBefore(v.first())-1:]
		return l.commit(v)
	})
	if obsolete != nil {
		defer l.expiring.Add(-1)
	}
	if err != nil {
		return err
	}
	return l.remove(host.Batch, func() {}, obsolete...)
}

// remove frees files that the manifest no longer lists.
func (l *Log) remove(p host.Priority, pace func(), obsolete ...file) error {
	var names []string
	for i := range obsolete {
		names = append(names, obsolete[i].names()...)
	}
	return l.unlink(p, pace, names...)
}

// unlink frees files in small steps. Appends wait only for the unlinking.
// A file that stays stops the log, so that the next Open removes it.
func (l *Log) unlink(p host.Priority, pace func(), names ...string) (unfreed error) {
	for _, name := range names {
		path := l.path(name)
		handle, err := l.options.Scheduled(p).Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return l.change(func(view) error { return err })
		}
		// After Close, the folder may belong to another Log.
		if err := l.change(func(view) error { return l.plain.Remove(path) }); err != nil {
			return errors.Join(err, handle.Close())
		}
		if !l.Archive.freeLater(handle) {
			unfreed = errors.Join(unfreed, vfs.Shrink(handle, pace), handle.Close())
		}
	}
	return unfreed
}
