package realhost

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// A call is a function on its way to a thread. A task is one call, which is used again and again.
type call struct {
	run    func()
	due    time.Duration // zero for at once
	link   fifo.Link[call]
	queued atomic.Bool
}

// An inbox takes calls without a lock, so that a thread of low priority can't hold up its owner.
type inbox struct {
	fifo.Inbox[call]
	_ [56]byte // the rest of its cache line
}

func (b *inbox) add(c *call) { b.Add(c, &c.link) }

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
