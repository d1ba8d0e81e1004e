package coldstore

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/machine/offheap"
)

const (
	// A block ends once it has both blockBytes and blockEntries, which keeps fences to 0.6 bytes a key,
	// or before an entry that would take it past largeBlockBytes.
	blockBytes      = 1280
	blockEntries    = 20
	largeBlockBytes = 4 << 10

	mostBlockEntries = largeBlockBytes / entryHeaderSize

	sectionEntries = 1 << 16
	sectionBytes   = 1 << 30

	// pieceBytes is how much is written between two calls of pace: the most that a log's sync should queue behind.
	pieceBytes = 128 << 10

	// pendingBytes is enough for a piece, and the index and marks of a section of small values.
	pendingBytes = pieceBytes + 7*sectionEntries

	maxSample      = 256
	digestsPerPace = 8192
)

// A builder writes one segment from entries in ascending order. It creates the file with its first piece.
type builder struct {
	store *Store
	pace  func()
	seg   *segment

	pending []byte // bytes not yet written
	written int64

	blockAt int // where the open block starts in pending
	inBlock int // its number of entries

	section *section // the open one, with fences that are still growing
	digests []digest // of its keys
	buffers struct { // as they were taken, since appending may move the slices above
		pending []byte
		digests []digest
	}

	sampleGap int64 // a power of two
}

func orNothing(pace func()) func() {
	if pace == nil {
		return func() {}
	}
	return pace
}

func newBuilder(store *Store, pace func()) *builder {
	id := store.lastSegmentID.Add(1)
	b := &builder{store: store, pace: pace, seg: &segment{id: id, path: segmentPath(store.dir, id)}, sampleGap: 1}
	b.section = new(section)
	b.buffers.pending, b.buffers.digests = offheap.Reserve[byte](pendingBytes), offheap.Reserve[digest](sectionEntries)
	b.pending, b.digests = b.buffers.pending, b.buffers.digests
	return b
}

func (b *builder) offset() int64 { return b.written + int64(len(b.pending)) }

// openBlock returns the entries of the block being filled.
func (b *builder) openBlock() []byte { return b.pending[b.blockAt:] }

// blockEndsBefore reports whether e starts a new block. Fences hold 64 bits, so keys that share those stay together.
func (b *builder) blockEndsBefore(e *entry) bool {
	size := len(b.pending) - b.blockAt
	full := size >= blockBytes && b.inBlock >= blockEntries || size+len(e.value) > largeBlockBytes
	return full && b.inBlock > 0 && e.key.Hi != b.section.limit
}

func (b *builder) add(e *entry) error {
	if b.blockEndsBefore(e) {
		if err := b.endBlock(false); err != nil {
			return err
		}
	}
	if len(b.digests) == 0 {
		b.section.offset, b.section.lowest = b.offset(), e.key.Hi
	}
	if b.seg.entries&(b.sampleGap-1) == 0 {
		b.addSample(e)
	}
	b.pending = e.append(b.pending)
	b.digests = append(b.digests, digestOf(e.key))
	b.section.limit = e.key.Hi
	b.inBlock++
	b.seg.entries++
	return nil
}

// addSample keeps the sample evenly spaced without knowing the total: when it is full, every other key goes.
func (b *builder) addSample(e *entry) {
	if sample := b.seg.sample; len(sample) == maxSample {
		for i := range maxSample / 2 {
			sample[i] = sample[2*i]
		}
		b.seg.sample, b.sampleGap = sample[:maxSample/2], b.sampleGap*2
	}
	b.seg.sample = append(b.seg.sample, sampledKey{e.key, e.expires})
}

// seal ends the bytes from blockAt on with their checksum.
func (b *builder) seal() extent {
	start := b.written + int64(b.blockAt)
	b.pending = binary.LittleEndian.AppendUint32(b.pending, checksum(b.openBlock(), b.seg.id, start))
	b.blockAt, b.inBlock = len(b.pending), 0
	return extent{start, int(b.offset() - start)}
}

func (b *builder) endBlock(last bool) error {
	sectionSize := b.seal().end() - b.section.offset
	b.section.fences = appendFence(b.section.fences, b.section.limit, sectionSize)
	if last || len(b.digests) > sectionEntries-mostBlockEntries || sectionSize >= sectionBytes {
		return b.endSection()
	}
	return b.writePieces()
}

// endSection writes the open section's index and marks.
func (b *builder) endSection() error {
	sec, fences := b.section, b.section.fences
	index := sec.makeIndex(filterLines(len(b.digests)), sec.blocks())
	clear(sec.filter)
	copy(sec.fences, fences)
	for digests := range slices.Chunk(b.digests, digestsPerPace) {
		for _, d := range digests {
			sec.filter.add(d)
		}
		b.pace()
	}
	sec.loaded.Store(true)
	b.pending = append(b.pending, index...)
	sec.index = b.seal()
	for _, d := range b.digests {
		b.pending = binary.LittleEndian.AppendUint32(b.pending, uint32(d.mark()))
	}
	sec.marks = b.seal()
	b.seg.sections = append(b.seg.sections, sec)
	b.section, b.digests = &section{fences: fences[:0]}, b.digests[:0]
	return b.writePieces()
}

// writePieces writes only whole pieces, so that no page of the file goes to the disk twice. No block may be open.
func (b *builder) writePieces() error {
	whole := len(b.pending) / pieceBytes * pieceBytes
	if whole == 0 {
		return nil
	}
	for piece := range slices.Chunk(b.pending[:whole], pieceBytes) {
		if err := b.write(piece); err != nil {
			return err
		}
		b.seg.file.WriteBack(b.written-pieceBytes, pieceBytes)
		b.pace()
	}
	b.pending = append(b.pending[:0], b.pending[whole:]...)
	b.blockAt = len(b.pending)
	return nil
}

func (b *builder) write(data []byte) (err error) {
	if b.store.closed.Load() {
		return ErrClosed
	}
	if b.seg.file == nil {
		if b.seg.file, err = b.store.createFile(b.seg.path); err != nil {
			return err
		}
	}
	_, err = b.seg.file.WriteAt(data, b.written)
	b.written += int64(len(data))
	return err
}

// finish makes the segment durable and returns it, or returns none if it has no entry.
func (b *builder) finish() ([]*segment, error) {
	if b.seg.entries == 0 {
		return nil, nil
	}
	if err := b.endBlock(true); err != nil {
		return nil, err
	}
	b.pending = b.seg.appendFooter(b.pending)
	b.seg.footer = b.seal()
	if err := b.write(b.pending); err != nil {
		return nil, err
	}
	if err := b.seg.file.Sync(); err != nil {
		return nil, err
	}
	if err := b.store.fs.SyncDir(b.store.dir); err != nil {
		return nil, err
	}
	finished := b.seg
	b.seg = nil
	return []*segment{finished}, nil
}

// discard ends the builder, and removes the file unless finish returned it. What it fails to remove, the next Open does.
func (b *builder) discard() {
	offheap.Free(b.buffers.pending)
	offheap.Free(b.buffers.digests)
	if b.seg == nil || b.seg.file == nil {
		return
	}
	if !b.store.closed.Load() { // else the name may belong to the folder's next owner
		_ = b.store.fs.Remove(b.seg.path)
	}
	_ = b.seg.file.Close()
	b.seg = nil
}
