package shardlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// readSize is how much one read takes in, when a scan needs several marks.
const readSize = 256 << 10

// Scan visits the entries from one index to another, both included, and returns visit's first error as it is.
// Every byte is checked before it is visited. An entry's Data is valid only during its visit.
// It takes its turns on the disk as appends do.
func (l *Log) Scan(from, to uint64, visit func(Entry) error) error {
	return l.ScanAs(host.Urgent, from, to, visit)
}

// ScanAs is Scan for a job of some priority. Unless that is Urgent, the job must hold no lock.
func (l *Log) ScanAs(p host.Priority, from, to uint64, visit func(Entry) error) error {
	s := scanner{log: l, fs: l.options.Scheduled(p), next: from, visit: visit, hurried: p != host.Batch}
	return s.run(to)
}

// ReadAhead has the disk start on some entries that a ScanFor is about to need, which will meet any error again.
func (l *Log) ReadAhead(entries Span) {
	s := scanner{log: l, fs: l.plain, next: entries.From, ahead: true}
	_ = s.run(entries.To)
}

// Read is Scan for scattered indexes, in rising order, that a request is waiting for. It visits each once.
// It takes no turn on the disk, and reads only the pieces that hold them, of about 64 KiB each.
func (l *Log) Read(indexes []uint64, visit func(Entry) error) error {
	if len(indexes) == 0 {
		return nil
	}
	if !slices.IsSorted(indexes) {
		return errors.New("shard log: the indexes to read are out of order")
	}
	s := scanner{log: l, fs: l.plain, next: indexes[0], only: indexes, visit: visit}
	return s.run(indexes[len(indexes)-1])
}

