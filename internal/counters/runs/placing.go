package runs

import (
	"sync/atomic"

	"example.com/velocity/internal/model/event"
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
	t.mapped.bytes, t.mapped.unmap, err = r.file.Map(t.filterAt(), t.filterSize)
	return err
}

func (t *table) filterAt() int64 { return t.offsets[len(t.firsts)] }

// askFilter reports whether the table may have a key. A damaged filter may have any, and gives an error too.
func (t *table) askFilter(key event.Hash) (bool, error) {
	if t.mapped != nil {
		return t.mapped.mayHave(key)
	}
	return t.filter.mayHave(key), nil
}

// mayHave leaves damage to the Reader that then seeks the key.
func (t *table) mayHave(key event.Hash) bool {
	may, _ := t.askFilter(key)
	return may
}

func (t *table) prefetch(lines *prefetch.List, key event.Hash) {
	if t.mapped != nil {
		t.mapped.prefetch(lines, key)
	} else {
		t.filter.prefetch(lines, key)
	}
}

func (r *Run) loadFilter(f vfs.File, t *table) error {
	if r.folder.Filters.fits(t.filterSize) {
		r.keepInRAM(t, t.filterSize)
		return r.readChecked(f, t.filter, t.filterAt(), t.filterSum)
	}
	t.mapped = newMappedFilter(t.filterSize, t.grain())
	var sum uint32
	buffer := make([]byte, min(stepSize, t.filterSize))
	for at := int64(0); at < t.filterSize; at += stepSize {
		part := buffer[:min(stepSize, t.filterSize-at)]
		if err := r.read(f, part, t.filterAt()+at); err != nil {
			return err
		}
		sum = vfs.Checksum(sum, part)
		t.mapped.expect(part)
	}
	if sum != t.filterSum {
		return r.damaged("wrong checksum at offset %d", t.filterAt())
	}
	return r.mapFilter(t)
}

func (r *Run) freeFilters() {
	for i := range r.tables {
		t := &r.tables[i]
		if t.mapped == nil {
			r.charge(-int64(len(t.filter)))
			offheap.Free(t.filter)
		} else if t.mapped.unmap != nil {
			t.mapped.unmap()
		}
		t.filter, t.mapped = nil, nil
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

// writeFilterFromBlocks reads the keys back, and so makes one piece after another.
func (w *Writer) writeFilterFromBlocks(t *table) {
	w.flush()
	w.run.size = w.written
	t.mapped = newMappedFilter(t.filterSize, t.grain())
	keys, room := cursor{run: w.run, table: t, file: w.file, readAhead: stepSize}, make(filter, pieceSize)
	more := false
	next := func() {
		if w.err == nil {
			more, w.err = keys.next()
		}
	}
	next()
	for at := int64(0); at < t.filterSize && w.err == nil; at += pieceSize {
		piece := room[:min(pieceSize, t.filterSize-at)]
		for clear(piece); w.err == nil && more && lineAt(keys.key, t.filterSize) < uint64(at+pieceSize); next() {
			piece[lineAt(keys.key, t.filterSize)%pieceSize:][:prefetch.LineSize].add(keys.key)
		}
		t.filterSum = vfs.Checksum(t.filterSum, piece)
		t.mapped.expect(piece)
		if w.write(piece); w.err == nil && w.Pace != nil && at%(bytesPerStep/8) == 0 {
			w.err = w.Pace()
		}
	}
}
