package runs

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/storage/vfs"
)

// pieceSize trades what a look-up checks against the RAM for checksums. It divides stepSize.
const pieceSize = 8 * prefetch.LineSize

// A mappedFilter is read from its run's file. The system may fetch a page from the disk again at any time, so every
// look-up checks what it reads.
type mappedFilter struct {
	bytes filter
	unmap func()
	sums  []uint32 // of each stretch of so many pieces
	grain int
	taken int // pieces
}

func newMappedFilter(size int64, grain int) *mappedFilter {
	return &mappedFilter{sums: make([]uint32, 0, size/int64(grain*pieceSize)+1), grain: grain}
}

// addPiece extends a sum. It isn't vfs.Checksum, which would move a look-up's copy to the heap.
func addPiece(sum uint32, piece []byte) uint32 { return 31*sum + uint32(xxhash.Sum64(piece)) }

// expect takes the filter's next pieces, from memory that is known to be right.
func (m *mappedFilter) expect(pieces []byte) {
	for piece := range slices.Chunk(pieces, pieceSize) {
		if m.taken%m.grain == 0 {
			m.sums = append(m.sums, 0)
		}
		last := &m.sums[len(m.sums)-1]
		*last, m.taken = addPiece(*last, piece), m.taken+1
	}
}

// stretchOf returns the pieces that share a sum with the line at an offset, where the line is among them, and that sum.
func (m *mappedFilter) stretchOf(line uint64) (pieces []byte, at int, sum *uint32) {
	size := uint64(m.grain * pieceSize)
	rest := m.bytes[line-line%size:]
	return rest[:min(int(size), len(rest))], int(line % size), &m.sums[line/size]
}

var errWrongPiece = fmt.Errorf("%w: wrong checksum", vfs.ErrDamaged)

// mayHave reports true with any error. It works on a copy, so that the bytes it checks are those it believes.
func (m *mappedFilter) mayHave(key event.Hash) (may bool, _ error) {
	var room [pieceSize]byte
	var sum uint32
	pieces, line, want := m.stretchOf(m.bytes.offset(key))
	for at := 0; at < len(pieces); at += pieceSize {
		size, err := vfs.CopyMapped(room[:], pieces[at:])
		if err != nil {
			return true, err
		}
		if sum = addPiece(sum, room[:size]); at == line-line%pieceSize {
			may = filter(room[line%pieceSize:][:prefetch.LineSize]).mayHave(key)
		}
	}
	if sum != *want {
		return true, errWrongPiece
	}
	return may, nil
}

func (m *mappedFilter) prefetch(lines *prefetch.List, key event.Hash) {
	pieces, _, sum := m.stretchOf(m.bytes.offset(key))
	lines.ReadBytes(pieces[:min(pieceSize, len(pieces))])
	lines.Read(prefetch.Address(sum))
}
