package batch

import (
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A Log is the committed shard log on disk, as a job reads it.
type Log struct {
	Defs *feature.Set
	// Rows visits the rows of the entries from one index to another, inclusive. It blocks.
	Rows func(from, to uint64, visit func(index uint64, row *event.Row) error) error
	// Pace is called between small steps of work.
	Pace func()
}

// eachKey visits every key that the rows of a range of entries count on.
func (l *Log) eachKey(from, to uint64, visit func(index uint64, family *feature.Family, e *event.Event) error) error {
	if from > to {
		return nil
	}
	p := pacer{pace: l.Pace}
	return l.Rows(from, to, func(index uint64, row *event.Row) error {
		p.did(1)
		for m := row.Families; m != 0; m &= m - 1 {
			if family := l.Defs.CountedOn(m.First(), &row.Event); family != nil {
				if err := visit(index, family, &row.Event); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
