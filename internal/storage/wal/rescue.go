package wal

import (
	"errors"
	"slices"
	"syscall"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// rescue writes the groups that an earlier Log left in the witness behind the last intact one, and adds them to the
// survey. It tells the witness if any is then not on the disk.
func (l *Log) rescue(files []*file, s *survey) error {
	w := l.cfg.Witness
	// The anchor names the last group that was synced, or the first file of a log that has none.
	ours := slices.Contains(s.anchors, w.Anchor()) || len(files) > 0 && files[0].salt == w.Anchor()
	buffers := w.Buffers()
	if first, second := buffers[0], buffers[1]; startOf(second) < startOf(first) {
		buffers[0], buffers[1] = second, first
	}
	for _, buffer := range buffers {
		start, end := buffer.Span()
		if end <= start {
			continue
		}
		if found := s.judge(files); ours && start == found.End {
			if g, whole := leftIn(buffer); whole {
				active := files[s.active]
				err := l.folder.write(active, g.seal(active.salt, found.Start), s.offset)
				if err != nil && !errors.Is(err, syscall.ENOSPC) { // a full disk mustn't stop a start
					return err
				}
				if err := s.add(l.folder, files, s.active); err != nil {
					return err
				}
			}
		}
		if !ours || !slices.ContainsFunc(s.spans, func(stored span) bool { return stored.start == start && stored.end == end }) {
			w.SetForgot()
		}
	}
	return nil
}

func startOf(buffer witness.Buffer) uint64 {
	start, _ := buffer.Span()
	return start
}

// leftIn copies a group out of a buffer. It isn't whole if it had moved to the heap.
func leftIn(buffer witness.Buffer) (g *group, whole bool) {
	start, end := buffer.Span()
	memory := buffer.Grow(0)
	r := codec.NewReader(memory)
	r.Take(recordsOffset)
	pos := start
	for pos < end {
		size := len(r.Bytes())
		if size == 0 {
			return nil, false
		}
		pos += uint64(size)
	}
	used := memory[:len(memory)-r.Len()] // a record that was being copied may follow
	return &group{buf: append(vfs.AlignedBuffer(frame.Padded(len(used))), used...), start: start}, pos == end
}