func (s *scanner) run(to uint64) error {
	s.view, s.scratch = s.log.view.Load(), scratchPool.Get().(*scratch)
	defer scratchPool.Put(s.scratch)
	for s.next <= to {
		if s.next < s.view.first() {
			return fmt.Errorf("%w: %d is before %d", ErrExpired, s.next, s.view.first())
		}
		if to > s.view.last {
			return fmt.Errorf("%w: %d is after %d", ErrNotWritten, to, s.view.last)
		}
		taken, readTo, err := s.takePatch(to)
		if !taken {
			err = s.scanFile(s.view.locate(s.next), readTo)
		}
		if errors.Is(err, errReplaced) {
			s.view = s.log.view.Load()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// errReplaced sends a scan back to the current view, because its file was sealed or dropped meanwhile.
var errReplaced = errors.New("file was replaced")

type scanner struct {
	*scratch
	log    *Log
	fs     vfs.FS
	view   *view
	next   uint64   // the index to visit next
	only   []uint64 // what is left of a Read's indexes; nil in a Scan
	sought []byte   // as in ScanFor, or nil
	visit  func(Entry) error
	// takeBlock, unless nil, is offered each whole block before it is unpacked. Its entries aren't visited if it is taken.
	takeBlock  func(m mark, end uint64, data []byte) bool
	paceBlocks func() // may be nil
	hurried    bool   // it may have help
	ahead      bool   // it only starts the reads
	last       bool   // it is packing its files, so nothing will read them again

	file     *file
	handle   vfs.File
	unpacked []unpackedBlock // the next blocks, in order
}

// scanFile visits what file i holds, up to an index.
func (s *scanner) scanFile(i int, to uint64) (err error) {
	s.file = s.view.file(i)
	s.handle, err = openFile(s.fs, s.log.dir, s.file, s.file.name())
	if errors.Is(err, fs.ErrNotExist) {
		return s.damaged("missing")
	}
	if err != nil {
		return s.locate(err)
	}
	defer func() { _ = s.handle.Close() }() // it was only read
	s.handle.ExpectRandomReads()
	if s.last && i < len(s.view.full) && to+1 >= s.view.end(i) {
		defer s.handle.Evict()
	}

	end := min(to+1, s.view.end(i))
	if i == len(s.view.full) {
		return s.scanMarks(s.view.marks, end)
	}
	last := mark{offset: s.file.indexOffset, size: s.file.size - s.file.indexOffset}
	if s.file.segment {
		return s.scanSegment(last, end)
	}
	return s.scanIndex(last, end)
}

// scanSegment visits the entries before end, by the list of chapters that a mark locates.
func (s *scanner) scanSegment(list mark, end uint64) error {
	chapters, err := s.index(list, &s.log.chapters, &s.chapters)
	for err == nil && s.next < end {
		i, chapterEnd := markOf(chapters, s.next, end)
		if i < 0 {
			return s.damaged("no chapter has entry %d", s.next)
		}
		err = s.scanIndex(chapters[i], chapterEnd)
	}
	return err
}

// scanIndex visits the entries before end, by the index that a mark locates.
func (s *scanner) scanIndex(at mark, end uint64) error {
	marks, err := s.index(at, &s.log.indexes, &s.marks)
	if err != nil {
		return err
	}
	return s.scanMarks(marks, end)
}

// index returns the marks that a mark locates, from a cache or in *buf. A Scan always reads them, so that it checks all that its entries depend on.
func (s *scanner) index(at mark, cache *indexCache, buf *[]mark) (_ []mark, err error) {
	name := indexName{s.file.id(), at.offset}
	scattered := s.only != nil || s.sought != nil || s.ahead
	if scattered {
		if marks := cache.get(name); marks != nil {
			return marks, nil
		}
	}
	*buf, err = s.readIndex((*buf)[:0], at)
	if err == nil && scattered {
		cache.put(name, *buf)
	}
	return *buf, err
}

func (s *scanner) readIndex(dst []mark, at mark) ([]mark, error) {
	size, err := s.handle.Size()
	if err != nil {
		return nil, err
	}
	if size != s.file.size {
		return nil, s.damaged("has %d bytes, not %d", size, s.file.size)
	}
	data, err := s.read(at.offset, at.offset+at.size)
	if err != nil {
		return nil, err
	}
	body, _ := frame.Body(data, s.file.salt) // no body is a malformed one
	if dst, err = decodeIndex(dst, body, at.offset); err != nil {
		return nil, s.damaged("bad index")
	}
	return dst, nil
}

// markOf returns which mark locates an index, or -1, and where its entries end, or end if that is sooner.
func markOf(marks []mark, index, end uint64) (i int, markEnd uint64) {
	next := sort.Search(len(marks), func(i int) bool { return marks[i].first > index })
	if next < len(marks) {
		end = min(end, marks[next].first)
	}
	return next - 1, end
}

// scanMarks visits the entries before end. A Scan reads several marks at a time.
func (s *scanner) scanMarks(marks []mark, end uint64) (err error) {
	marks = marks[:sort.Search(len(marks), func(i int) bool { return marks[i].first >= end })]
	s.unpacked = nil
	var reach int64
	if s.only == nil {
		reach = readSize
	}
	var window []byte // the file's bytes from windowAt
	var windowAt int64
	for s.next < end {
		i, markEnd := markOf(marks, s.next, end)
		if i < 0 {
			return s.damaged("the index lacks entry %d", s.next)
		}
		m := marks[i]
		if s.ahead {
			readAhead(s.handle, m.offset, windowEnd(marks[i:], math.MaxInt64)-m.offset)
			s.next = end
			break
		}
		if m.offset+m.size > windowAt+int64(len(window)) {
			windowAt = m.offset
			if s.paceBlocks != nil {
				s.paceBlocks()
			}
			shared := window != nil && s.sharesUnpacking() // a visitor that wants only a few entries has had them
			if shared {
				reach = sharedReadSize
			}
			window, err = s.read(m.offset, windowEnd(marks[i:], m.offset+reach))
			if err != nil {
				return err
			}
			if shared {
				s.unpackTogether(window, marks[i:])
			}
		}
		if err := s.scanMark(window[m.offset-windowAt:][:m.size], m, markEnd); err != nil {
			return err
		}
	}
	return nil
}

// windowEnd returns where the last mark ends that fits below limit, or else where the first one does.
func windowEnd(marks []mark, limit int64) int64 {
	fitting := sort.Search(len(marks), func(i int) bool { return marks[i].offset+marks[i].size > limit })
	last := marks[max(fitting, 1)-1]
	return last.offset + last.size
}

func (s *scanner) scanMark(data []byte, m mark, end uint64) error {
	if s.lacksSought(data, m) || s.takeBlock != nil && s.next == m.first && s.takeBlock(m, end, data) {
		s.next = end
		return nil
	}
	entries, intact := s.unwrap(data, m)
	if !intact {
		return s.damaged("bad entries at offset %d", m.offset)
	}
	r := codec.NewReader(entries)
	for index := m.first; s.next < end; index++ {
		e := readEntry(&r, index)
		if r.Err() != nil {
			return s.damaged("entry %d is missing at offset %d", index, m.offset)
		}
		if index != s.next {
			continue
		}
		s.advance()
		if bytes.Contains(e.Data, s.sought) {
			if err := s.visit(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// lacksSought reports an intact block of columns that ScanFor can pass over.
func (s *scanner) lacksSought(data []byte, m mark) bool {
	return !bytes.Contains(data, s.sought) && m.columns(data, s.file.salt) != nil
}

// columns returns those that a mark's bytes have, if they have any and are intact.
func (m mark) columns(data []byte, salt uint64) columns {
	if m.piece {
		if p, ok := readColumnPiece(data); ok && vfs.Checksum(0, data) == m.checksum {
			return p.columns
		}
		return nil
	}
	body, _ := frame.Body(data, salt)
	if r := codec.NewReader(body); r.Byte() == kindColumns && r.Uvarint() == m.first {
		return r.Rest()
	}
	return nil
}

// unwrap checks the bytes that a mark locates, and returns their encoded entries.
func (s *scanner) unwrap(data []byte, m mark) (entries []byte, intact bool) {
	if len(s.unpacked) > 0 {
		next := &s.unpacked[0]
		s.unpacked = s.unpacked[1:]
		return next.entries, next.intact
	}
	return s.unwrapInto(&s.entries, data, m)
}

func (s *scanner) unwrapInto(buf *[]byte, data []byte, m mark) (entries []byte, intact bool) {
	if m.piece {
		if vfs.Checksum(0, data) != m.checksum {
			return nil, false
		}
		var err error
		*buf, err = decompress(*buf, data, s.log.options.Codec)
		return *buf, err == nil
	}
	body, _ := frame.Body(data, s.file.salt) // no body is a malformed one
	first, entries, err := entriesOf(body, s.log.options.Codec, buf)
	return entries, err == nil && first == m.first
}

func (s *scanner) advance() {
	s.next++
	for len(s.only) > 0 && s.only[0] < s.next {
		s.only = s.only[1:]
	}
	if len(s.only) > 0 {
		s.next = s.only[0]
	}
}

// read returns a range of the file.
func (s *scanner) read(from, to int64) ([]byte, error) {
	s.window = slices.Grow(s.window[:0], int(to-from))[:to-from]
	n, err := s.handle.ReadAt(s.window, from)
	switch {
	case n == len(s.window):
		return s.window, nil
	case errors.Is(err, io.EOF):
		return nil, s.damaged("ends before offset %d", to)
	case errors.Is(err, fs.ErrNotExist):
		return nil, s.damaged("a part is missing: %v", err)
	default:
		return nil, s.locate(err)
	}
}

// locate says which file damage is in, unless that is the active one.
func (s *scanner) locate(err error) error {
	if s.file == &s.view.active || !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	return FileError{err, *s.file}
}

// damaged reports a file that is gone or unreadable, which is damage only if the log still lists it.
func (s *scanner) damaged(format string, args ...any) error {
	if !s.log.view.Load().lists(s.file) {
		return errReplaced
	}
	return s.locate(vfs.Damaged(s.log.path(s.file.name()), format, args...))
}
