package coldstore

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sort"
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

// load reads and checks an extent, in buf if that has the capacity.
func (s *segment) load(at extent, buf []byte) ([]byte, error) {
	data := resize(buf, at.size)
	if err := s.readAt(data, at.offset); err != nil {
		return nil, err
	}
	return s.verify(data, at.offset)
}

// open reads the footer of the segment that id, path and footer name, and nothing else.
func (s *segment) open(files vfs.FS) (err error) {
	if s.file, err = files.Open(s.path); errors.Is(err, fs.ErrNotExist) {
		return vfs.Damaged(s.path, "missing")
	} else if err != nil {
		return err
	}
	s.file.ExpectRandomReads()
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
		dst = codec.AppendUvarints(dst, sec.lowest, sec.limit, uint64(sec.index.offset-sec.offset),
			uint64((sec.marks.size-checksumSize)/markSize), uint64(sec.blocks()))
	}
	return dst
}

func (s *segment) loadFooter() error {
	if size, err := s.file.Size(); err != nil {
		return err
	} else if size != s.size() {
		return s.damaged(min(size, s.size()))
	}
	footer, err := s.load(s.footer, nil)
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
		if offset, err = s.addSection(&r, offset); err != nil {
			return err
		}
	}
	if r.Err() != nil || len(s.sample) == 0 || len(s.sections) == 0 || offset != s.footer.offset {
		return s.damaged(s.footer.offset)
	}
	return nil
}

// addSection adds the section at offset, as the footer describes it, and returns where the next starts.
func (s *segment) addSection(footer *codec.Reader, offset int64) (int64, error) {
	sec := &section{offset: offset, lowest: footer.Uvarint(), limit: footer.Uvarint()}
	blockBytes, keys, blocks := footer.Uvarint(), footer.Uvarint(), footer.Uvarint()
	room := uint64(s.footer.offset - offset)
	if min(keys, blocks) == 0 || max(blockBytes, keys, blocks) > room || sec.lowest > sec.limit {
		return 0, s.damaged(s.footer.offset)
	}
	lines := filterLines(int(keys))
	sec.index = extent{offset + int64(blockBytes), lines*lineSize + int(blocks)*fenceSize + checksumSize}
	sec.marks = extent{sec.index.end(), int(keys)*markSize + checksumSize}
	if sec.marks.end() > s.footer.offset {
		return 0, s.damaged(s.footer.offset)
	}
	sec.makeIndex(lines, int(blocks))
	s.sections = append(s.sections, sec)
	return sec.marks.end(), nil
}

// loadIndex reads a section's filter and fences, unless they are in RAM.
func (s *segment) loadIndex(sec *section) error {
	sec.loading.Lock()
	defer sec.loading.Unlock()
	if sec.loaded.Load() {
		return nil
	}
	if _, err := s.load(sec.index, sec.filter); err != nil { // the fences and the checksum follow the filter
		return err
	}
	if !sec.wellFormed() {
		return s.damaged(sec.index.offset)
	}
	sec.loaded.Store(true)
	return nil
}

// sectionFor returns the first section that ends at or after hi, or else the last.
func (s *segment) sectionFor(hi uint64) *section {
	return s.sections[sort.Search(len(s.sections)-1, func(i int) bool { return s.sections[i].limit >= hi })]
}
