package stream

import (
	"os"
	"slices"
	"strconv"
	"time"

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

	reads    int // in this round
	deferred fifo.Queue[deferral]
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
	if s.deferring {
		return
	}
	if s.deferred && s.awaits == nothing && s.receiving() {
		s.await(arrivals)
	}
	s.deferred = false
	switch {
	case s.line == nil:
		s.flush.Wake()
	case !s.inLine:
		s.inLine = true
		s.line.waiting.Add(s)
		s.line.task.Wake()
	}
}

type deferral struct {
	stream *Stream
	until  time.Duration
}

func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

var (
	fullRound = knob("X_ROUND", 16)
	longest   = time.Duration(knob("X_HOLD", 500)) * time.Millisecond
	waits     = time.Duration(knob("X_WAIT", 1250)) * time.Microsecond
	yields    = knob("X_YIELD", 0)
	pauses    = knob("X_PAUSE", 0)
)

// Defer is a trial.
func (s *Stream) Defer(write func()) {
	if s.line == nil || s.lent != nil && !s.deferred || fullRound == 0 {
		write()
		return
	}
	was := s.deferred
	s.deferring = true
	write()
	s.deferring = false
	if !was && !s.inLine {
		s.deferred = true
		s.line.deferred.Add(deferral{s, s.thread.Now() + longest})
		s.line.task.Wake()
	}
}

func (l *Line) resumeSome() {
	spare := fullRound - l.reads
	l.reads = 0
	if yields == 1 && l.deferred.Len() > 0 {
		thread.Yield()
	}
	for l.deferred.Len() > 0 {
		d := l.deferred.At(0)
		if d.stream.deferred {
			if spare <= 0 && d.stream.thread.Now() < d.until {
				return
			}
			spare--
			d.stream.flushInTurn()
		}
		l.deferred.TakeFirst()
	}
}

func (l *Line) writeSome() {
	l.resumeSome()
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
	if l.waiting.Len()+l.packed.Len()+len(l.leaving)+l.deferred.Len() > 0 {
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
