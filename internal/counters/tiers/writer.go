package tiers

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"example.com/velocity/internal/counters/ribbon"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// A Job is what work needs that reads or writes whole files.
type Job struct {
	Priority host.Priority
	// Pace is called between steps. An error ends the work.
	Pace func() error
}

// Entries visits a tier's entries, in the order of their keys and then of their indexes.
type Entries func(visit func(Entry)) error

// Write makes the tier of one fold, retained once. It has at most so many entries. It blocks.
func (f *Folder) Write(job Job, info Info, most Counts, entries Entries) (*Tier, error) {
	t := &Tier{Info: info, layout: newLayout(info, most, 1, ribbon.MostPlanes)}
	w := f.newWriter(job, t)
	err := w.finish(entries(func(e Entry) {
		t.digest = addToDigest(t.digest, e)
		w.add(e)
	}))
	if err != nil {
		return nil, err
	}
	return t.retained(), nil
}

// Matches reports whether the set has been made of just the entries that Write would take.
func (s Set) Matches(info Info, entries Entries) (bool, error) {
	if len(s) > 0 && s.whole() != info {
		return false, nil
	}
	var digest uint64
	err := entries(func(e Entry) { digest = addToDigest(digest, e) })
	return digest == s.digest(), err
}

func (s Set) digest() (sum uint64) {
	for _, t := range s {
		sum += t.digest
	}
	return sum
}

func addToDigest(digest uint64, e Entry) uint64 {
	return digest + event.Hash{Hi: e.Key.Hi + e.Index*0x9e3779b97f4a7c15, Lo: e.Key.Lo + 2*uint32(e.Stay)}.Combine(event.Hash{}).Hi
}

func newLayout(info Info, most Counts, parts uint64, planes int) layout {
	return layout{parts: parts, pages: (pagesFor(most, info) + parts - 1) / parts, filter: ribbon.ShapeFor(most.Keys/int64(parts), planes)}
}

var buffers = sync.Pool{New: func() any { return new([stepSize]byte) }}

// A writer adds the next file to a tier that is being made. It blocks. After an error it writes nothing, and finish reports that.
type writer struct {
	job    Job
	tier   *Tier
	file   *file
	handle vfs.File
	filled int64 // the file had so many bytes before
	err    error

	filter   *ribbon.Builder
	buffer   *[stepSize]byte
	buffered int   // its bytes before the page in hand
	page     *page // whose number is file.pages
	at       int
	lastHash uint64 // in that page
	pagesSum uint32
	written  int64
}

func (f *Folder) newWriter(job Job, t *Tier) *writer {
	w := &writer{job: job, tier: t, filter: ribbon.NewBuilder(t.filter), buffer: buffers.Get().(*[stepSize]byte), at: entriesAt}
	w.file, w.page = &file{folder: f, dir: f.disk.Dir, number: f.lastNumber.Add(1), shape: t.filter}, (*page)(w.buffer[:])
	w.handle, w.filled, w.err = f.disk.Create(f.disk.Paced(job.Priority), w.file.path(), t.fileBytes())
	return w
}

// fileBytes returns about the size of one file.
func (l *layout) fileBytes() int64 { return (&file{pages: l.pages, shape: l.filter}).size() }

func (w *writer) add(e Entry) {
	t := w.tier
	_, place := t.locate(e.Key.Hi)
	if e.Key.Hi != w.lastHash || w.at == entriesAt {
		t.counts.Keys++
		w.filter.Add(place)
	}
	for home := t.home(place); w.file.pages < home; {
		w.endPage(0)
	}
	if w.at > lastEntryAt {
		w.endPage(spills)
	}
	back := t.Through - e.Index
	w.at, w.lastHash = w.page.put(w.at, e.Key.Hi-w.lastHash, back, e.Key.Lo, e.Stay), e.Key.Hi
	t.counts.Entries++
	t.counts.ByStay[e.Stay]++
	if e.Key.Lo != 0 || back >= t.Through-t.After {
		t.counts.Long++
	}
}

func (w *writer) endPage(flags int) {
	p, f := w.page, w.file
	binary.LittleEndian.PutUint16(p[:], uint16(w.at|flags))
	clear(p[w.at:])
	binary.LittleEndian.PutUint32(p[checksumAt:], p.sum(f.number, f.pages))
	w.pagesSum, w.buffered = vfs.Checksum(w.pagesSum, p[checksumAt:]), w.buffered+pageSize
	if w.buffered == stepSize {
		w.flush()
	}
	w.page, w.at, w.lastHash = (*page)(w.buffer[w.buffered:]), entriesAt, 0
	f.pages++
}

func (w *writer) flush() {
	w.write(w.buffer[:w.buffered])
	w.buffered = 0
}

func (w *writer) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.handle.WriteAt(data, w.written)
		w.written, w.err = w.written+int64(len(data)), errors.Join(w.err, w.job.Pace())
	}
}

// append follows the last page. It writes only whole blocks.
func (w *writer) append(data []byte) {
	for len(data) > 0 {
		n := copy(w.buffer[w.buffered:], data)
		data, w.buffered = data[n:], w.buffered+n
		if w.buffered == stepSize {
			w.flush()
		}
	}
}

// finish makes the file durable, and adds it to the tier with its filter in RAM. With an error of the caller's, it removes the file instead.
func (w *writer) finish(cause error) error {
	f, filter := w.file, w.filter.Finish()
	if cause == nil {
		w.writeRest(filter)
	}
	buffers.Put(w.buffer)
	err := w.close(errors.Join(cause, w.err))
	if err == nil {
		err = f.open()
	}
	if err != nil {
		filter.Free()
		f.folder.disk.Recycle(f.path(), 0, true)
		return err
	}
	f.setFilter(filter)
	w.tier.files = append(slices.Clip(w.tier.files), f)
	return nil
}

func (w *writer) writeRest(filter *ribbon.Filter) {
	f := w.file
	for w.endPage(0); f.pages < w.tier.pages; {
		w.endPage(0)
	}
	for i, band := range filter.Bands() {
		binary.LittleEndian.PutUint32(f.trailer[4*i:], vfs.Checksum(0, band))
		w.append(band)
	}
	binary.LittleEndian.PutUint32(f.trailer[pagesSumAt:], w.pagesSum)
	copy(f.trailer[magicAt:], append([]byte(magic), version.Newest().IDFile))
	tail := append(make([]byte, int(f.size()-f.filterEnd())-len(f.trailer)), f.trailer[:]...)
	f.checksum = vfs.Checksum(0, tail)
	w.append(tail)
	w.flush()
}

func (w *writer) close(err error) error {
	if w.handle == nil {
		return err
	}
	if err == nil && w.filled > w.written {
		err = w.handle.Truncate(w.written)
	}
	if err == nil {
		err = w.handle.Sync()
	}
	return errors.Join(err, w.handle.Close())
}
