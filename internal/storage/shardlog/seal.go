package shardlog

import (
	"errors"
	"slices"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// Sealable reports whether Seal has a file to work on.
func (a *replacer) Sealable() bool {
	_, ok := a.nextToSeal(a.log.view.Load())
	return ok
}

// nextToSeal returns the oldest loose file, if it is committed and old enough. A busy log has none, and is written once.
// In a log without a time, any age will do.
func (a *replacer) nextToSeal(v *view) (i int, ok bool) {
	i = v.nextLoose
	if i < 0 || v.end(i) > v.state.Commit+1 {
		return i, false
	}
	return i, v.state.Time == 0 || v.full[i].time <= v.state.Time-a.log.options.SealAfter.Milliseconds()
}

// Seal rewrites the oldest sealable file without its padding, states and overwritten entries.
// It calls pace between steps, with no lock held, and returns at once if another Seal, a Pack or a Rewrite is running.
// Unless it failed in storing the manifest, a failure leaves the log as it was, and usable.
func (a *replacer) Seal(pace func()) error {
	return a.alone(func() (err error) {
		v := a.log.view.Load()
		if i, ok := a.nextToSeal(v); ok {
			_, err = a.writeAgain(v, i, unedited, pace)
		}
		return err
	})
}

// alone does work that replaces full files, unless other such work is under way.
func (a *replacer) alone(work func() error) error {
	if !a.sealing.CompareAndSwap(false, true) {
		return nil
	}
	defer a.sealing.Store(false)
	return work()
}

// writeAgain puts a sealed file of file i's entries in its place, unless the log has dropped or dated it meanwhile.
func (a *replacer) writeAgain(v *view, i int, edit Edit, pace func()) (replaced bool, err error) {
	old := v.full[i]
	if old.segment {
		return a.rewriteSegment(old, v.end(i), edit, nil, pace)
	}
	sealed := old
	sealed.loose, sealed.sealed, sealed.revision = false, true, old.rewritings()
	if err = a.writeSealed(v, &sealed, v.end(i), edit, pace); overtaken(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return a.replace([]file{old}, sealed, pace)
}

// overtaken reports whether a scan failed because Expire or Reset came first.
func overtaken(err error) bool { return errors.Is(err, ErrExpired) || errors.Is(err, ErrNotWritten) }

// createTemp creates a file under its temporary name. A failure doesn't stop the log.
func (a *replacer) createTemp(f *file) (handle vfs.File, _ error) {
	var createErr error
	err := a.log.change(func(view) error { // after Close, the folder may belong to another Log
		handle, createErr = a.log.options.Scheduled(host.Batch).Create(a.log.path(f.tempName()))
		return nil
	})
	return handle, errors.Join(err, createErr)
}

// writeSealed writes a sealed file under its temporary name, and sets its sizes.
func (a *replacer) writeSealed(v *view, f *file, end uint64, edit Edit, pace func()) error {
	handle, err := a.createTemp(f)
	if err != nil {
		return err
	}
	out := newSpool(handle, 0)
	defer out.release()
	p := a.log.newPieceWriter(out, v.columns, pace)
	defer p.release()
	err = a.log.ScanAs(host.Batch, f.first, end-1, func(e Entry) error {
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
		_ = a.log.unlink(host.Batch, pace, f.tempName()) // if this fails too, the next Open removes it
	}
	return err
}

// replace puts a file that has its temporary name in the place of consecutive ones, if those are still part of the log.
func (a *replacer) replace(old []file, sealed file, pace func()) (replaced bool, _ error) {
	path, temp := a.log.path(sealed.name()), sealed.tempName()
	err := a.log.change(func(v view) error {
		i := v.position(old[0].number)
		if !slices.Equal(v.full[i:min(i+len(old), len(v.full))], old) {
			return nil
		}
		if err := a.log.fs.Rename(a.log.path(temp), path); err != nil {
			return err
		}
		if err := a.log.fs.SyncDir(a.log.dir); err != nil {
			return err
		}
		v.full, replaced = slices.Concat(v.full[:i], []file{sealed}, v.full[i+len(old):]), true
		return a.log.commit(v)
	})
	switch {
	case err != nil:
		return false, err
	case !replaced:
		return false, a.log.unlink(host.Batch, pace, temp)
	case sealed.parts > 0:
		return true, nil
	}
	return true, a.log.remove(host.Batch, pace, old...)
}
