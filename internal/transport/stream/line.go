package stream

import (
	"slices"

	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

const (
	// While there are reads, a round writes to leastWrites of the streams in a line, or to a share of them if that is more.
	leastWrites, writeShare = 3, 8
	// That delays the rest, so it goes on only for so many writes after a stream was hurried.
	spreadWrites = 256
)

// A Line spreads the writes of a thread's streams over several rounds. One sync ends dozens of calls, each reply is a system call,
// and a read that came meanwhile would otherwise wait for them all. See journal/reads-among-writes.md.
//
// Those system calls are half of a front thread's work and a third of the loop's, so any thread that has nothing to do but poll makes some. See journal/shared-writes.md.
type Line struct {
	waiting  fifo.Queue[*Stream]
	packed   fifo.Queue[*Stream] // those on the shelf, in its order
	leaving  []*Stream           // those that have been taken from it, until their parcels are sent
	shelf    *shelf
	task     host.Task
	withdraw func()
	spreads  int // for so many more writes
}

// NewLine returns one for a thread.
func NewLine(owner host.Rounds) *Line {
	l := &Line{shelf: new(shelf)}
	l.task, l.withdraw = owner.NewLastTask(l.writeSome), thread.OfferChore(l.shelf)
	return l
}

// Close ends other threads' help.
func (l *Line) Close() { l.withdraw() }

// WaitIn has the socket's output wait in a line, whenever the line's thread serves it. It comes before Serve.
func (s *Socket) WaitIn(l *Line) { s.line = l }

// Hurry is its stream's. Only the thread that serves the socket may call it.
func (s *Socket) Hurry() { s.stream.Hurry() }

// Hurry has the output leave at the end of this round, even if the stream is in a line.
func (s *Stream) Hurry() {
	s.flush.Wake()
	if s.line != nil {
		s.line.spreads = spreadWrites
	}
}

func (s *Stream) flushInTurn() {
	switch {
	case s.line == nil:
		s.flush.Wake()
	case !s.inLine:
		s.inLine = true
		s.line.waiting.Add(s)
		s.line.task.Wake()
	}
}

func (l *Line) writeSome() {
	count := max(l.shelf.len(), leastWrites) // other threads have had a round for those
	for range min(l.waiting.Len(), l.shelf.room()) {
		s := l.waiting.TakeFirst()
		s.inLine = false
		if s.pack() {
			l.shelf.add(s)
			l.packed.Add(s)
		} else {
			s.endRound()
		}
	}
	if l.spreads > 0 {
		all := l.shelf.len() + l.waiting.Len()
		count = min(max(all/writeShare, leastWrites), all)
		l.spreads -= count
	}
	for ; count > 0 && l.shelf.Step(); count-- {
		(*l.packed.At(0)).watcher.KeepCore()
	}
	l.unpackSent()
	if len(l.leaving) > 0 && l.packed.Len() == 0 {
		thread.Yield() // only another thread's write is left, and that thread may be waiting for this core
	}
	if l.waiting.Len()+l.packed.Len()+len(l.leaving) > 0 {
		l.task.Wake()
	}
}

// unpackSent goes on with the streams that have left the shelf. A thread that is slow to send one holds up no other.
func (l *Line) unpackSent() {
	for l.packed.Len() > l.shelf.len() {
		l.leaving = append(l.leaving, l.packed.TakeFirst())
	}
	l.leaving = slices.DeleteFunc(l.leaving, func(s *Stream) bool {
		s.endRound()
		return s.parcel.data == nil
	})
}
