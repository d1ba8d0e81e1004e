package scheduler

import (
	"cmp"
	"errors"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// transferStep is what one step reads or writes, and freeStep what it frees. Each takes about as long as a sync.
	transferStep = 64 << 10
	freeStep     = 512 << 10
	// A job may write aheadBy while as much is on its way to the disk.
	aheadBy = 2 << 20
)

// A file leaves the kernel nothing to write back or read ahead, which it would do in large operations.
// One goroutine at a time may write it.
type file struct {
	vfs.File
	fs          *fileSystem
	keepsCached bool

	from, to int64 // what is only in the page cache, and not yet on its way
	leaving  *task
	err      error // of what has left
}

// WriteAt leaves its bytes in the page cache, from where they go on to the disk while the job computes.
// It gives the kernel a step at a time, since that keeps a larger write together, and would write it out as one.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		if at := offset + int64(n); at != f.to {
			err = f.send()
			f.from, f.to = at, at
			continue
		}
		if n > 0 {
			thread.Yield() // a step takes about as long as a job may keep its core
		}
		var did int
		did, err = f.File.WriteAt(p[n:min(n+int(transferStep-f.to%transferStep), len(p))], f.to)
		if n, f.to = n+did, f.to+int64(did); err == nil && f.to-f.from >= aheadBy {
			err = f.send()
		}
	}
	f.fs.totals.BytesWritten.Add(int64(n))
	return n, err
}

// send has what is written follow what is on its way.
func (f *file) send() error {
	if err := f.settle(); err != nil {
		return err
	}
	at := f.from &^ (transferStep - 1)
	if f.from < f.to {
		f.leaving = f.fs.start(timeline.Write, f.to-at, transferStep, func(limit int64) (int64, error) {
			at += limit
			return limit, f.writeOut(at-limit, limit)
		})
	}
	f.from = f.to
	return nil
}

// KeepCached says that requests will read what is written.
func (f *file) KeepCached() { f.keepsCached = true }

// writeOut keeps the log and the runs in the cache, as they are soon read again. What else a batch job writes would
// only fill it, and reclaiming memory holds requests up.
func (f *file) writeOut(offset, size int64) error {
	if f.fs.priority == host.Batch && !f.keepsCached {
		defer f.Forget(offset, size)
	}
	return f.WriteOut(offset, size)
}

func (f *file) settle() error {
	f.err, f.leaving = cmp.Or(f.err, f.leaving.wait()), nil
	return f.err
}

func (f *file) Sync() error {
	if err := cmp.Or(f.send(), f.settle()); err != nil {
		return err
	}
	return f.fs.once(timeline.SyncFile, f.File.Sync)
}

func (f *file) Close() error { return errors.Join(f.settle(), f.File.Close()) }

// ReadAt takes no turn for what is in the page cache, and adds nothing to that.
func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && f.ReadCachedAt(p[n:min(n+transferStep, len(p))], offset+int64(n)) == nil {
		n = min(n+transferStep, len(p))
	}
	cached := n
	err = f.fs.inSteps(timeline.Read, int64(len(p)-n), transferStep, func(limit int64) (int64, error) {
		did, err := f.File.ReadAt(p[n:][:limit], offset+int64(n))
		n += did
		return int64(did), err
	})
	if n > cached {
		f.Forget(offset+int64(cached), int64(n-cached))
		f.fs.totals.BytesRead.Add(int64(n - cached))
	}
	return n, err
}

func (f *file) Truncate(to int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	if to >= size || to < 0 {
		return f.File.Truncate(to)
	}
	return f.fs.inSteps(timeline.Free, size-to, freeStep, func(limit int64) (int64, error) {
		if err := f.File.Truncate(size - limit); err != nil {
			return 0, err
		}
		size -= limit
		f.fs.totals.BytesFreed.Add(limit)
		return limit, nil
	})
}
