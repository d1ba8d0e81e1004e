package scheduler

import (
	"io/fs"
	"sync"

	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// transferStep is what one step reads or writes, and freeStep what it frees. Each takes about as long as a sync.
	transferStep = 64 << 10
	freeStep     = 512 << 10
	// bounceSize holds the longest stride, the scrap after it, and the rest of the blocks at its ends.
	bounceSize = (idleStride + 1) * transferStep
)

// Direct I/O passes through a bounce buffer where the caller's memory or range isn't aligned.
var bounceBuffers = sync.Pool{New: func() any { return (*[bounceSize]byte)(vfs.AlignedBuffer(bounceSize)[:bounceSize]) }}

// A file takes any offset, length and memory, although the one inside it bypasses the cache.
type file struct {
	vfs.File
	fs   *fileSystem
	mode sync.RWMutex // held for writing while the cache isn't bypassed
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	err = f.fs.inSteps(int64(len(p)), transferStep, func(limit int64) (int64, error) {
		at := offset + int64(n)
		if limit < int64(len(p)-n) { // so that later steps start on a block
			limit -= at % vfs.BlockSize
		}
		did, err := f.write(p[n:][:limit], at)
		n += did
		return int64(did), err
	})
	f.fs.totals.BytesWritten.Add(int64(n))
	return n, err
}

// write sends whole blocks to the disk, and the parts of a block at either end to the cache.
func (f *file) write(p []byte, offset int64) (n int, err error) {
	head := min(len(p), int(-offset&(vfs.BlockSize-1)))
	tail := len(p) - (len(p)-head)%vfs.BlockSize
	for _, end := range [...]int{head, tail, len(p)} {
		if end == n || err != nil {
			continue
		}
		write := f.writeBlocks
		if end-n < vfs.BlockSize {
			write = f.writeToCache
		}
		var did int
		did, err = write(p[n:end], offset+int64(n))
		n += did
	}
	return n, err
}

func (f *file) writeBlocks(p []byte, offset int64) (int, error) {
	if !vfs.Aligned(p) {
		bounce := bounceBuffers.Get().(*[bounceSize]byte)
		defer bounceBuffers.Put(bounce)
		p = append(bounce[:0], p...)
	}
	f.mode.RLock()
	defer f.mode.RUnlock()
	return f.File.WriteAt(p, offset)
}

func (f *file) writeToCache(p []byte, offset int64) (int, error) {
	f.mode.Lock()
	defer f.mode.Unlock()
	f.File.BypassCache(false)
	defer f.File.BypassCache(true)
	return f.File.WriteAt(p, offset)
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	err = f.fs.inSteps(int64(len(p)), transferStep, func(limit int64) (int64, error) {
		did, err := f.read(p[n:][:limit], offset+int64(n))
		n += did
		return int64(did), err
	})
	f.fs.totals.BytesRead.Add(int64(n))
	return n, err
}

func (f *file) read(p []byte, offset int64) (int, error) {
	f.mode.RLock()
	defer f.mode.RUnlock()
	skip := int(offset % vfs.BlockSize)
	if skip == 0 && len(p)%vfs.BlockSize == 0 && vfs.Aligned(p) {
		return f.File.ReadAt(p, offset)
	}
	bounce := bounceBuffers.Get().(*[bounceSize]byte)
	defer bounceBuffers.Put(bounce)
	n, err := f.File.ReadAt(bounce[:frame.Padded(skip+len(p))], offset-int64(skip))
	if n = copy(p, bounce[min(skip, n):n]); n == len(p) {
		return n, nil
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

// There is no cache to read from or to advise.

func (*file) ReadCachedAt([]byte, int64) error { return vfs.ErrWouldBlock }
func (*file) ExpectRandomReads()               {}
func (*file) BypassCache(bool)                 {}
