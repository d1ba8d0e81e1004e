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

// Wanted chooses records. It takes the key that one belongs to, and its own hash, which for a key is the same.
type Wanted func(key, hash event.Hash) bool

// Touched returns the wanted records that the rows, or any part of them, could change. Each is dated by all its rows,
// also by those that don't count. It takes the place of Write.
func (f *Fold) Touched(wanted Wanted) (touched []Touched, _ error) {
	if err := f.deal(); err != nil {
		return nil, err
	}
	if err := f.everyRow(func(row *event.Row) { f.own().traceRow(row, wanted) }); err != nil {
		return nil, err
	}
	f.collect()
	var editor record.Editor
	reader := f.Base.Runs.NewReader(f.Rules, f.Horizon)
	adder := func(t runs.Table) visitor {
		return func(s *summed) error {
			if !wanted(s.key, s.hash) {
				return nil
			}
			earlier, err := reader.Record(t, s.hash)
			touched = append(touched, Touched{s.hash, s.key, slices.Clip(editor.Merge(nil, earlier, s.record, s.shape, f.Horizon))})
			return err
		}
	}
	err := f.eachMember(adder(runs.Members))
	if err == nil {
		err = f.eachKey(adder(runs.Keys))
	}
	return touched, err
}

// EachAddition visits what the rows add to each member, and then to each key, in the order of their hashes.
// The record is valid during the call. It takes the place of Write.
func (f *Fold) EachAddition(visit runs.Visitor) error {
	if err := f.deal(); err != nil {
		return err
	}
	each := func(s *summed) error { return visit(s.hash, s.shape, s.record) }
	if err := f.eachMember(each); err != nil {
		return err
	}
	return f.eachKey(each)
}

// traceRow dates the wanted records among a row's keys and members.
func (l *lane) traceRow(row *event.Row, wanted Wanted) {
	l.changes = l.Rules.AppendChanges(l.changes[:0], row)
	for _, c := range l.changes {
		if c.Features = c.Shape.Leads(c.Features); c.Features != 0 {
			l.addTraceIf(&c, wanted)
		}
		c.Features = 0
		l.addTraceIf(&c, wanted)
	}
}
