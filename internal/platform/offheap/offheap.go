// Package offheap is where large tables without pointers get their memory.
//
// On the Go heap such tables cost three ways: each new page faults while a request waits, small pages make every
// random access miss the TLB, and dropped tables let the heap grow to several times what is in use. After Start they
// come from one region of huge pages, which is touched ahead of need and reused at once. Before Start, while the
// process is small, and once the region is full, they come from the Go heap.
package offheap

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

var process atomic.Pointer[region]

// Start reserves addresses for up to limit bytes of tables. If the system refuses, tables stay on the Go heap.
// It calls grew whenever Resident has risen.
func Start(limit int64, grew func()) {
	if r := newRegion(int(limit)); r != nil && process.CompareAndSwap(nil, r) {
		go r.touchAhead(grew)
	}
}

// Resident returns the memory that the region has taken from the system. It never gives any back.
func Resident() int64 {
	if r := process.Load(); r != nil {
		return max(r.touched.Load(), r.end.Load())
	}
	return 0
}

// TouchHeap leaves the Go heap with so many bytes of garbage whose pages have been faulted in, as huge ones if possible.
func TouchHeap(bytes int) {
	memory := make([]byte, bytes+hugePage)
	memory = alignedToHugePage(memory)[:bytes/hugePage*hugePage]
	preferHugePages(memory)
	for page := range slices.Chunk(memory, hugePage) {
		populate(page)
	}
}

// Make returns n items, which may hold old contents. T must have no pointers.
func Make[T any](n int) []T {
	if items := Reserve[T](n); items != nil {
		return items[:n]
	}
	return make([]T, n)
}

// Reserve returns an empty slice, with room for n items if the region has that. Otherwise appending grows it.
func Reserve[T any](n int) []T {
	if r := process.Load(); r != nil {
		if p := r.take(sizeOf[T](n)); p != nil {
			return unsafe.Slice((*T)(p), n)[:0]
		}
	}
	return nil
}

// Zeroed returns n zero items. T must have no pointers.
func Zeroed[T any](n int) []T {
	items := Make[T](n)
	clear(items)
	return items
}

// Free takes back what Make, Reserve or Zeroed returned, with the capacity that it had. Nothing may use it afterwards.
func Free[T any](items []T) {
	if r := process.Load(); r != nil {
		r.give(unsafe.Pointer(unsafe.SliceData(items)), sizeOf[T](cap(items)))
	}
}

func sizeOf[T any](n int) int {
	var item T
	return n * int(unsafe.Sizeof(item))
}
