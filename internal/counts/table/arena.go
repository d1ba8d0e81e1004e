// Package table has the two containers that the live views are made of. Neither moves much at once when it grows.
// Their items hold no pointers and may lie off the Go heap, so a container that is no longer needed must be freed.
package table

import (
	"unsafe"

	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// An arena's first items come in small chunks, so that a quiet shard takes little memory. The rest come in large
// ones, so that the list of chunks stays in the CPU's cache.
const (
	smallChunk = 128
	largeChunk = 4096
)

// A Ref numbers an item of an Arena. The first is 1, and 0 means none.
type Ref uint32

// An Arena is a growing list whose items never move. The zero value is empty.
type Arena[T any] struct {
	chunks     []*T
	last, room Ref
}

func chunkSizeAt(r Ref) Ref {
	if r < largeChunk {
		return smallChunk
	}
	return largeChunk
}

// New appends a zero item.
func (a *Arena[T]) New() (Ref, *T) {
	a.last++
	if a.last >= a.room {
		chunk := offheap.Make[T](int(chunkSizeAt(a.room)))
		a.chunks, a.room = append(a.chunks, &chunk[0]), a.room+Ref(len(chunk))
	}
	var zero T
	item := a.At(a.last)
	*item = zero
	return a.last, item
}

// At returns an item that exists.
func (a *Arena[T]) At(r Ref) *T {
	chunk, at := r/largeChunk+largeChunk/smallChunk-1, r%largeChunk
	if r < largeChunk {
		chunk, at = r/smallChunk, r%smallChunk
	}
	first := a.chunks[chunk]
	return (*T)(unsafe.Add(unsafe.Pointer(first), uintptr(at)*unsafe.Sizeof(*first)))
}

// PrefetchNext lists the lines of the next few items, as far as they exist.
func (a *Arena[T]) PrefetchNext(lines *prefetch.List, items int) {
	const most = 64
	for r := a.last + 1; r < min(a.last+1+Ref(min(items, most)), a.room); r++ {
		lines.Write(prefetch.Address(a.At(r)))
	}
}

// Last returns the newest item's Ref, which is also the number of items.
func (a *Arena[T]) Last() Ref { return a.last }

// Bytes returns the memory in use.
func (a *Arena[T]) Bytes() int64 {
	var item T
	return int64(a.room) * int64(unsafe.Sizeof(item))
}

// Free empties the arena, and gives its memory back.
func (a *Arena[T]) Free() {
	var start Ref
	for _, first := range a.chunks {
		offheap.Free(unsafe.Slice(first, chunkSizeAt(start)))
		start += chunkSizeAt(start)
	}
	*a = Arena[T]{}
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

// Free empties the pool, and gives its memory back.
func (p *Pool[T]) Free() {
	p.Arena.Free()
	p.free = nil
}
