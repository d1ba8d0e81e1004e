package scheduler

import (
	"errors"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/storage/vfs"
)

// A fileSystem is the disk as jobs of one priority see it. The calls that it doesn't define take no turn.
type fileSystem struct {
	vfs.FS
	scheduler *Scheduler
	priority  host.Priority
	totals    Totals
}

func (fs *fileSystem) Create(path string) (vfs.File, error) { return fs.wrap(fs.FS.Create(path)) }
func (fs *fileSystem) Open(path string) (vfs.File, error)   { return fs.wrap(fs.FS.Open(path)) }

func (fs *fileSystem) OpenDirect(path string) (vfs.File, error) {
	return fs.wrap(fs.FS.OpenDirect(path))
}

func (fs *fileSystem) wrap(plain vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	plain.ExpectRandomReads()
	return &file{File: plain, fs: fs}, nil
}

func (fs *fileSystem) Rename(from, to string) error {
	return fs.once(timeline.ChangeName, func() error { return fs.FS.Rename(from, to) })
}

func (fs *fileSystem) SyncDir(dir string) error {
	return fs.once(timeline.SyncFolder, func() error { return fs.FS.SyncDir(dir) })
}

// Remove unlinks a file, and then frees it in steps unless it has another name. Where freed blocks are discarded, a large file at once stalls the disk.
func (fs *fileSystem) Remove(path string) error {
	f, err := fs.Open(path)
	if err != nil { // it is a folder, or Remove will say what is wrong
		return fs.once(timeline.ChangeName, func() error { return fs.FS.Remove(path) })
	}
	if err = fs.once(timeline.ChangeName, func() error { return fs.FS.Remove(path) }); err == nil && !f.HasMoreNamesThan(0) {
		err = f.Truncate(0)
	}
	return errors.Join(err, f.Close())
}

// once does something as one step.
func (fs *fileSystem) once(op timeline.Operation, do func() error) error {
	t := &task{operation: op, steps: 1, light: true}
	t.advance = func(int64) bool {
		t.err = do()
		fs.totals.Steps.Add(1)
		return true
	}
	fs.scheduler.start(fs.priority, t)
	return t.wait()
}

// inSteps has do work through a size. Each call gets a limit, which is all that is left or whole units, and says how much it did.
func (fs *fileSystem) inSteps(op timeline.Operation, size, unit int64, do func(limit int64) (int64, error)) error {
	return fs.start(op, size, unit, do).wait()
}

// start is inSteps without the wait.
func (fs *fileSystem) start(op timeline.Operation, size, unit int64, do func(limit int64) (int64, error)) *task {
	if size <= 0 {
		return nil
	}
	t := &task{operation: op, steps: max(1, (size+unit/2)/unit)}
	t.light = t.steps == 1 && fs.priority == host.Urgent
	t.advance = func(stride int64) bool {
		limit := stride * unit
		if size < limit+unit/2 { // a scrap isn't worth a step of its own
			limit = size
		}
		var did int64
		did, t.err = do(limit)
		size -= did
		fs.totals.Steps.Add(1)
		return size <= 0 || t.err != nil
	}
	fs.scheduler.start(fs.priority, t)
	return t
}
