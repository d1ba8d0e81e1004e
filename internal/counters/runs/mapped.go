package runs

import (
	"fmt"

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
	sums  []uint32 // of each piece
}

func newMappedFilter(size int64) *mappedFilter {
	return &mappedFilter{sums: make([]uint32, 0, (size+pieceSize-1)/pieceSize)}
}

// pieceSum isn't vfs.Checksum, which would move a look-up's copy to the heap.
func pieceSum(piece []byte) uint32 { return uint32(xxhash.Sum64(piece)) }

// expect takes the filter's next pieces, from memory that is known to be right.
func (m *mappedFilter) expect(pieces []byte) {
	for at := 0; at < len(pieces); at += pieceSize {
		m.sums = append(m.sums, pieceSum(pieces[at:min(at+pieceSize, len(pieces))]))
	}
}

// pieceOf returns the piece that has the line at an offset.
func (m *mappedFilter) pieceOf(line uint64) []byte {
	rest := m.bytes[line-line%pieceSize:]
	return rest[:min(pieceSize, len(rest))]
}

var errWrongPiece = fmt.Errorf("%w: wrong checksum", vfs.ErrDamaged)

// mayHave reports true with any error. It works on a copy, so that the bytes it checks are those it believes.
func (m *mappedFilter) mayHave(key event.Hash) (bool, error) {
	var room [pieceSize]byte
	line := m.bytes.offset(key)
	size, err := vfs.CopyMapped(room[:], m.pieceOf(line))
	if err != nil {
		return true, err
	}
	if pieceSum(room[:size]) != m.sums[line/pieceSize] {
		return true, errWrongPiece
	}
	return filter(room[line%pieceSize:][:prefetch.LineSize]).mayHave(key), nil
}

func (m *mappedFilter) prefetch(lines *prefetch.List, key event.Hash) {
	line := m.bytes.offset(key)
	lines.ReadBytes(m.pieceOf(line))
	lines.Read(prefetch.Address(&m.sums[line/pieceSize]))
}
