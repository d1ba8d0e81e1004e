package stream

import (
	"iter"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/model/event"
)

// A Piece is some frames of one log entry, whose rows lie in one array. A stream keeps a hundred thousand frames or more,
// so a frame has no pointer for a collection of garbage to follow. See journal/short-collections.md.
type Piece struct {
	Index uint64

	memory []byte // from the earliest of their rows to the end of the array
	frames []span // in the log's order

	findings []finding // on the frames that have been settled
	clearOf  *event.Erasures

	loggedAt time.Duration
	before   sizes
}

// A span is where a frame's rows lie. It counts from the end, since a piece's memory may come to begin earlier.
type span struct{ fromEnd, size int }

// A finding is what the request path has found out about a frame.
type finding struct {
	novelty ids.Novelty
	isClear bool // of the piece's clearOf
}

// NewPiece returns one with a single frame.
func NewPiece(index uint64, rows []byte) *Piece {
	p := &Piece{Index: index}
	p.add(rows)
	return p
}

// Rows yields the rows of each frame of some pieces, with its entry.
func Rows(pieces ...*Piece) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, p := range pieces {
			for frame := range p.frames {
				if !yield(p.Index, p.rows(frame)) {
					return
				}
			}
		}
	}
}

func (p *Piece) rows(frame int) []byte {
	s := p.frames[frame]
	return p.memory[len(p.memory)-s.fromEnd:][:s.size:s.size]
}

// takes reports that some rows are of the piece's entry, and lie in its array.
func (p *Piece) takes(index uint64, rows []byte) bool {
	rest := rows[:cap(rows)]
	return index == p.Index && len(rest) > 0 && len(p.memory) > 0 && &rest[len(rest)-1] == &p.memory[len(p.memory)-1]
}

func (p *Piece) add(rows []byte) {
	if cap(rows) > len(p.memory) {
		p.memory = rows[:cap(rows)]
	}
	p.frames = append(p.frames, span{cap(rows), len(rows)})
}

// settle takes the batch of the next frame, or nil.
func (p *Piece) settle(judged *ids.Batch) {
	if p.findings == nil {
		p.findings = make([]finding, 0, len(p.frames))
	}
	var found finding
	if judged != nil {
		if p.clearOf == nil {
			p.clearOf = judged.ClearOf
		}
		found = finding{judged.Novelty(), judged.ClearOf != nil && judged.ClearOf == p.clearOf}
	}
	p.findings = append(p.findings, found)
}

// found returns what is known of a frame that has been settled.
func (p *Piece) found(frame int) (_ ids.Novelty, clearOf *event.Erasures) {
	f := p.findings[frame]
	if f.isClear {
		clearOf = p.clearOf
	}
	return f.novelty, clearOf
}
