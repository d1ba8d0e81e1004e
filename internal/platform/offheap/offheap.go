// Package offheap is where large tables without pointers get their memory.
//
// On the Go heap such tables cost three ways: each new page faults while a request waits, small pages make every
// random access miss the TLB, and dropped tables let the heap grow to several times what is in use. After Start they
// come from regions of huge pages, which are reused at once. Before Start, while the
// process is small, and once a region is full, they come from the Go heap.
package offheap

import (
	"slices"
	"sync/atomic"
	"time"
	"unsafe"
)

// A Use says who waits for a table. Each has a region of its own, so that a job's burst can't take what was touched for requests.
type Use int

// The uses.
const (
	ForJobs     Use = iota // which take their own page faults
	ForRequests            // whose pages are touched ahead of need, and go back to the system once many are free
	// ForRecords is ForRequests for chunks of up to a huge page, whose owners free the highest first.
	ForRecords
)

var regions [ForRecords + 1]atomic.Pointer[region]

// Start reserves addresses for up to limit bytes of tables of each use. If the system refuses, tables stay on the Go heap.
// It calls changed whenever Resident may have.
func Start(limit int64, changed func()) {
	for use := range regions {
		if r := newRegion(int(limit)); r != nil && regions[use].CompareAndSwap(nil, r) {
			go r.watch(Use(use), changed)
		}
	}
}

// Resident returns the memory that the regions have from the system.
func Resident() (bytes int64) {
	for use := range regions {
		if r := regions[use].Load(); r != nil {
			bytes += r.resident()
		}
	}
	return bytes
}

// Height returns how far into the region ForRecords a chunk lies, or zero for one on the Go heap.
func Height(chunk []byte) uintptr {
	r := regions[ForRecords].Load()
	if r == nil || address(chunk)-address(r.memory) >= uintptr(len(r.memory)) {
		return 0
	}
	return address(chunk) - address(r.memory)
}

// TouchHeap has the pages of some of the Go heap faulted in, as huge ones if possible.
func TouchHeap(memory []byte) {
	if len(memory) < 2*hugePage {
		return
	}
	memory = alignedToHugePage(memory)
	memory = memory[:len(memory)/hugePage*hugePage]
	preferHugePages(address(memory), uintptr(len(memory)))
	for page := range slices.Chunk(memory, hugePage) {
		touch(page)
		time.Sleep(time.Millisecond) // gigabytes at full speed hold up a virtual machine's disk
	}
	preferSmallPages(address(memory), uintptr(len(memory))) // for what Go gives back and takes again: a huge page's fault is one long stall
}

func address(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }

// Make returns n items, which may hold old contents. T must have no pointers.
func Make[T any](use Use, n int) []T {
	if r := regions[use].Load(); r != nil {
		if p := r.take(sizeOf[T](n)); p != nil {
			return unsafe.Slice((*T)(p), n)
		}
	}
	return make([]T, n)
}

// Zeroed returns n zero items. T must have no pointers.
func Zeroed[T any](use Use, n int) []T {
	items := Make[T](use, n)
	clear(items)
	return items
}

// Append is the built-in append for items that are nil, or that Make or Append has returned. It frees what they outgrow.
func Append[T any](use Use, items []T, item T) []T {
	const least = 64
	if len(items) == cap(items) {
		grown := Make[T](use, max(2*len(items), least))[:len(items)]
		copy(grown, items)
		Free(items)
		items = grown
	}
	return append(items, item)
}

// Free takes back what Make, Zeroed or Append returned, with the capacity that it had. Nothing may use it afterwards.
func Free[T any](items []T) {
	for use := range regions {
		if r := regions[use].Load(); r != nil {
			r.give(unsafe.Pointer(unsafe.SliceData(items)), sizeOf[T](cap(items)))
		}
	}
}

func sizeOf[T any](n int) int {
	var item T
	return n * int(unsafe.Sizeof(item))
}
