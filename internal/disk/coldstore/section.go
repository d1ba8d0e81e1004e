package coldstore

import (
	"encoding/binary"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// fenceSize is the size of a block's record in the index: its last key's top 64 bits, and where it ends.
const fenceSize = 12

// A section is a run of a segment's blocks with its own filter and fences. Sections bound the memory that building a
// filter takes and the time that loading one does, and keep offsets within 32 bits.
type section struct {
	filter        filter
	fences        []byte
	offset        int64  // of the first block in the file
	lowest, limit uint64 // the top 64 bits of the first and the last key
	index, marks  extent

	loaded  atomic.Bool // until then, the filter and fences hold garbage
	loading sync.Mutex
}

// makeIndex returns room for the section's index as the file has it, which goes back when nothing refers to the section.
func (s *section) makeIndex(lines, blocks int) []byte {
	index := offheap.Make[byte](lines*lineSize + blocks*fenceSize + checksumSize)
	runtime.AddCleanup(s, offheap.Free[byte], index)
	s.filter, s.fences = index[:lines*lineSize], index[lines*lineSize:len(index)-checksumSize]
	return index[:len(index)-checksumSize]
}

// An extent is a range of a file that ends in its checksum.
type extent struct {
	offset int64
	size   int
}

func (e extent) end() int64 { return e.offset + int64(e.size) }

func appendFence(fences []byte, limit uint64, end int64) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(fences, limit), uint32(end))
}

func (s *section) blocks() int { return len(s.fences) / fenceSize }

func (s *section) blockLimit(i int) uint64 { return binary.LittleEndian.Uint64(s.fences[i*fenceSize:]) }

// blockStart also takes the number of blocks, for where the last one ends.
func (s *section) blockStart(i int) int64 {
	if i == 0 {
		return s.offset
	}
	return s.offset + int64(binary.LittleEndian.Uint32(s.fences[i*fenceSize-4:]))
}

func (s *section) block(i int) extent {
	start := s.blockStart(i)
	return extent{start, int(s.blockStart(i+1) - start)}
}

// guess returns about the first block whose limit is at least hi, starting from a block that has the limit at.
func (s *section) guess(hi uint64, from int, at uint64) int {
	last := float64(s.blocks() - 1)
	return int(min(max(float64(from)+(float64(hi)-float64(at))*last/(float64(s.limit-s.lowest)+1), 0), last))
}

// prefetchFences lists the fences that blockFor will probably read.
func (s *section) prefetchFences(lines *prefetch.List, hi uint64) {
	lines.ReadAll(prefetch.Address(&s.fences[s.guess(hi, 0, s.lowest)*fenceSize])-lineSize, 2*lineSize)
}

// blockFor returns the first block whose limit is at least hi, which must not be above the section's limit.
// Keys are uniform, so two steps of interpolation land beside it. Other keys only make the search longer.
func (s *section) blockFor(hi uint64) extent {
	last, guess := s.blocks()-1, s.guess(hi, 0, s.lowest)
	guess = s.guess(hi, guess, s.blockLimit(guess))

	low, high := guess, guess
	for width := 1; low > 0 && s.blockLimit(low-1) >= hi; width *= 2 {
		low, high = max(low-width, 0), low-1
	}
	for width := 1; high < last && s.blockLimit(high) < hi; width *= 2 {
		low, high = high+1, min(high+width, last)
	}
	return s.block(low + sort.Search(high-low, func(i int) bool { return s.blockLimit(low+i) >= hi }))
}

// wellFormed reports whether the fences cut exactly the bytes before the index into blocks, in key order.
func (s *section) wellFormed() bool {
	for i := range s.blocks() {
		if s.block(i).size <= checksumSize || i > 0 && s.blockLimit(i) <= s.blockLimit(i-1) {
			return false
		}
	}
	return s.blockStart(s.blocks()) == s.index.offset && s.blockLimit(s.blocks()-1) == s.limit
}
