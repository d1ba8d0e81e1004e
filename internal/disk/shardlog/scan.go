package shardlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/frame"
	"example.com/velocity/internal/disk/vfs"
)

// readSize is how much one read takes in, when a scan needs several frames.
const readSize = 256 << 10

// Scan visits the entries from one index to another, both included, and returns visit's first error as it is.
// Every byte is checked before it is visited. An entry's Data is valid only during its visit.
func (l *Log) Scan(from, to uint64, visit func(Entry) error) error {
	s := scanner{log: l, view: l.view.Load(), scratch: scratchPool.Get().(*scratch), next: from, visit: visit}
	defer scratchPool.Put(s.scratch)
	for s.next <= to {
		if s.next < s.view.first() {
			return fmt.Errorf("%w: %d is before %d", ErrExpired, s.next, s.view.first())
		}
		if to > s.view.last {
			return fmt.Errorf("%w: %d is after %d", ErrNotWritten, to, s.view.last)
		}
		if err := s.scanFile(s.view.locate(s.next), to); errors.Is(err, errReplaced) {
			s.view = l.view.Load()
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
	log   *Log
	view  *view
	next  uint64 // the index to visit next
	visit func(Entry) error

	file   *file
	handle vfs.File
}

// scanFile visits what file i holds, up to an index.
func (s *scanner) scanFile(i int, to uint64) (err error) {
	s.file = s.view.file(i)
	s.handle, err = s.log.fs.Open(s.log.path(s.file.name()))
	if errors.Is(err, fs.ErrNotExist) {
		return s.damaged("missing")
	}
	if err != nil {
		return err
	}
	defer func() { _ = s.handle.Close() }() // it was only read

	marks := s.view.marks
	if i < len(s.view.full) {
		if marks, err = s.readIndex(); err != nil {
			return err
		}
	}
	return s.scanMarks(marks, min(to+1, s.view.end(i)))
}

func (s *scanner) readIndex() ([]mark, error) {
	size, err := s.handle.Size()
	if err != nil {
		return nil, err
	}
	if size != s.file.size {
		return nil, s.damaged("has %d bytes, not %d", size, s.file.size)
	}
	data, err := s.read(s.file.indexOffset, size)
	if err != nil {
		return nil, err
	}
	body, _ := frame.Body(data, s.file.salt) // no body is a malformed one
	if s.marks, err = decodeIndex(s.marks[:0], body, s.file.indexOffset); err != nil {
		return nil, s.damaged("bad index")
	}
	return s.marks, nil
}

// scanMarks visits the entries before end, reading several small frames at a time.
func (s *scanner) scanMarks(marks []mark, end uint64) error {
	marks = marks[:sort.Search(len(marks), func(i int) bool { return marks[i].first >= end })]
	start := sort.Search(len(marks), func(i int) bool { return marks[i].first > s.next }) - 1
	if start < 0 {
		return s.damaged("the index lacks entry %d", s.next)
	}
	var window []byte // the file's bytes from windowAt
	var windowAt int64
	for i := start; i < len(marks); i++ {
		m, frameEnd := marks[i], end
		if i+1 < len(marks) {
			frameEnd = marks[i+1].first
		}
		if m.offset+m.size > windowAt+int64(len(window)) {
			var err error
			windowAt = m.offset
			if window, err = s.read(m.offset, windowEnd(marks[i:], m.offset+readSize)); err != nil {
				return err
			}
		}
		if err := s.scanFrame(window[m.offset-windowAt:][:m.size], m, frameEnd); err != nil {
			return err
		}
	}
	return nil
}

// windowEnd returns where the last frame ends that fits below limit, or else where the first one does.
func windowEnd(marks []mark, limit int64) int64 {
	fitting := sort.Search(len(marks), func(i int) bool { return marks[i].offset+marks[i].size > limit })
	last := marks[max(fitting, 1)-1]
	return last.offset + last.size
}

func (s *scanner) scanFrame(data []byte, m mark, end uint64) error {
	body, _ := frame.Body(data, s.file.salt) // no body is a malformed one
	first, entries, err := entriesOf(body, &s.entries)
	if err != nil || first != m.first {
		return s.damaged("bad frame at offset %d", m.offset)
	}
	r := codec.NewReader(entries)
	for index := first; index < end; index++ {
		e := readEntry(&r, index)
		if r.Err() != nil {
			return s.damaged("the frame at offset %d lacks entry %d", m.offset, index)
		}
		if index == s.next {
			s.next++
			if err := s.visit(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scanner) read(from, to int64) ([]byte, error) {
	s.frames = slices.Grow(s.frames[:0], int(to-from))[:to-from]
	_, err := s.handle.ReadAt(s.frames, from)
	if errors.Is(err, io.EOF) {
		return nil, s.damaged("ends before offset %d", to)
	}
	return s.frames, err
}

// damaged reports a file that is gone or unreadable, which is damage only if the log still lists it.
func (s *scanner) damaged(format string, args ...any) error {
	if !s.log.view.Load().lists(s.file) {
		return errReplaced
	}
	return vfs.Damaged(s.log.path(s.file.name()), format, args...)
}
