package shardlog

import (
	"cmp"
	"encoding/binary"
	"errors"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/keyindex"
)

// A Codec knows what entries hold, so it can store them in fewer bytes and name their keys. It is safe for concurrent use.
type Codec interface {
	// Pack appends entries to dst as one block. The log uses a block only once Unpack has given back the same bytes.
	Pack(dst []byte, entries []Entry) []byte
	// Keys appends those by which Find is to know a block's entries.
	Keys(keys []uint64, block []byte) ([]uint64, error)
	// Unpack visits a block's entries, without their indexes.
	Unpack(block []byte, visit func(Entry)) error
	// Paced returns the same codec for a background job. Its Pack and Unpack call pace between steps of about 100 µs.
	Paced(pace func()) Codec
}

const (
	// chapterBlocks is how many blocks share an index, which then takes about 4 KiB.
	chapterBlocks = 768
	// filesInSegment is how many files' worth of entries the index of keys has spans for.
	filesInSegment = 64
)

// A segmentWriter writes a segment under its temporary name.
type segmentWriter struct {
	log  *Log
	file file // its offsets and size are set by finish
	out  *spool
	keys *keyindex.Builder

	// edited, unless nil, has the only entries that the edit may change. It is for a segment, whose other blocks are taken over as they are.
	edited []Span

	next     uint64 // the index of the next entry
	unpacked int64  // the bytes of the entries so far
	chapters []mark // each locates an index of blocks
	blocks   []mark // of the chapter under way

	parts  []file // of a joined segment
	joined []mark // their pieces

	spanKeys []uint64 // of the span under way
	spanEnd  int64    // the value of unpacked at which it is full

	first   uint64 // of the block under way
	encoded []byte // its entries
	block   []byte
	packer  columnPacker
}

// newSegmentWriter starts a segment that is to take the number and the place of a file.
func (a *replacer) newSegmentWriter(old *file) (*segmentWriter, error) {
	f := old.copied()
	f.loose, f.sealed, f.segment, f.revision = false, true, true, old.rewritings()
	handle, err := a.createTemp(&f)
	if err != nil {
		return nil, err
	}
	w := &segmentWriter{log: a.log, file: f, out: newSpool(handle, 0), keys: keyindex.NewBuilder(f.salt, f.first), next: f.first, first: f.first}
	w.spanEnd = w.spanSize()
	return w, nil
}

func (w *segmentWriter) spanSize() int64 {
	return w.log.options.FileSize * filesInSegment / keyindex.MostSpans
}

// copy adds the log's entries up to an index, which it leaves out.
func (w *segmentWriter) copy(end uint64, edit Edit, pace func()) error {
	blockSize := int(min(pieceSize, w.log.options.FileSize/4))
	s := scanner{log: w.log, fs: w.log.options.Scheduled(host.Batch), last: true, next: w.next, visit: func(e Entry) error {
		if edited := edit(e); edited != nil {
			e.Data = edited
		}
		if len(w.encoded)+len(e.Data) > blockSize {
			w.endBlock(pace)
		}
		w.encoded, w.next = appendEntry(w.encoded, e), e.Index+1
		return w.out.err
	}}
	if w.edited != nil {
		s.takeBlock = func(m mark, end uint64, data []byte) bool { return w.takeOver(m, end, data, pace) }
	}
	if err := s.run(end - 1); err != nil {
		return err
	}
	w.endBlock(pace)
	w.endSpan(pace)
	w.keys.Flush(pace)
	return w.out.err
}

func (w *segmentWriter) endBlock(pace func()) {
	if len(w.encoded) == 0 {
		return
	}
	w.encodeBlock(pace)
	w.addBlock(int64(len(w.encoded)), pace)
}

// takeOver adds a block without unpacking it, if it is intact and has no entry to edit. That is about four times as quick.
func (w *segmentWriter) takeOver(m mark, end uint64, data []byte, pace func()) (taken bool) {
	for len(w.edited) > 0 && w.edited[0].To < m.first {
		w.edited = w.edited[1:]
	}
	packed := m.columns(data, w.file.salt)
	if len(w.edited) > 0 && w.edited[0].From < end || packed == nil {
		return false
	}
	if w.endBlock(pace); !w.addKeys(packed) {
		return false
	}
	w.beginBlock(kindColumns)
	w.block, w.next = append(w.block, packed...), end
	w.addBlock(int64(len(data))*4/3, pace) // a little less than it would be unpacked, so that the spans suffice
	return true
}

