package shardlog

import (
	"errors"
	"slices"
	"sort"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// Sealable reports whether Seal has a file to work on.
func (l *Log) Sealable() bool {
	_, ok := l.nextToSeal(l.view.Load())
	return ok
}

// nextToSeal returns the oldest plain file, if it is committed and old enough. Files are sealed in order.
func (l *Log) nextToSeal(v *view) (i int, ok bool) {
	i = sort.Search(len(v.full), func(i int) bool { return !v.full[i].sealed })
	return i, i < len(v.full) && v.end(i) <= v.state.Commit+1 && v.full[i].time <= v.state.Time-l.options.SealAfter.Milliseconds()
}

// Seal rewrites the oldest sealable file compressed, without its padding, states and overwritten entries.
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
	p := packer{file: old, edit: edit, pace: pace}
	p.file.sealed, p.file.revision = true, old.packings()
	if err = l.pack(&p, v.end(i)); overtaken(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if replaced, err = l.replace(old, p.file); err != nil || !replaced {
		return false, err
	}
	return true, l.remove(host.Batch, pace, old)
}

// overtaken reports whether a scan failed because Expire or Reset came first.
func overtaken(err error) bool { return errors.Is(err, ErrExpired) || errors.Is(err, ErrNotWritten) }

// pack writes a sealed file under its temporary name.
func (l *Log) pack(p *packer, end uint64) error {
	temp := l.path(p.file.name() + vfs.TempSuffix)
	var handle vfs.File
	var createErr error
	err := l.change(func(view) error { // after Close, the folder may belong to another Log
		handle, createErr = l.options.Scheduled(host.Batch).Create(temp)
		return nil
	})
	if err := errors.Join(err, createErr); err != nil {
		return err
	}
	p.scratch = scratchPool.Get().(*scratch)
	defer scratchPool.Put(p.scratch)
	p.entries, p.marks, p.out = p.entries[:0], p.marks[:0], newSpool(handle, 0)
	defer p.out.release()
	if err = l.ScanAs(host.Batch, p.file.first, end-1, p.add); err == nil {
		err = p.finish()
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

// A packer writes entries to a sealed file, in compressed frames.
type packer struct {
	*scratch
	file  file
	out   *spool
	edit  Edit
	pace  func()
	first uint64 // of the entries collected for the next frame
}

func (p *packer) add(e Entry) error {
	if edited := p.edit(e); edited != nil {
		e.Data = edited
	}
	if !fits(e, len(p.entries)) {
		p.flush()
	}
	if len(p.entries) == 0 {
		p.first = e.Index
	}
	p.entries = appendEntry(p.entries, e)
	return p.out.err
}

func (p *packer) flush() {
	if len(p.entries) == 0 {
		return
	}
	p.frames, p.entries = encodeCompressed(p.frames, p.first, p.entries), p.entries[:0]
	frame.Finish(p.frames, p.file.salt)
	p.marks = append(p.marks, mark{first: p.first, offset: p.out.end(), size: int64(len(p.frames))})
	p.out.add(p.frames)
	p.pace()
}

func (p *packer) finish() error {
	p.flush()
	p.file.indexOffset = p.out.end()
	p.out.add(encodeIndex(kindFrameIndex, p.marks, p.file.salt))
	p.file.size = p.out.end()
	p.pace()
	return p.out.sync()
}
