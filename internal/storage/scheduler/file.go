package scheduler

import "example.com/velocity/internal/storage/vfs"

// transferStep is what one step reads or writes, and freeStep what it frees. Each takes about as long as a sync.
const (
	transferStep = 64 << 10
	freeStep     = 512 << 10
)

// A file leaves the kernel nothing to write back or read ahead, which it would do in large operations.
type file struct {
	vfs.File
	fs *fileSystem
}

// WriteAt leaves its bytes in the page cache, as most are soon read again.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.fs.inSteps(int64(len(p)), transferStep, func(limit int64) (int64, error) {
		at := offset + int64(n)
		if limit < int64(len(p)-n) { // so that later steps start on a block
			limit -= at % vfs.BlockSize
		}
		did, err := f.File.WriteAt(p[n:][:limit], at)
		if n += did; err == nil {
			err = f.WriteOut(at, limit)
		}
		return int64(did), err
	})
	f.fs.totals.BytesWritten.Add(int64(n))
	return n, err
}

// ReadAt takes no turn for what is in the page cache, and adds nothing to that.
func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && f.ReadCachedAt(p[n:min(n+transferStep, len(p))], offset+int64(n)) == nil {
		n = min(n+transferStep, len(p))
	}
	cached := n
	err = f.fs.inSteps(int64(len(p)-n), transferStep, func(limit int64) (int64, error) {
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

func (f *file) Sync() error { return f.fs.once(f.File.Sync) }

func (f *file) Truncate(to int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	if to >= size || to < 0 {
		return f.File.Truncate(to)
	}
	return f.fs.inSteps(size-to, freeStep, func(limit int64) (int64, error) {
		if err := f.File.Truncate(size - limit); err != nil {
			return 0, err
		}
		size -= limit
		f.fs.totals.BytesFreed.Add(limit)
		return limit, nil
	})
}