// addKeys adds a block's to the span, and reports whether it could read them.
func (w *segmentWriter) addKeys(packed columns) bool {
	keys, err := w.log.options.Codec.Keys(w.spanKeys, packed.block())
	if err == nil {
		w.spanKeys = keys
	}
	return err == nil
}

// addBlock writes the block under way.
func (w *segmentWriter) addBlock(unpacked int64, pace func()) {
	frame.Finish(w.block, w.file.salt)
	if w.blocks = append(w.blocks, w.write(w.first, w.block)); len(w.blocks) == chapterBlocks {
		w.endChapter()
	}
	w.noteBlock(unpacked, pace)
}

// noteBlock begins the next, and the next span if that is due.
func (w *segmentWriter) noteBlock(unpacked int64, pace func()) {
	w.first, w.unpacked, w.encoded = w.next, w.unpacked+unpacked, w.encoded[:0]
	if w.unpacked >= w.spanEnd {
		w.endSpan(pace)
	}
	pace()
}

// encodeBlock makes a frame of the entries: in columns if those read back the same, and otherwise compressed.
func (w *segmentWriter) encodeBlock(pace func()) {
	paced := w.log.options.Codec.Paced(pace)
	w.beginBlock(kindColumns)
	head := len(w.block)
	w.packer.split(w.encoded)
	w.block = w.packer.append(w.block, w.encoded, paced)
	if !w.addKeys(w.block[head:]) {
		w.out.err = cmp.Or(w.out.err, errors.New("the codec can't read the keys of its own block"))
	}
	if pace(); !w.packer.givesBack(w.block[head:], w.encoded, paced) {
		w.beginBlock(kindCompressed)
		w.block = appendS2(w.block, w.encoded)
	}
}

func (w *segmentWriter) beginBlock(kind byte) {
	w.block = binary.AppendUvarint(append(append(w.block[:0], make([]byte, frame.HeaderSize)...), kind), w.first)
}

// endSpan gives the next span what this one has left of its size, so that they average that.
func (w *segmentWriter) endSpan(pace func()) {
	w.keys.Add(w.spanKeys, w.first, pace)
	w.spanKeys, w.spanEnd = w.spanKeys[:0], w.spanEnd+w.spanSize()
}

func (w *segmentWriter) endChapter() {
	if len(w.blocks) > 0 {
		w.chapters, w.blocks = append(w.chapters, w.write(w.blocks[0].first, encodeIndex(w.blocks, w.file.salt))), w.blocks[:0]
	}
}

func (w *segmentWriter) write(first uint64, finished []byte) mark {
	m := mark{first: first, offset: w.end(), size: int64(len(finished))}
	w.out.add(finished)
	return m
}

// end returns the offset of the next byte.
func (w *segmentWriter) end() int64 { return w.file.partsSize + w.out.end() }

// finish writes the index of keys and the list of chapters, and makes the file durable. Unless it fails, it closes that.
func (w *segmentWriter) finish(pace func()) error {
	if len(w.parts) > 0 {
		w.writeParts()
	}
	w.endChapter()
	w.out.pad()
	w.file.keysOffset = w.end()
	w.file.keyPages = w.keys.Write(w.out.add, pace)
	w.file.indexOffset = w.end()
	w.out.add(encodeIndex(w.chapters, w.file.salt))
	w.file.size = w.end()
	if err := w.out.sync(); err != nil {
		return err
	}
	return w.close()
}

// close may be repeated.
func (w *segmentWriter) close() error {
	out := w.out
	if out == nil {
		return nil
	}
	w.out = nil
	w.keys.Release()
	defer out.release()
	return out.file.Close()
}

// discard removes the file, and returns the error that it is discarded for, unless that only says that the log has moved on.
func (w *segmentWriter) discard(cause error, pace func()) error {
	_ = w.close() // nothing in it is needed
	if overtaken(cause) {
		cause = nil
	}
	unremoved := w.log.unlink(host.Batch, pace, w.file.tempName())
	return cmp.Or(cause, unremoved)
}

// rewriteSegment is writeAgain for a segment. edited is that of its writer.
func (a *replacer) rewriteSegment(old file, end uint64, edit Edit, edited []Span, pace func()) (replaced bool, _ error) {
	w, err := a.newSegmentWriter(&old)
	if err != nil {
		return false, err
	}
	w.edited = edited
	if err = w.copy(end, edit, pace); err == nil {
		err = w.finish(pace)
	}
	if err != nil {
		return false, w.discard(err, pace)
	}
	return a.replace([]file{old}, w.file, pace)
}
