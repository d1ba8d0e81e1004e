package fifo

import (
	"sync/atomic"
)

// An Inbox takes items from any thread without a lock, so a thread that has lost its core holds up no other.
// It is empty while it is zero, and allocates nothing.
type Inbox[T any] struct {
	newest atomic.Pointer[Link[T]]
}

// A Link is an item's place in an Inbox. The item usually contains it.
type Link[T any] struct {
	next *Link[T]
	item *T
}

// Add puts an item at the back. Its link must be in no inbox.
func (b *Inbox[T]) Add(item *T, link *Link[T]) {
	for link.item = item; ; {
		link.next = b.newest.Load()
		if b.newest.CompareAndSwap(link.next, link) {
			return
		}
	}
}

// Filled reports whether the inbox has any item.
func (b *Inbox[T]) Filled() bool { return b.newest.Load() != nil }

// Drain takes the items that are there now, and passes them on, oldest first. Each may be added again at once.
func (b *Inbox[T]) Drain(take func(*T)) {
	if !b.Filled() {
		return
	}
	var oldest *Link[T]
	for link := b.newest.Swap(nil); link != nil; {
		link.next, oldest, link = oldest, link, link.next
	}
	for oldest != nil {
		link := oldest
		oldest, link.next = link.next, nil
		take(link.item)
	}
}
