// Package buffers reuses large byte slices, so that the rows which pass through a node don't become garbage.
//
// Each buffer has one owner, who alone may Put it, once nothing else reads it. An owner that is in doubt leaves the buffer to the
// collector, which is always safe. Spare buffers go after two collections. See journal/less-garbage.md.
package buffers

import (
	"math/bits"
	"sync"
	"unsafe"

	"example.com/velocity/internal/platform/invariant"
)

// Buffers of up to 1<<mostBits bytes are reused.
const mostBits = 20

// pools has the first bytes of the spare buffers, by the logarithm of their size.
var pools [mostBits + 1]sync.Pool

// Get returns no bytes, with room for at least so many.
func Get(size int) []byte {
	class := bits.Len(uint(max(size, 1) - 1))
	if class > mostBits {
		return make([]byte, 0, size)
	}
	if first, found := pools[class].Get().(*byte); found {
		return unsafe.Slice(first, 1<<class)[:0]
	}
	return make([]byte, 0, 1<<class)
}

// Put takes a buffer for reuse, with all its capacity. Where invariants are checked, it overwrites the bytes at once.
func Put(buffer []byte) {
	invariant.Poison(buffer)
	if size := uint(cap(buffer)); bits.OnesCount(size) == 1 && size <= 1<<mostBits {
		pools[bits.TrailingZeros(size)].Put(unsafe.SliceData(buffer))
	}
}
