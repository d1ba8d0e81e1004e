package realhost

import (
	"sync/atomic"
	"time"
)

// A call is a function on its way to a thread. A task is one call, which is used again and again.
type call struct {
	run    func()
	due    time.Duration // zero for at once
	next   *call
	queued atomic.Bool
}

// An inbox takes calls from any thread without a lock, so that a thread of low priority can't hold up its owner.
type inbox struct {
	newest atomic.Pointer[call]
	_      [56]byte // the rest of its cache line
}

func (b *inbox) add(c *call) {
	for {
		c.next = b.newest.Load()
		if b.newest.CompareAndSwap(c.next, c) {
			return
		}
	}
}

func (b *inbox) filled() bool { return b.newest.Load() != nil }

// drain passes on the calls that are there now, oldest first.
func (b *inbox) drain(take func(*call)) {
	if !b.filled() {
		return
	}
	var oldest *call
	for c := b.newest.Swap(nil); c != nil; {
		c.next, oldest, c = oldest, c, c.next
	}
	for oldest != nil {
		c := oldest
		oldest, c.next = c.next, nil
		take(c)
	}
}

// A task implements host.Task.
type task struct {
	call
	inbox *inbox
	ring  func()
}

func newTask(b *inbox, ring, run func()) *task {
	return &task{call: call{run: run}, inbox: b, ring: ring}
}

func (t *task) Wake() {
	if !t.queued.Swap(true) {
		t.inbox.add(&t.call)
		t.ring()
	}
}

func runTask(c *call) {
	c.queued.Swap(false) // not Store: the task must see what every waker did before Wake
	c.run()
}
