package runs

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/storage/vfs"
)

// A young run is soon merged, and can be made again from the log. So it may be held in RAM, and never reach the disk.
// The manifest lists only the runs before the first that is held. See journal/held-runs.md.

// leastHeldAtOnce runs must fit in the room: those of a merge, and two that come while it runs.
const leastHeldAtOnce = leastMerged + 2

// A Holding says which new runs are held. The zero one holds none.
type Holding struct {
	Least int64 // the bytes of a run that is worth it
	Room  int64 // for all of a folder's held runs
}

// takes reports whether a run of about some size is held, beside so many bytes of others.
func (h Holding) takes(size, held int64) bool {
	return size >= max(h.Least, 1) && size <= h.Room/leastHeldAtOnce && held+size <= h.Room
}

// heldBytes counts the RAM of a folder's held runs.
type heldBytes struct{ now, most atomic.Int64 }

func (h *heldBytes) add(bytes int64) {
	now := h.now.Add(bytes)
	for most := h.most.Load(); now > most && !h.most.CompareAndSwap(most, now); {
		most = h.most.Load()
	}
}

// Held returns the bytes that held runs take, and the most that they have ever taken.
func (f *Folder) Held() (now, most int64) { return f.held.now.Load(), f.held.most.Load() }

// IsHeld reports that the run is in RAM only.
func (r *Run) IsHeld() bool { return r.held != nil }

// Saved returns the runs before the first that is held.
func (s Set) Saved() Set { return s.until((*Run).IsHeld) }

// A heldFile has a held run's bytes. One goroutine appends them all, and then any may read them.
type heldFile struct {
	count     *heldBytes
	chunks    [][]byte
	chunkSize int64
	size      int64
}

var _ vfs.File = (*heldFile)(nil)

// newHeldFile returns an empty one that is to have about some size.
func (f *Folder) newHeldFile(size int64) *heldFile {
	const leastChunks, largestChunk = 16, 2 << 20
	return &heldFile{count: &f.held, chunkSize: min(size/leastChunks&^(vfs.BlockSize-1)+vfs.BlockSize, largestChunk)}
}

func (h *heldFile) at(offset int64) []byte { return h.chunks[offset/h.chunkSize][offset%h.chunkSize:] }

func (h *heldFile) WriteAt(p []byte, offset int64) (n int, _ error) {
	if offset != h.size {
		return 0, errors.ErrUnsupported
	}
	for n < len(p) {
		if h.size%h.chunkSize == 0 {
			h.chunks = append(h.chunks, offheap.Make[byte](offheap.ForJobs, int(h.chunkSize)))
			h.count.add(h.chunkSize)
		}
		copied := copy(h.at(h.size), p[n:])
		n, h.size = n+copied, h.size+int64(copied)
	}
	return n, nil
}

func (h *heldFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	if offset < 0 || offset+int64(len(p)) > h.size {
		return 0, io.EOF
	}
	for n < len(p) {
		n += copy(p[n:], h.at(offset+int64(n)))
	}
	return n, nil
}

func (h *heldFile) ReadCachedAt(p []byte, offset int64) error {
	_, err := h.ReadAt(p, offset)
	return err
}

// free gives the memory back. Close doesn't, so that a writer and any scans can share the file.
func (h *heldFile) free() {
	for _, chunk := range slices.Backward(h.chunks) {
		offheap.Free(chunk)
	}
	h.count.add(-h.chunkSize * int64(len(h.chunks)))
	h.chunks, h.size = nil, 0
}

func (h *heldFile) Size() (int64, error)      { return h.size, nil }
func (*heldFile) Truncate(int64) error        { return errors.ErrUnsupported }
func (*heldFile) Close() error                { return nil }
func (*heldFile) Sync() error                 { return nil }
func (*heldFile) WriteOut(int64, int64) error { return nil }
func (*heldFile) Descriptor() int             { return -1 }
func (*heldFile) HasMoreNamesThan(int) bool   { return false }
func (*heldFile) ExpectRandomReads()          {}
func (*heldFile) Forget(int64, int64)         {}
func (*heldFile) Evict()                      {}
