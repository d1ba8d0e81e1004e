// Package table has the two containers that the live views are made of. Neither holds a pointer for each item,
// so the garbage collector has nothing to scan, and neither moves much at once when it grows.
package table

import (
	"slices"
	"unsafe"
)

const chunkSize = 256

// A Ref numbers an item of an Arena. The first is 1, and 0 means none.
type Ref uint32

// An Arena is a growing list whose items never move. The zero value is empty.
type Arena[T any] struct {
	chunks []*[chunkSize]T
	last   Ref
}

// New appends a zero item.
func (a *Arena[T]) New() (Ref, *T) {
	a.last++
	if int(a.last/chunkSize) == len(a.chunks) {
		a.chunks = append(a.chunks, new([chunkSize]T))
	}
	var zero T
	item := a.At(a.last)
	*item = zero
	return a.last, item
}

// Reset empties the arena, and keeps the memory that it was using for the next items.
func (a *Arena[T]) Reset() {
	a.chunks, a.last = slices.Delete(a.chunks, a.chunksInUse(), len(a.chunks)), 0
}

func (a *Arena[T]) chunksInUse() int { return int(a.last/chunkSize + min(a.last, 1)) }

// At returns an item that exists.
func (a *Arena[T]) At(r Ref) *T { return &a.chunks[r/chunkSize][r%chunkSize] }

// Last returns the newest item's Ref, which is also the number of items.
func (a *Arena[T]) Last() Ref { return a.last }

// Bytes returns the memory in use.
func (a *Arena[T]) Bytes() int64 {
	var item T
	return int64(a.chunksInUse()) * chunkSize * int64(unsafe.Sizeof(item))
}

// A Pool is an Arena whose items can be given back.
type Pool[T any] struct {
	Arena[T]
	free []Ref
}

// Take returns an item, which may hold old contents.
func (p *Pool[T]) Take() (Ref, *T) {
	if len(p.free) == 0 {
		return p.New()
	}
	r := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return r, p.At(r)
}

// Give returns an item to the pool.
func (p *Pool[T]) Give(r Ref) { p.free = append(p.free, r) }

// InUse returns the number of items taken and not given back.
func (p *Pool[T]) InUse() int { return int(p.last) - len(p.free) }
