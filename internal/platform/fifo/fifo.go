// Package fifo has a queue that never copies its items in order to grow, so that a long one holds nobody up.
package fifo

import "iter"

const (
	// chunkItems is how many items are allocated at once.
	chunkItems = 128
	// A queue keeps leastSpare empty chunks, and a share of those in use besides.
	leastSpare, spareShare = 16, 8
)

// A Queue is empty while it is zero.
type Queue[T any] struct {
	chunks      []*[chunkItems]T
	spare       []*[chunkItems]T
	first, size int // first is the front's place in chunks[0]
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.size }

// At returns the item with i others before it. The pointer is valid until that item is taken.
func (q *Queue[T]) At(i int) *T {
	at := uint(q.first + i)
	return &q.chunks[at/chunkItems][at%chunkItems]
}

// From yields the items that have at least so many before them, numbered from zero. The queue must not change meanwhile.
func (q *Queue[T]) From(first int) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i := first; i < q.size; i++ {
			if !yield(i-first, *q.At(i)) {
				return
			}
		}
	}
}

// Add puts an item at the back.
func (q *Queue[T]) Add(item T) {
	if q.first+q.size == len(q.chunks)*chunkItems {
		q.chunks = append(q.chunks, q.takeSpare())
	}
	*q.At(q.size) = item
	q.size++
}

// TakeFirst removes the item at the front.
func (q *Queue[T]) TakeFirst() (item T) {
	front := q.At(0)
	item, *front = *front, item
	q.first, q.size = q.first+1, q.size-1
	switch {
	case q.size == 0:
		q.first = 0
	case q.first == chunkItems:
		q.keepSpare(q.chunks[0])
		q.chunks[0], q.chunks, q.first = nil, q.chunks[1:], 0
	}
	return item
}

// TakeLast removes the item at the back.
func (q *Queue[T]) TakeLast() (item T) {
	q.size--
	back := q.At(q.size)
	item, *back = *back, item
	if last := len(q.chunks) - 1; last > 0 && q.first+q.size == last*chunkItems {
		q.keepSpare(q.chunks[last])
		q.chunks[last], q.chunks = nil, q.chunks[:last]
	}
	return item
}

func (q *Queue[T]) takeSpare() (chunk *[chunkItems]T) {
	last := len(q.spare) - 1
	if last < 0 {
		return new([chunkItems]T)
	}
	chunk, q.spare[last], q.spare = q.spare[last], nil, q.spare[:last]
	return chunk
}

// keepSpare takes a chunk that is about to leave the queue. Items often come and go in bursts, which would otherwise be garbage.
func (q *Queue[T]) keepSpare(chunk *[chunkItems]T) {
	q.spare = append(q.spare, chunk)
	for len(q.spare) > leastSpare+len(q.chunks)/spareShare {
		q.takeSpare()
	}
}
