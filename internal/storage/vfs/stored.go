package vfs

import "io"

// storedStep takes about half a millisecond. The system's own read-ahead can be 8 MiB, which holds up every node on the disk.
const storedStep = 512 << 10

// Stored reads a file that an earlier process may have left unsynced, from its start to its end. What it gives is durable.
// One goroutine at a time may use it.
func Stored(f File) (*io.SectionReader, error) {
	if err := f.Sync(); err != nil {
		return nil, err
	}
	f.Evict()
	f.ExpectRandomReads()
	size, err := f.Size()
	return io.NewSectionReader(&stepReader{file: f, size: size, step: make([]byte, 0, min(size, storedStep))}, 0, size), err
}

// A stepReader keeps the last step that it has read.
type stepReader struct {
	file     File
	size, at int64
	step     []byte
}

// ReadAt must stay within the size.
func (r *stepReader) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		next := offset + int64(n)
		if next < r.at || next >= r.at+int64(len(r.step)) {
			read, err := r.file.ReadAt(r.step[:min(r.size-next, storedStep)], next)
			r.at, r.step = next, r.step[:read]
			if read == 0 {
				return n, err
			}
		}
		n += copy(p[n:], r.step[next-r.at:])
	}
	return n, nil
}
