package shardlog

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"example.com/velocity/internal/storage/keyindex"
	"example.com/velocity/internal/storage/vfs"
)

// A Span is the entries from one index to another, both included.
type Span = keyindex.Span

// Keys are some of a Codec's. Nil stands for too many to be worth a search.
type Keys []uint64

// bytesPerKey of a segment take about as long to read as one key takes to seek, with the spans that its index names in vain.
const bytesPerKey = 32 << 10

// worthSeekingIn allows for the many keys of a few identifiers, however small the segment.
func (k Keys) worthSeekingIn(size int64) bool {
	return k != nil && int64(len(k)) <= max(size/bytesPerKey, 64)
}

// Find returns the parts of a span that may have any of some keys, in order and apart.
// They include all of it that is neither packed nor expired. It calls step between reads, and stops at its error.
func (l *Log) Find(keys Keys, within Span, step func() error) ([]Span, error) {
	d, waiting, v := l.Archive.draft.Load(), l.Archive.waitingDrafts(), l.view.Load()
	f := finding{rest: Span{From: max(within.From, v.first()), To: within.To}}
	segments, begun := v.indexed(waiting, f.rest), 0
	for i, segment := range segments {
		for ; len(keys) == 1 && begun < min(i+segmentsAhead, len(segments)); begun++ {
			l.beginSearch(segments[begun], keys[0])
		}
		spans, err := l.search(segment, keys, step)
		if err != nil {
			return nil, err
		}
		f.narrow(segment.Span, spans)
	}
	if d != nil && d.files(v) != nil && keys.worthSeekingIn(sizeOf(d.files(v))) {
		f.narrow(d.search(keys))
	}
	f.keep(f.rest)
	return f.found, nil
}

// Unindexed returns the committed entries after the last that any index of keys is for.
func (l *Log) Unindexed() Span {
	d, v := l.Archive.newestDraft(), l.view.Load()
	rest := Span{From: v.first(), To: v.state.Commit}
	if v.packed > 0 {
		rest.From = v.end(v.packed - 1)
	}
	if d != nil && d.files(v) != nil {
		rest.From = max(rest.From, v.end(v.position(d.last+1)-1))
	}
	return rest
}

func sizeOf(files []file) (size int64) {
	for i := range files {
		size += files[i].size
	}
	return size
}

// search returns the entries that the index knew of for all the keys, since it may grow meanwhile.
func (d *draft) search(keys Keys) (known Span, all []Span) {
	for i, key := range keys {
		spans, sought := d.keys.Search(key)
		if i == 0 || sought.To < known.To {
			known = sought
		}
		all = append(all, spans...)
	}
	return known, inOrder(all)
}

func inOrder(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return spans
}

// An indexedSegment has its index of keys on disk.
type indexedSegment struct {
	*file
	Span
	storedAs string
}

// indexed returns those that may have some of a span, in order.
func (v *view) indexed(waiting []*draft, within Span) (all []indexedSegment) {
	for i := v.locate(within.From); i < v.packed && v.full[i].first <= within.To; i++ {
		if v.full[i].segment {
			all = append(all, indexedSegment{&v.full[i], Span{From: v.full[i].first, To: v.end(i) - 1}, v.full[i].name()})
		}
	}
	for _, d := range waiting {
		if d.files(v) != nil {
			all = append(all, indexedSegment{&d.file, Span{From: d.file.first, To: d.next - 1}, d.file.tempName()})
		}
	}
	return all
}

// segmentsAhead have their pages read side by side, since a month has thousands.
const segmentsAhead = 8

// beginSearch has the disk start on the pages that a search will need, which will meet any error again.
func (l *Log) beginSearch(segment indexedSegment, key uint64) {
	_ = l.withFile(l.plain, segment.file, segment.storedAs, func(handle vfs.File) error {
		offset, size := keyindex.Stored{Pages: segment.keyPages, Salt: segment.salt}.Near(key)
		readAhead(handle, segment.keysOffset+offset, size)
		return nil
	})
}

// search returns spans in the order of their starts. They may overlap.
func (l *Log) search(segment indexedSegment, keys Keys, step func() error) (all []Span, _ error) {
	if !keys.worthSeekingIn(segment.size) {
		return []Span{segment.Span}, nil
	}
	err := l.withFile(l.plain, segment.file, segment.storedAs, func(handle vfs.File) error {
		handle.ExpectRandomReads()
		section := io.NewSectionReader(handle, segment.keysOffset, segment.indexOffset-segment.keysOffset)
		for _, key := range keys {
			spans, err := keyindex.Stored{Bytes: section, Pages: segment.keyPages, Salt: segment.salt}.Search(key)
			if err := cmp.Or(err, step()); err != nil {
				return err
			}
			all = append(all, spans...)
		}
		return nil
	})
	if errors.Is(err, vfs.ErrDamaged) && segment.storedAs == segment.name() {
		l.damagedKeys.Store(segment.file)
	}
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, fs.ErrNotExist) { // the entries can do without their index
		return []Span{segment.Span}, nil
	}
	return inOrder(all), err
}

// TakeDamage returns, once, a FileError for an index of keys that Find had to do without, or else nil.
func (l *Log) TakeDamage() error {
	f := l.damagedKeys.Swap(nil)
	if f == nil || !l.view.Load().lists(f) {
		return nil
	}
	return FileError{vfs.Damaged(l.path(f.name()), "bad index of keys"), *f}
}

// A finding works through a span from its start.
type finding struct {
	found []Span
	rest  Span
}

// narrow keeps all that is before known, and of that only some spans.
func (f *finding) narrow(known Span, spans []Span) {
	f.keep(Span{To: known.From - 1})
	for _, s := range spans {
		f.keep(Span{From: s.From, To: min(s.To, known.To)}) // a draft's index may have grown since
	}
	f.rest.From = max(f.rest.From, known.To+1)
}

func (f *finding) keep(s Span) {
	s = Span{From: max(s.From, f.rest.From), To: min(s.To, f.rest.To)}
	if s.From > s.To {
		return
	}
	if last := len(f.found) - 1; last >= 0 && f.found[last].To+1 == s.From {
		f.found[last].To = s.To
	} else {
		f.found = append(f.found, s)
	}
	f.rest.From = s.To + 1
}
