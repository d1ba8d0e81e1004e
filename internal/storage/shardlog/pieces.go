package shardlog

import (
	"encoding/binary"

	"example.com/velocity/internal/storage/vfs"
)

// A sink takes a file's bytes in sequence.
type sink interface {
	add(data []byte)
	end() int64 // the offset of the next byte
}

// A pieceWriter writes consecutive entries as pieces, each after its length, and collects their marks.
type pieceWriter struct {
	*scratch
	out      sink
	codec    Codec  // nil unless the pieces are to be in columns
	first    uint64 // of the entries collected for the next piece
	term     uint64 // of the last of them
	unpacked int64  // the bytes of entries written so far
}

// newPieceWriter calls pace between the steps of putting a piece into columns.
func (l *Log) newPieceWriter(out sink, inColumns bool, pace func()) pieceWriter {
	s := scratchPool.Get().(*scratch)
	s.entries, s.marks = s.entries[:0], s.marks[:0]
	p := pieceWriter{scratch: s, out: out}
	if inColumns {
		p.codec = l.options.Codec.Paced(pace)
	}
	return p
}

func (p *pieceWriter) release() { scratchPool.Put(p.scratch) }

// add reports whether it wrote a piece.
func (p *pieceWriter) add(e Entry) (wrote bool) {
	if wrote = len(p.entries) > 0 && (len(p.entries)+len(e.Data) > pieceSize || p.codec != nil && e.Term != p.term); wrote {
		p.flush()
	}
	if len(p.entries) == 0 {
		p.first = e.Index
	}
	p.entries, p.term = appendEntry(p.entries, e), e.Term
	return wrote
}

func (p *pieceWriter) flush() {
	if len(p.entries) == 0 {
		return
	}
	if p.codec != nil {
		p.piece = p.packer.piece(p.piece, p.entries, p.codec)
	} else {
		p.piece = compress(p.piece, p.entries)
	}
	p.unpacked += int64(len(p.entries))
	p.entries = binary.AppendUvarint(p.entries[:0], uint64(len(p.piece)))
	p.out.add(p.entries)
	p.entries, p.marks = p.entries[:0], append(p.marks, markPiece(p.first, p.out.end(), p.piece))
	p.out.add(p.piece)
}

func markPiece(first uint64, offset int64, piece []byte) mark {
	return mark{first: first, offset: offset, size: int64(len(piece)), piece: true, checksum: vfs.Checksum(0, piece)}
}
