package tiers

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"example.com/velocity/internal/counters/ribbon"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// A file is pages, a filter, zeros, and a trailer.
type file struct {
	filter atomic.Pointer[ribbon.Filter] // as much of it as is in RAM, or nil

	folder   *Folder
	dir      string
	number   uint64
	pages    uint64 // its tier's, and any that the last has spilled into
	shape    ribbon.Shape
	checksum uint32 // of all that follows its filter, by which the manifest knows it
	trailer  trailer
	handle   vfs.File
	users    atomic.Int32 // tiers
	listed   atomic.Bool  // the manifest names it
}

// A trailer is the checksum of each band of the filter, that of the pages' checksums, magic and the format's version.
type trailer [20]byte

const (
	magic               = "VID"
	pagesSumAt, magicAt = 12, 16
	// stepSize is how much is written or scanned at once.
	stepSize = 256 << 10
)

func (f *file) path() string {
	return filepath.Join(f.dir, fmt.Sprintf("%012d%s", f.number, runs.IDFileSuffix))
}

func (f *file) filterAt() int64 { return int64(f.pages) * pageSize }

func (f *file) filterEnd() int64 { return f.filterAt() + f.shape.PlaneBytes()*int64(f.shape.Planes) }

// size is whole blocks, so that writing over a spare reads nothing.
func (f *file) size() int64 {
	return (f.filterEnd() + int64(len(f.trailer)) + pageSize - 1) / pageSize * pageSize
}

// open blocks.
func (f *file) open() (err error) {
	if f.handle, err = f.openOn(f.folder.disk.FS); err != nil {
		return err
	}
	f.handle.ExpectRandomReads()
	if err := f.readTrailer(); err != nil {
		return errors.Join(err, f.handle.Close())
	}
	f.folder.disk.NoteOpen(1)
	return nil
}

func (f *file) openOn(files vfs.FS) (vfs.File, error) {
	handle, err := files.Open(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return handle, err
}

func (f *file) readTrailer() error {
	tail := make([]byte, f.size()-f.filterEnd())
	size, err := f.handle.Size()
	if err == nil && size == f.size() {
		_, err = f.handle.ReadAt(tail, f.filterEnd())
	}
	f.trailer = trailer(tail[len(tail)-len(f.trailer):])
	if err == nil && (size != f.size() || vfs.Checksum(0, tail) != f.checksum) {
		return vfs.Damaged(f.path(), "it isn't the file that the manifest names")
	}
	return err
}

func (f *file) release() {
	if f.users.Add(-1) > 0 {
		return
	}
	f.folder.disk.Host.Go(host.Stream, func() {
		f.setFilter(nil)
		linked := f.handle.HasMoreNamesThan(1)
		_ = f.handle.Close() // it was only read
		if !f.listed.Load() {
			f.folder.disk.Recycle(f.path(), f.size(), linked)
		}
		f.folder.disk.NoteOpen(-1)
	})
}

// planes counts those that are in RAM.
func (f *file) planes() int {
	if filter := f.filter.Load(); filter != nil {
		return filter.Planes
	}
	return 0
}

// setFilter frees the former one, once no probe can be using it. A batch of probes takes microseconds, and never blocks.
func (f *file) setFilter(next *ribbon.Filter) {
	if next != nil {
		f.folder.memory.Add(next.Bytes())
	}
	former := f.filter.Swap(next)
	if former == nil {
		return
	}
	for f.users.Load() > 0 && f.folder.probing.Load() > 0 {
		runtime.Gosched()
	}
	f.folder.memory.Add(-former.Bytes())
	former.Free()
}

// loadFilter puts so many planes in RAM. It blocks.
func (f *file) loadFilter(job Job, planes int) error {
	if planes == 0 {
		f.setFilter(nil)
		return nil
	}
	handle, err := f.openOn(f.folder.disk.Paced(job.Priority))
	if err != nil {
		return err
	}
	defer handle.Close() // it is only read
	filter := ribbon.New(f.shape, planes)
	bands := filter.Bands()
	if err := f.readBands(job, handle, len(bands), func(band int, offset int64) []byte { return bands[band][offset:] }); err != nil {
		filter.Free()
		return err
	}
	filter.Narrow(planes)
	f.setFilter(filter)
	return nil
}

// readBands reads and checks the filter's first bands. room says where the part at some offset of a band goes.
func (f *file) readBands(job Job, handle vfs.File, bands int, room func(band int, offset int64) []byte) error {
	at := f.filterAt()
	for i, size := range f.shape.BandBytes()[:bands] {
		var sum uint32
		for offset := int64(0); offset < size; offset += stepSize {
			part := room(i, offset)[:min(stepSize, size-offset)]
			_, err := handle.ReadAt(part, at)
			if err = errors.Join(f.readError(err), job.Pace()); err != nil {
				return err
			}
			at, sum = at+int64(len(part)), vfs.Checksum(sum, part)
		}
		if sum != binary.LittleEndian.Uint32(f.trailer[4*i:]) {
			return vfs.Damaged(f.path(), "wrong checksum of its filter")
		}
	}
	return nil
}

// readError takes a file that has shrunk for damaged.
func (f *file) readError(err error) error {
	if errors.Is(err, io.EOF) {
		return vfs.Damaged(f.path(), "it is too short")
	}
	return err
}
