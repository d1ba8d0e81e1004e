package fold

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// Touched is the sum of Base and the rows for a key or a member.
type Touched struct {
	Hash, Key event.Hash // they are equal for a key
	Record    []byte
}

// Touched returns the wanted records that the rows, or any part of them, could change. Each is dated by all its rows,
// also by those that don't count. It takes the place of Write.
func (f *Fold) Touched(wanted func(event.Hash) bool) (touched []Touched, _ error) {
	if err := f.deal(); err != nil {
		return nil, err
	}
	if err := f.eachRow(func(_, _ int, row *event.Row) { f.traceRow(row, wanted) }); err != nil {
		return nil, err
	}
	add := func(t runs.Table, hash, key event.Hash, shape *record.Shape, sum []byte) error {
		if !wanted(hash) {
			return nil
		}
		earlier, err := f.earlier.Record(t, hash)
		touched = append(touched, Touched{hash, key, slices.Clip(f.editor.Merge(nil, earlier, sum, shape, f.Horizon))})
		return err
	}
	err := f.eachMemberOfKey(func(member, key event.Hash, shape *record.Shape, sum []byte) error {
		return add(runs.Members, member, key, shape, sum)
	})
	if err == nil {
		err = f.eachKey(func(key event.Hash, shape *record.Shape, sum []byte) error {
			return add(runs.Keys, key, key, shape, sum)
		})
	}
	return touched, err
}

// traceRow dates the wanted records among a row's keys and members.
func (f *Fold) traceRow(row *event.Row, wanted func(event.Hash) bool) {
	f.changes = f.Rules.AppendChanges(f.changes[:0], row)
	for _, c := range f.changes {
		if c.Features &= c.Shape.Distinct; c.Features != 0 {
			f.addTraceIf(&c, wanted)
		}
		c.Features = 0
		f.addTraceIf(&c, wanted)
	}
}
