// Package fifo has a queue that never copies its items in order to grow, so that a long one holds nobody up.
package fifo

// chunkItems is how many items are allocated at once.
const chunkItems = 128

// A Queue is empty while it is zero.
type Queue[T any] struct {
	chunks      []*[chunkItems]T
	spare       *[chunkItems]T
	first, size int // first is the front's place in chunks[0]
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.size }

// At returns the item with i others before it. The pointer is valid until that item is taken.
func (q *Queue[T]) At(i int) *T {
	at := uint(q.first + i)
	return &q.chunks[at/chunkItems][at%chunkItems]
}

// Add puts an item at the back.
func (q *Queue[T]) Add(item T) {
	if q.first+q.size == len(q.chunks)*chunkItems {
		if q.spare == nil {
			q.spare = new([chunkItems]T)
		}
		q.chunks, q.spare = append(q.chunks, q.spare), nil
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
		q.spare, q.chunks[0] = q.chunks[0], nil
		q.chunks, q.first = q.chunks[1:], 0
	}
	return item
}

// TakeLast removes the item at the back.
func (q *Queue[T]) TakeLast() (item T) {
	q.size--
	back := q.At(q.size)
	item, *back = *back, item
	if last := len(q.chunks) - 1; last > 0 && q.first+q.size == last*chunkItems {
		q.spare, q.chunks[last] = q.chunks[last], nil
		q.chunks = q.chunks[:last]
	}
	return item
}
