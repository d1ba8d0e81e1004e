package shardlog

import (
	"math"
	"slices"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// A busy log's files are nearly as small as a segment would be. So they aren't copied: they stay as the parts of a joined segment,
// whose own file has only the indexes. journal/writing-once.md has the reasons for these limits.
const (
	// A joined segment begins with a file that has at most one byte of waste in so many, and goes on while files have at most
	// one in the second number. They are far apart, since each change between joining and copying ends a segment early.
	wasteToBegin, wasteToGoOn = 32, 8
	// filesToBegin must be neither loose nor sealed, as far as the log has them yet.
	filesToBegin = 4
	// A copied segment has leastCopied files before a joined one may follow, so that an uneven load makes few small ones.
	leastCopied = 8
	mostParts   = 1 << 10
)

// joins reports whether file i is to be the next part of a draft that has some, or else the first of a new one.
func (a *packer) joins(d *draft, v *view, i int, p Packing, pace func()) (bool, error) {
	f, oneIn, ahead := &v.full[i], int64(wasteToBegin), filesToBegin
	switch {
	case !v.columns:
		return false, nil
	case d == nil:
	case d.joins && f.number == d.last+1 && len(d.parts) < mostParts:
		oneIn, ahead = wasteToGoOn, 1
	case d.joins || f.number-d.file.number < leastCopied:
		return false, nil
	}
	if slices.ContainsFunc(v.full[i:min(i+ahead, len(v.full))], func(f file) bool { return f.loose || f.sealed }) {
		return false, nil
	}
	waste, err := a.log.waste(f, v.end(i), pace)
	if err != nil || waste == f.indexOffset || waste*oneIn > f.indexOffset && !a.log.options.KeepsWaste {
		return false, err
	}
	if scrub := p.scrub(); scrub != nil {
		return a.staysAsItIs([]Span{{From: f.first, To: v.end(i) - 1}}, scrub, new(int64(math.MaxInt64)), pace)
	}
	return true, nil
}

// waste returns about how much smaller a copy of a full file would be.
func (l *Log) waste(f *file, end uint64, pace func()) (int64, error) {
	waste := f.indexOffset
	s := scanner{log: l, fs: l.options.Scheduled(host.Batch), next: f.first, paceBlocks: pace}
	s.takeBlock = func(m mark, _ uint64, data []byte) bool {
		if _, inColumns := readColumnPiece(data); inColumns {
			waste -= m.size
		} else {
			waste -= m.size * 2 / 3
		}
		return true
	}
	s.visit = func(Entry) error { return nil } // every piece is taken
	err := s.run(end - 1)
	return waste, err
}

func sizeOfMarks(marks []mark) (size int64) {
	for _, m := range marks {
		size += m.size
	}
	return size
}

// join makes a full file the segment's next part. It checks every piece, and unpacks none that is in columns.
func (w *segmentWriter) join(part *file, end uint64, pace func()) error {
	s := scanner{log: w.log, fs: w.log.options.Scheduled(host.Batch), last: true, next: w.next}
	s.visit = func(Entry) error { return s.damaged("entry %d has no keys", s.next-1) }
	s.takeBlock = func(m mark, end uint64, data []byte) bool {
		unpacked, ok := w.takeKeys(m, data, pace)
		if ok {
			m.offset += w.file.partsSize
			w.joined, w.next = append(w.joined, m), end
			w.noteBlock(unpacked, pace)
		}
		return ok
	}
	if err := s.run(end - 1); err != nil {
		return err
	}
	w.parts, w.file.partsSize = append(w.parts, *part), w.file.partsSize+part.indexOffset
	w.endSpan(pace)
	w.keys.Flush(pace)
	return nil
}

// takeKeys adds those of an intact piece to the span, and returns the size of its entries.
func (w *segmentWriter) takeKeys(m mark, piece []byte, pace func()) (unpacked int64, ok bool) {
	if !m.piece || vfs.Checksum(0, piece) != m.checksum {
		return 0, false
	}
	c := w.log.options.Codec.Paced(pace)
	p, inColumns := readColumnPiece(piece)
	if !inColumns {
		encoded, err := decompress(nil, piece, c)
		if err != nil {
			return 0, false
		}
		w.packer.split(encoded)
		p.size, p.columns = uint64(len(encoded)), w.packer.append(nil, encoded, c)
	}
	return int64(p.size), w.addKeys(p.columns)
}

// writeParts begins a joined segment's own file, with what only the last part has settled.
func (w *segmentWriter) writeParts() {
	w.out.add(encodeParts(w.parts, w.file.salt))
	for blocks := range slices.Chunk(w.joined, chapterBlocks) {
		w.blocks = blocks
		w.endChapter()
	}
	w.file.parts, w.joined = len(w.parts), nil
}
