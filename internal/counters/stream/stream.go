// Package stream is the streaming path. From a position of its own, it sorts the log into provisional runs.
//
// Those keep the long windows durably, and let the request path evict a key. The stream never touches a key at random,
// and takes its rows from RAM, so its lag costs memory and never a count.
package stream

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/fifo"
)

// A Stream is the logged rows that no run has yet. It belongs to the loop.
type Stream struct {
	stopped  bool
	position uint64
	pieces   []*Piece
	open     bool  // the last piece may take more frames, since nobody has been given it
	total    sizes // of all pieces so far

	unsettled fifo.Queue[unsettled]

	// A step ends before the first rows of each version of the definitions. A backfilled row then asks no tier that has the row it was made from.
	version uint32
	ends    []uint64
}

// unsettled is a frame on which the request path may not have given all its verdicts.
type unsettled struct {
	piece  *Piece
	judged *ids.Batch
}

type sizes struct{ bytes, rows int64 }

// New returns a stream whose runs reach as far as an entry.
func New(position uint64) *Stream { return &Stream{position: position} }

// Position returns the last entry that the runs have.
func (s *Stream) Position() uint64 { return s.position }

// Add takes the next rows of the log. judged is their batch on the request path, or nil.
func (s *Stream) Add(index uint64, rows []byte, count int, now time.Duration, judged *ids.Batch) {
	var first event.Row
	if _, err := first.Decode(rows); err == nil && first.Event.Version > s.version {
		s.version = first.Event.Version
		if len(s.pieces) > 0 && s.pieces[0].Index < index {
			s.ends = append(s.ends, index-1)
		}
	}
	if !s.open || !s.pieces[len(s.pieces)-1].takes(index, rows) {
		s.pieces, s.open = append(s.pieces, &Piece{Index: index, loggedAt: now, before: s.total}), true
	}
	piece := s.pieces[len(s.pieces)-1]
	piece.add(rows)
	s.unsettled.Add(unsettled{piece, judged})
	s.total = sizes{s.total.bytes + int64(len(rows)), s.total.rows + int64(count)}
}

// Settle says that the request path has given all its verdicts on the entries up to one. The stream then lets go of their batches.
func (s *Stream) Settle(through uint64) {
	for s.unsettled.Len() > 0 && s.unsettled.At(0).piece.Index <= through {
		frame := s.unsettled.TakeFirst()
		frame.piece.settle(frame.judged)
	}
}

// A Lag is what the stream has yet to do.
type Lag struct {
	Bytes, Rows int64
	Age         time.Duration // of the oldest row
}

// TimeToGather returns how long the newest rows, up to so many bytes, took to come. A step of that size must be quicker, or the
// lag grows. The older rows may be a burst's, and say nothing of that.
func (s *Stream) TimeToGather(size int64, now time.Duration) time.Duration {
	first := sort.Search(len(s.pieces), func(i int) bool { return s.total.bytes-s.pieces[i].before.bytes < size })
	return s.lagOf(s.pieces[max(first-1, 0):], now).Age
}

// Lag returns how far the stream is behind the log.
func (s *Stream) Lag(now time.Duration) Lag { return s.lagOf(s.pieces, now) }

// LagAfter is Lag for the rows after an entry.
func (s *Stream) LagAfter(index uint64, now time.Duration) Lag {
	return s.lagOf(s.pieces[s.countThrough(index):], now)
}

func (s *Stream) lagOf(pieces []*Piece, now time.Duration) Lag {
	if len(pieces) == 0 || s.stopped {
		return Lag{}
	}
	oldest := pieces[0]
	return Lag{s.total.bytes - oldest.before.bytes, s.total.rows - oldest.before.rows, now - oldest.loggedAt}
}

// Stop says that no more steps will be taken, so that there is no lag to make up.
func (s *Stream) Stop() { s.stopped = true }

// Pieces returns all that the runs lack. Nothing changes them afterwards, but their owner may reuse the rows once the runs have them.
func (s *Stream) Pieces() []*Piece {
	s.open = false
	return s.pieces
}

// BytesOf returns the bytes of rows in some of its pieces, which must be the last.
func (s *Stream) BytesOf(last []*Piece) int64 {
	if len(last) == 0 {
		return 0
	}
	return s.total.bytes - last[0].before.bytes
}

func (s *Stream) countThrough(index uint64) int {
	return sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].Index > index })
}

// A Step is the work of making one run.
type Step struct {
	After, Through uint64
	pieces         []*Piece
}

// Next returns the step to an entry, or else to the one with which it has more than so many bytes. It settles all up to the former.
func (s *Stream) Next(through uint64, mostBytes int64) Step {
	s.Settle(through)
	full := sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].before.bytes-s.pieces[0].before.bytes > mostBytes })
	if full < len(s.pieces) {
		through = min(through, s.pieces[full-1].Index)
	}
	if len(s.ends) > 0 {
		through = min(through, s.ends[0])
	}
	return Step{s.position, through, s.Pieces()[:s.countThrough(through)]}
}

// Run makes the step's run and its tier of ids. It blocks.
func (step Step) Run(job fold.Job, logTime int64) (fold.Files, error) {
	f := fold.New(job)
	defer f.Free()
	f.Expect(frames(step.pieces))
	for _, p := range step.pieces {
		for frame := range p.frames {
			novelty, clearOf := p.found(frame)
			f.AddJudged(p.Index, p.rows(frame), novelty, clearOf)
		}
	}
	return f.Write(step.Info(logTime))
}

func frames(pieces []*Piece) (count int) {
	for _, p := range pieces {
		count += len(p.frames)
	}
	return count
}

// Info returns that of the step's run.
func (step Step) Info(logTime int64) runs.Info {
	return runs.Info{After: step.After, Through: step.Through, Made: logTime}
}

// A Comparison gives a fold the log's frames in their order, and tells whether the stream has the same ones for a step.
type Comparison struct {
	left    []*Piece
	frame   int // the next, in the first of those
	differs bool
	begun   bool
}

// Compare starts one.
func (step Step) Compare() *Comparison { return &Comparison{left: step.pieces} }

// Add takes the next frame. Where the stream has the same bytes, the fold gets those, which spares a copy and its memory.
func (c *Comparison) Add(f *fold.Fold, index uint64, rows []byte) error {
	if !c.begun {
		f.Expect(frames(c.left))
		c.begun = true
	}
	for len(c.left) > 0 && c.left[0].Index < index {
		c.left, c.frame, c.differs = c.left[1:], 0, true
	}
	if len(c.left) > 0 && c.left[0].Index == index {
		own := c.left[0].rows(c.frame)
		novelty, clearOf := c.left[0].found(c.frame)
		if c.frame++; c.frame == len(c.left[0].frames) {
			c.left, c.frame = c.left[1:], 0
		}
		if bytes.Equal(own, rows) {
			f.AddDoubted(index, own, novelty, clearOf)
			return nil
		}
	}
	c.differs = true
	return f.AddCopy(index, rows)
}

// Differs follows the last Add.
func (c *Comparison) Differs() bool { return c.differs || len(c.left) > 0 }

// Advance follows the publishing of a run that ends at an entry.
func (s *Stream) Advance(position uint64) {
	s.open, s.ends = false, slices.DeleteFunc(s.ends, func(end uint64) bool { return end <= position })
	s.position, s.pieces = position, append([]*Piece(nil), s.pieces[s.countThrough(position):]...)
}
