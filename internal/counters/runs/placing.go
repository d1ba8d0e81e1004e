package runs

import (
	"sync/atomic"

	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/storage/vfs"
)

// FilterRoom is the RAM for copies of a folder's filters. The others are read from their files, through pages that the system can drop.
type FilterRoom struct{ size, used atomic.Int64 }

// Set decides for the runs that are opened or written from now on.
func (r *FilterRoom) Set(bytes int64) { r.size.Store(bytes) }

// fits allows half of what is left, since a small filter is asked as often as a large one.
func (r *FilterRoom) fits(bytes int64) bool { return bytes <= (r.size.Load()-r.used.Load())/2 }

// keepInRAM gives a table an empty filter of some size. Only a trial's is outside the room.
func (r *Run) keepInRAM(t *table, size int64) {
	t.filter = offheap.Zeroed[byte](offheap.ForJobs, int(size))
	r.charge(size)
}

func (r *Run) charge(bytes int64) {
	if r.folder != nil {
		r.folder.Filters.used.Add(bytes)
	}
}

// mapFilter follows opening the run.
func (r *Run) mapFilter(t *table) (err error) {
	t.filter, t.unmap, err = r.file.Map(t.filterAt(), t.filterSize)
	return err
}

func (t *table) filterAt() int64 { return t.offsets[len(t.firsts)] }

func (r *Run) loadFilter(f vfs.File, t *table) error {
	if r.folder.Filters.fits(t.filterSize) {
		r.keepInRAM(t, t.filterSize)
		return r.readChecked(f, t.filter, t.filterAt(), t.filterSum)
	}
	var sum uint32
	buffer := make([]byte, min(stepSize, t.filterSize))
	for at := int64(0); at < t.filterSize; at += stepSize {
		part := buffer[:min(stepSize, t.filterSize-at)]
		if err := r.read(f, part, t.filterAt()+at); err != nil {
			return err
		}
		sum = vfs.Checksum(sum, part)
	}
	if sum != t.filterSum {
		return r.damaged("wrong checksum at offset %d", t.filterAt())
	}
	return r.mapFilter(t)
}

func (r *Run) freeFilters() {
	for i := range r.tables {
		t := &r.tables[i]
		if t.unmap != nil {
			t.unmap()
		} else {
			r.charge(-int64(len(t.filter)))
			offheap.Free(t.filter)
		}
		t.filter, t.unmap = nil, nil
	}
}

// writeFilter follows a table's blocks.
func (w *Writer) writeFilter(t *table) {
	if t.filterSize = fittedSize(w.begun, t.filterSize, t.count); t.filter == nil {
		w.writeFilterFromBlocks(t)
		return
	}
	w.run.charge(t.filterSize - int64(len(t.filter)))
	t.filter = t.filter.fitted(t.filterSize)
	t.filterSum = vfs.Checksum(0, t.filter)
	w.write(t.filter)
}

// writeFilterFromBlocks reads the keys back, and so makes one line after another.
func (w *Writer) writeFilterFromBlocks(t *table) {
	w.flush()
	w.run.size = w.written
	keys, line := cursor{run: w.run, table: t, file: w.file, readAhead: stepSize}, make(filter, prefetch.LineSize)
	more := false
	next := func() {
		if w.err == nil {
			more, w.err = keys.next()
		}
	}
	next()
	for at := int64(0); at < t.filterSize && w.err == nil; at += prefetch.LineSize {
		for clear(line); w.err == nil && more && lineAt(keys.key, t.filterSize) == uint64(at); next() {
			line.add(keys.key)
		}
		t.filterSum = vfs.Checksum(t.filterSum, line)
		if w.write(line); w.err == nil && w.Pace != nil && at%(bytesPerStep/8) == 0 {
			w.err = w.Pace()
		}
	}
}
