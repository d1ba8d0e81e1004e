package runs

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/storage/vfs"
)

// FilterRoom is the RAM for a folder's filters. If they want more, each keeps fewer words, and more look-ups read in vain.
type FilterRoom struct{ size, wanted atomic.Int64 }

// Set decides for the runs that are opened or written from now on.
func (r *FilterRoom) Set(bytes int64) { r.size.Store(bytes) }

// wordsFor gives a filter its share by its size. A small one is asked as often as a large one, so no share is under leastShare.
func (r *FilterRoom) wordsFor(size, words int64) uint64 {
	const leastShare = 64
	return uint64(min(words*r.size.Load()/max(min(r.wanted.Load(), leastShare*size), 1), words))
}

// canBuild reports whether a writer may hold all of a filter until its table ends.
func (r *FilterRoom) canBuild(size int64) bool { return size <= max(r.size.Load()/4, stepSize) }

func (t *table) filterAt() int64 { return t.offsets[len(t.firsts)] }

// want counts a table's filter among those that share the room, until freeFilters.
func (r *Run) want(t *table) {
	size := t.filterSize / lineWords * r.wordsWanted(t)
	r.wanted += size
	r.folder.Filters.wanted.Add(size)
}

// wordsWanted are fewer for a filter that was made for more keys than it got.
func (r *Run) wordsWanted(t *table) int64 {
	kind := Keys
	if t == &r.tables[Members] {
		kind = Members
	}
	size := max(t.filterSize, 1)
	return min(max((t.count*bitsInRAM[kind]+size-1)/size, lineWords/2), lineWords)
}

func (r *Run) wordsFor(t *table) uint64 {
	wanted := r.wordsWanted(t)
	return r.folder.Filters.wordsFor(t.filterSize/lineWords*wanted*int64(r.stretch), wanted)
}

func (r *Run) freeFilters() {
	for i := range r.tables {
		r.tables[i].filter.replace(filter{})
	}
	if r.wanted > 0 {
		r.folder.Filters.wanted.Add(-r.wanted)
		r.wanted = 0
	}
}

// noFilter may have any key.
var noFilter filter

func (r *Run) filterOf(t Table) *filter {
	if r.unfilled.Load() {
		return &noFilter
	}
	return &r.tables[t].filter
}

func (r *Run) reserveFilters() {
	r.unfilled.Store(true)
	for i := range r.tables {
		t := &r.tables[i]
		t.filter = newFilter(t.filterSize, r.wordsFor(t))
	}
}

// mostFilled bytes end a call of FillFilters, so that other jobs get their turn.
const mostFilled = 64 << 20

// FillFilters reads some of the filters that Open has left, and reports whether those were the last. Until then look-ups read in vain.
// It begins with the newest, which are the smallest. It blocks, and only one call may be under way.
func (s Set) FillFilters(pace func() error) (all bool, _ error) {
	var filled int64
	for _, r := range slices.Backward(s.files()) {
		if !r.unfilled.Load() {
			continue
		}
		if filled > mostFilled {
			return false, nil
		}
		err := cmp.Or(pace(), vfs.With(r.folder.Paced(host.Stream), r.path(), r.loadFilters))
		if err != nil {
			return false, r.folder.missing(err)
		}
		r.unfilled.Store(false)
		filled += r.wanted
	}
	return true, nil
}

func (r *Run) loadFilters(f vfs.File) error {
	for i := range r.tables {
		if err := r.readFilter(f, &r.tables[i], r.tables[i].filter.take); err != nil {
			return err
		}
	}
	return nil
}

// readFilter visits a table's stored filter in parts, and checks it at the end.
func (r *Run) readFilter(f vfs.File, t *table, visit func(part []byte, offset int64)) error {
	buffer := stepBuffers.Get().(*[stepSize]byte)
	defer stepBuffers.Put(buffer)
	var sum uint32
	for at := int64(0); at < t.filterSize; at += stepSize {
		part := buffer[:min(stepSize, t.filterSize-at)]
		if err := r.read(f, part, t.filterAt()+at); err != nil {
			return err
		}
		sum = vfs.Checksum(sum, part)
		visit(part, at)
	}
	if sum != t.filterSum {
		return r.damaged("wrong checksum at offset %d", t.filterAt())
	}
	return nil
}

// writeFilter follows a table's blocks.
func (w *Writer) writeFilter(t *table) {
	words := uint64(lineWords)
	t.filterSize = fittedSize(w.begun, t.filterSize, t.count)
	if w.run.folder != nil {
		w.run.want(t)
		words = w.run.wordsFor(t)
	}
	if t.filter.bytes == nil {
		t.filter = newFilter(t.filterSize, words)
		w.writeFilterFromBlocks(t)
		return
	}
	t.filter.fit(t.filterSize)
	t.filterSum = vfs.Checksum(0, t.filter.bytes)
	w.write(t.filter.bytes)
	if words < lineWords {
		thin := newFilter(t.filterSize, words)
		thin.take(t.filter.bytes, 0)
		t.filter.replace(thin)
	}
}

// writeFilterFromBlocks reads the keys back, and so makes one line after another.
func (w *Writer) writeFilterFromBlocks(t *table) {
	const linesPerStep = 128
	w.flush()
	w.run.size = w.written
	keys, more := cursor{run: w.run, table: t, file: w.file, readAhead: stepSize}, false
	next := func() {
		if w.err == nil {
			more, w.err = keys.next()
		}
	}
	next()
	line := filter{make([]byte, prefetch.LineSize), 1, lineWords}
	for n := uint64(0); n < t.filter.lines && w.err == nil; n++ {
		for clear(line.bytes); w.err == nil && more && w.run.placeOf(keys.key).among(t.filter.lines) == n; next() {
			line.add(0, keys.key)
		}
		t.filterSum = vfs.Checksum(t.filterSum, line.bytes)
		t.filter.take(line.bytes, int64(n)*prefetch.LineSize)
		w.write(line.bytes)
		if w.err == nil && w.Pace != nil && n%linesPerStep == 0 {
			w.err = w.Pace()
		}
	}
}
