package stream

import (
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/host"
)

const (
	// A round writes to leastWrites of the streams in a line, or to a share of them if that is more.
	leastWrites, writeShare = 3, 8
	// That delays the rest, so it goes on only for so many writes after a stream was hurried.
	spreadWrites = 256
)

// A Line spreads the writes of a thread's streams over several rounds. One sync ends dozens of calls, each reply is a system call,
// and a read that came meanwhile would otherwise wait for them all. See journal/reads-among-writes.md.
type Line struct {
	waiting fifo.Queue[*Stream]
	task    host.Task
	spreads int // for so many more writes
}

// NewLine returns one for a thread.
func NewLine(thread host.Rounds) *Line {
	l := new(Line)
	l.task = thread.NewLastTask(l.writeSome)
	return l
}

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
	count := l.waiting.Len()
	if l.spreads > 0 {
		count = min(max(count/writeShare, leastWrites), count)
		l.spreads -= count
	}
	for range count {
		s := l.waiting.TakeFirst()
		s.inLine = false
		s.endRound()
	}
	if l.waiting.Len() > 0 {
		l.task.Wake()
	}
}
