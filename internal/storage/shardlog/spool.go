package shardlog

import (
	"cmp"

	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// spoolSize is enough for one write to reach a disk's full speed.
const spoolSize = 1 << 20

// A spool writes a file in sequence, in large pieces.
type spool struct {
	file   vfs.File
	offset int64 // of buffer
	buffer []byte
	err    error // the first failure, after which nothing is written
}

// spareBuffers are shared by the process's logs. A sync.Pool would keep one for each slot of Go's scheduler,
// and drop most of them at each collection of garbage.
var spareBuffers = make(chan []byte, 4)

func newSpool(file vfs.File, offset int64) *spool {
	s := &spool{file: file, offset: offset}
	select {
	case s.buffer = <-spareBuffers:
	default:
		s.buffer = make([]byte, 0, spoolSize)
	}
	return s
}

// release hands the buffer on. The spool is left without a file, so a write that comes too late fails loudly.
func (s *spool) release() {
	if s.buffer == nil {
		return
	}
	invariant.Poison(s.buffer)
	select {
	case spareBuffers <- s.buffer[:0]:
	default:
	}
	*s = spool{}
}

// end returns the offset of the next byte.
func (s *spool) end() int64 { return s.offset + int64(len(s.buffer)) }

func (s *spool) add(data []byte) {
	for len(data) > 0 {
		if len(s.buffer) == spoolSize {
			s.flush()
		}
		n := min(len(data), spoolSize-len(s.buffer))
		s.buffer, data = append(s.buffer, data[:n]...), data[n:]
	}
}

// pad adds zeros up to a whole block.
func (s *spool) pad() { s.buffer = frame.Pad(s.buffer) }

func (s *spool) flush() {
	if s.err == nil {
		_, s.err = s.file.WriteAt(s.buffer, s.offset)
	}
	s.offset, s.buffer = s.end(), s.buffer[:0]
}

// sync writes the rest, and makes all of it durable.
func (s *spool) sync() error {
	if s.flush(); s.err != nil {
		return s.err
	}
	return s.file.Sync()
}

// A frameSpool writes one padded frame of any size, from two spools' memory. The header depends on the whole body,
// so the first spool is written last.
type frameSpool struct {
	first, rest *spool // rest is nil until first is full
	sum         uint32 // of the body so far
}

func newFrameSpool(file vfs.File, offset int64) *frameSpool {
	first := newSpool(file, offset)
	first.buffer = first.buffer[:frame.HeaderSize]
	return &frameSpool{first: first}
}

func (f *frameSpool) release() {
	if f.first.release(); f.rest != nil {
		f.rest.release()
	}
}

func (f *frameSpool) last() *spool { return cmp.Or(f.rest, f.first) }

func (f *frameSpool) end() int64 { return f.last().end() }

func (f *frameSpool) add(data []byte) {
	f.sum = vfs.Checksum(f.sum, data)
	if room := spoolSize - len(f.first.buffer); f.rest == nil && len(data) > room {
		f.first.add(data[:room])
		f.rest, data = newSpool(f.first.file, f.first.end()), data[room:]
	}
	f.last().add(data)
}

// finish completes the frame, and makes it durable.
func (f *frameSpool) finish(salt uint64) error {
	frame.FinishHeader(f.first.buffer, int(f.end()-f.first.offset)-frame.HeaderSize, f.sum, salt)
	f.last().pad()
	if f.rest != nil {
		if f.rest.flush(); f.rest.err != nil {
			return f.rest.err
		}
	}
	return f.first.sync()
}
