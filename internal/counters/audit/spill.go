package audit

import (
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/storage/vfs"
)

// A spill is many lists of bytes in one scratch file. It blocks. After an error it writes nothing, and read reports that.
type spill struct {
	file  vfs.File
	end   int64
	lists [parts]spilled
	chunk int // what a list keeps in memory
	err   error
}

type spilled struct {
	written []extent
	rest    []byte
}

type extent struct{ offset, size int64 }

// newSpill takes about a quarter of some memory, or the least with which the writes are worth it.
func newSpill(file vfs.File, memory int64) *spill {
	return &spill{file: file, chunk: int(min(max(memory/4/parts, 64), 1<<20))}
}

func (s *spill) add(list int, data []byte) {
	l := &s.lists[list]
	if len(l.rest)+len(data) > s.chunk && len(l.rest) > 0 {
		if s.err == nil {
			_, s.err = s.file.WriteAt(l.rest, s.end)
		}
		l.written, s.end, l.rest = append(l.written, extent{s.end, int64(len(l.rest))}), s.end+int64(len(l.rest)), l.rest[:0]
	}
	l.rest = append(l.rest, data...)
}

// read appends a whole list.
func (s *spill) read(dst []byte, list int) ([]byte, error) {
	l := &s.lists[list]
	for _, e := range l.written {
		at := len(dst)
		dst = slices.Grow(dst, int(e.size))[:at+int(e.size)]
		if s.err == nil {
			_, s.err = s.file.ReadAt(dst[at:], e.offset)
		}
	}
	if s.err != nil { // it mustn't pass for damage in the replica's files
		return nil, fmt.Errorf("%w: %v", ErrScratch, s.err) //nolint:errorlint // as above
	}
	return append(dst, l.rest...), nil
}

// free may be called on nil.
func (s *spill) free() {
	if s != nil {
		_ = errors.Join(s.file.Truncate(0), s.file.Close()) // nothing in it is needed, and the first frees it in small steps
	}
}
