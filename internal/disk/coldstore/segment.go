package coldstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

// A segment is one immutable file and its index in RAM.
type segment struct {
	sections []*section
	file     vfs.File
	id       uint64
	path     string
	footer   extent
	entries  int64
	sample   []sampledKey
	versions atomic.Int32 // how many unreleased versions list it
}

// A sampledKey is one of a few evenly spaced entries, from which compaction estimates how much of a segment is dead.
type sampledKey struct {
	key     event.Hash
	expires expiry
}

const sampledKeySize = event.HashSize + 4

func (s *segment) size() int64 { return s.footer.end() }

func (s *segment) memory() int64 {
	total := len(s.sample) * sampledKeySize
	for _, sec := range s.sections {
		total += len(sec.filter) + len(sec.fences)
	}
	return int64(total)
}

func (s *segment) damaged(offset int64) error {
	return vfs.Damaged(s.path, "at byte %d", offset)
}

func (s *segment) readAt(p []byte, offset int64) error {
	n, err := s.file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return s.damaged(offset + int64(n))
	}
	return err
}

// verify checks the bytes of an extent and returns them without their checksum.
func (s *segment) verify(data []byte, offset int64) ([]byte, error) {
	body := len(data) - checksumSize
	if body < 0 || checksum(data[:body], s.id, offset) != binary.LittleEndian.Uint32(data[body:]) {
		return nil, s.damaged(offset)
	}
	return data[:body], nil
}

func (s *segment) load(at extent) ([]byte, error) {
	data := make([]byte, at.size)
	if err := s.readAt(data, at.offset); err != nil {
		return nil, err
	}
	return s.verify(data, at.offset)
}

// open reads the footer, filters and fences of the segment that id, path and footer name. It reads no block.
func (s *segment) open(files vfs.FS) (err error) {
	if s.file, err = files.Open(s.path); errors.Is(err, fs.ErrNotExist) {
		return vfs.Damaged(s.path, "missing")
	} else if err != nil {
		return err
	}
	if err := s.loadFooter(); err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

func (s *segment) appendFooter(dst []byte) []byte {
	dst = codec.AppendUvarints(append(dst, segmentMagic...), uint64(s.entries), uint64(len(s.sample)))
	for _, k := range s.sample {
		dst = binary.LittleEndian.AppendUint32(k.key.Append(dst), uint32(k.expires))
	}
	for _, sec := range s.sections {
		blockBytes := sec.blockStart(sec.blocks()) - sec.offset
		dst = codec.AppendUvarints(dst, sec.lowest, sec.limit, uint64(blockBytes), uint64(len(sec.filter)/lineSize),
			uint64(sec.blocks()))
	}
	return dst
}

func (s *segment) loadFooter() error {
	if size, err := s.file.Size(); err != nil {
		return err
	} else if size != s.size() {
		return s.damaged(min(size, s.size()))
	}
	footer, err := s.load(s.footer)
	if err != nil {
		return err
	}
	r := codec.NewReader(footer)
	if err := checkFormat(&r, segmentMagic, s.path); err != nil {
		return err
	}
	s.entries = int64(r.Uvarint())
	for range r.Count() {
		if key := r.Take(event.HashSize); key != nil {
			s.sample = append(s.sample, sampledKey{event.ReadHash(key), expiry(r.Uint32())})
		}
	}
	var offset int64
	for r.Len() > 0 {
		if offset, err = s.loadSection(&r, offset); err != nil {
			return err
		}
	}
	if r.Err() != nil || len(s.sample) == 0 || len(s.sections) == 0 || offset != s.footer.offset {
		return s.damaged(s.footer.offset)
	}
	return nil
}

// loadSection reads the index of the section at offset, as the footer describes it, and returns where the next starts.
func (s *segment) loadSection(footer *codec.Reader, offset int64) (int64, error) {
	sec := section{offset: offset, lowest: footer.Uvarint(), limit: footer.Uvarint()}
	blockBytes, lines, blocks := footer.Uvarint(), footer.Uvarint(), footer.Uvarint()
	room := uint64(s.footer.offset - offset)
	indexSize := lines*lineSize + blocks*fenceSize + checksumSize
	if min(lines, blocks) == 0 || max(blockBytes, lines, blocks) > room || blockBytes+indexSize > room {
		return 0, s.damaged(s.footer.offset)
	}
	at := extent{offset + int64(blockBytes), int(indexSize)}
	index, err := s.load(at)
	if err != nil {
		return 0, err
	}
	sec.makeFilter(int(lines * lineSize))
	sec.fences = bytes.Clone(index[copy(sec.filter, index):])
	if !sec.wellFormed(at.offset) {
		return 0, s.damaged(at.offset)
	}
	s.sections = append(s.sections, &sec)
	return at.end(), nil
}
