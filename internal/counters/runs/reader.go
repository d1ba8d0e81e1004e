package runs

import (
	"math"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A Reader looks keys up in a Set that its caller retains. It blocks, and what it returns is valid until its next call.
type Reader struct {
	finder
	cursors [][tableCount]cursor
	sum     adder
}

// NewReader returns a reader for one goroutine.
func (s Set) NewReader(rules *record.Rules, horizon int64) *Reader {
	return &Reader{finder: s.newFinder(), cursors: make([][tableCount]cursor, len(s)), sum: adder{rules: rules, horizon: horizon}}
}

// Record returns the sum of a key's or a member's records, or nil.
func (r *Reader) Record(t Table, key event.Hash) ([]byte, error) {
	r.sum.reset()
	for _, found := range r.candidates(&Sought{t, key, r.sum.horizon, math.MaxUint64}) {
		c, run := &r.cursors[found.position][t], found.Run
		if c.run != run { // as for another slice
			*c = cursor{run: run, table: &run.tables[t], file: run.file, window: c.window[:0]}
		}
		part, err := c.find(key)
		if err != nil {
			return nil, err
		}
		r.sum.add(part)
	}
	return r.sum.record, nil
}

// An adder sums one key's records, oldest first. It leaves out those that have expired, or whose family is gone.
type adder struct {
	rules   *record.Rules
	horizon int64
	editor  record.Editor
	room    [2][]byte

	shape     *record.Shape
	record    []byte // nil while there is none
	voidUntil int64  // zero unless a part was a void
}

func (a *adder) reset() { a.record, a.voidUntil = nil, 0 }

func (a *adder) add(part []byte) {
	if part == nil {
		return
	}
	if part[0] == voidMark {
		a.addVoid(part)
		return
	}
	shape := a.rules.ShapeOf(part)
	switch {
	case shape == nil || shape.Until(record.Newest(part)) <= a.horizon:
	case a.record == nil:
		a.shape, a.record = shape, part
	default:
		a.room[0], a.room[1] = a.room[1], a.editor.Merge(a.room[0][:0], a.record, part, shape, a.horizon)
		a.record = a.room[1]
	}
}
