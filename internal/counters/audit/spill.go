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
	piece []byte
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

// each visits a list in pieces, which end where additions did.
func (s *spill) each(list int, visit func([]byte) error) error {
	l := &s.lists[list]
	for i := 0; i < len(l.written) && s.err == nil; i++ {
		s.piece = slices.Grow(s.piece[:0], int(l.written[i].size))[:l.written[i].size]
		_, s.err = s.file.ReadAt(s.piece, l.written[i].offset)
		if s.err != nil {
			break
		}
		if err := visit(s.piece); err != nil {
			return err
		}
	}
	if s.err != nil { // it mustn't pass for damage in the replica's files
		return fmt.Errorf("%w: %v", ErrScratch, s.err) //nolint:errorlint // as above
	}
	return visit(l.rest)
}

// read appends a whole list.
func (s *spill) read(dst []byte, list int) ([]byte, error) {
	err := s.each(list, func(piece []byte) error {
		dst = append(dst, piece...)
		return nil
	})
	return dst, err
}

// free may be called on nil.
func (s *spill) free() {
	if s != nil {
		_ = errors.Join(s.file.Truncate(0), s.file.Close()) // nothing in it is needed, and the first frees it in small steps
	}
}
