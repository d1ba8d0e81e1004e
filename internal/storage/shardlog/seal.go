package shardlog

import (
	"errors"
	"slices"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// Sealable reports whether Seal has a file to work on.
func (l *Log) Sealable() bool {
	_, ok := l.nextToSeal(l.view.Load())
	return ok
}

// nextToSeal returns the oldest loose file, if it is committed and old enough. A busy log has none, and is written once.
// In a log without a time, any age will do.
func (l *Log) nextToSeal(v *view) (i int, ok bool) {
	i = v.nextLoose
	if i < 0 || v.end(i) > v.state.Commit+1 {
		return i, false
	}
	return i, v.state.Time == 0 || v.full[i].time <= v.state.Time-l.options.SealAfter.Milliseconds()
}

// Seal rewrites the oldest sealable file without its padding, states and overwritten entries.
// It calls pace between steps, with no lock held, and returns at once if another Seal is running.
// Unless it failed in storing the manifest, a failure leaves the log as it was, and usable.
func (l *Log) Seal(pace func()) error {
	v := l.view.Load()
	i, ok := l.nextToSeal(v)
	if !ok || !l.sealing.CompareAndSwap(false, true) {
		return nil
	}
	defer l.sealing.Store(false)
	_, err := l.repack(v, i, func(Entry) []byte { return nil }, pace)
	return err
}

// repack puts a sealed file of file i's entries in its place, unless the log has dropped or dated it meanwhile.
func (l *Log) repack(v *view, i int, edit Edit, pace func()) (replaced bool, err error) {
	old := v.full[i]
	sealed := old
	sealed.loose, sealed.sealed, sealed.revision = false, true, old.packings()
	if err = l.pack(&sealed, v.end(i), edit, pace); overtaken(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if replaced, err = l.replace(old, sealed); err != nil || !replaced {
		return false, err
	}
	return true, l.remove(host.Batch, pace, old)
}

// overtaken reports whether a scan failed because Expire or Reset came first.
func overtaken(err error) bool { return errors.Is(err, ErrExpired) || errors.Is(err, ErrNotWritten) }

// pack writes a sealed file under its temporary name, and sets its sizes.
func (l *Log) pack(f *file, end uint64, edit Edit, pace func()) error {
	temp := l.path(f.name() + vfs.TempSuffix)
	var handle vfs.File
	var createErr error
	err := l.change(func(view) error { // after Close, the folder may belong to another Log
		handle, createErr = l.options.Scheduled(host.Batch).Create(temp)
		return nil
	})
	if err := errors.Join(err, createErr); err != nil {
		return err
	}
	out := newSpool(handle, 0)
	defer out.release()
	p := newPacker(out)
	defer p.release()
	err = l.ScanAs(host.Batch, f.first, end-1, func(e Entry) error {
		if edited := edit(e); edited != nil {
			e.Data = edited
		}
		if p.add(e) {
			pace()
		}
		return out.err
	})
	if err == nil {
		p.flush()
		f.indexOffset = out.end()
		out.add(encodeIndex(p.marks, f.salt))
		f.size = out.end()
		pace()
		err = out.sync()
	}
	if err = errors.Join(err, handle.Close()); err != nil {
		_ = l.change(func(view) error { return l.fs.RemoveAll(temp) }) // if this fails too, the next Open removes it
	}
	return err
}

// replace puts a sealed file in the place of an older one, if that is still part of the log.
func (l *Log) replace(old, sealed file) (replaced bool, err error) {
	path := l.path(sealed.name())
	err = l.change(func(v view) error {
		i := slices.Index(v.full, old)
		if i < 0 {
			return l.fs.RemoveAll(path + vfs.TempSuffix)
		}
		if err := l.fs.Rename(path+vfs.TempSuffix, path); err != nil {
			return err
		}
		if err := l.fs.SyncDir(l.dir); err != nil {
			return err
		}
		v.full = slices.Clone(v.full)
		v.full[i], replaced = sealed, true
		return l.commit(v)
	})
	return replaced, err
}
