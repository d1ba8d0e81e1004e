package host

import (
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/spin"
)

// A Mailbox takes things from any thread, and hands them to one thread in batches. It allocates only to grow.
type Mailbox[T any] struct {
	run     func()
	deliver Task // which calls that
	taken   []T
	room    [2][2]T // for the first few

	mu      spin.Mutex
	arrived []T
}

// NewMailbox has a thread call take with what has arrived, oldest first. take may not keep the slice.
func NewMailbox[T any](thread interface{ NewTask(int, func()) Task }, take func([]T)) *Mailbox[T] {
	m := new(Mailbox[T])
	m.taken, m.arrived = m.room[0][:0], m.room[1][:0]
	m.run = func() {
		m.mu.Lock()
		m.taken, m.arrived = m.arrived, m.taken[:0]
		m.mu.Unlock()
		take(m.taken)
		clear(m.taken)
	}
	m.deliver = thread.NewTask(OnLoop, m.run)
	return m
}

// AddTo lists the memory of a mailbox that serves one connection.
func (m *Mailbox[T]) AddTo(f *prefetch.Footprint) { f.Add(m, m.run, m.deliver) }

// Put may be called from any thread, and from take.
func (m *Mailbox[T]) Put(item T) {
	m.mu.Lock()
	m.arrived = append(m.arrived, item)
	m.mu.Unlock()
	m.deliver.Wake()
}
