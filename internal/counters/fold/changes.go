package fold

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// WriteChanges makes a run that follows Base, retained once, of changes that have been judged already. None may take a copy out of a shortlist.
func WriteChanges(job Job, info runs.Info, changes []record.Change) (*runs.Run, error) {
	f := newAlone(job, len(changes))
	defer f.Free()
	for some := range slices.Chunk(changes, rowsPerStep) {
		f.own().addChanges(some)
		if err := f.Pace(); err != nil {
			return nil, err
		}
	}
	f.collect()
	return f.writeRun(info)
}

// newAlone starts a fold of so many changes, without rows or helpers.
func newAlone(job Job, changes int) *Fold {
	job.Helpers = Helpers{}
	f := New(job)
	f.startSorters(int64(changes), int64(changes))
	return f
}

// A Loss is a copy that one feature's shortlist must no longer have.
type Loss struct {
	record.Change
	KeyMark event.Hash // as by record.Rules.MarkOfKey
	// HasRivals says that another copy of its id may count instead.
	HasRivals bool
}

// WriteWithout makes an exact run that follows Base, retained once, which takes some copies out of their shortlists.
// Base's log and tiers must be without them, under the job's rules.
func WriteWithout(job Job, info runs.Info, lost []Loss) (*runs.Run, error) {
	f := newAlone(job, len(lost))
	defer f.Free()
	l, marks, rivalled := f.own(), map[event.Hash]event.Hash{}, map[event.Hash]uint8{}
	for i, loss := range lost {
		marks[loss.Key], loss.Undo = loss.KeyMark, true
		if loss.HasRivals {
			rivalled[loss.Key] |= loss.Features
		}
		taken := balance{}
		l.addChange(&loss.Change)
		taken.note([]record.Change{loss.Change}, f.Horizon)
		l.noteDisplaced(taken)
		if i%rowsPerStep == 0 {
			if err := f.Pace(); err != nil {
				return nil, err
			}
		}
	}
	f.collect()
	f.sortLosses()
	wanted := func(key event.Hash, list *record.Shortlist) bool {
		return list.FallsShort() || rivalled[key]>>list.Feature.Bit&1 != 0
	}
	err := f.eachRecount(wanted, func(r *recount) error {
		r.marks = marks
		return r.run(info.Through)
	})
	if err != nil {
		return nil, err
	}
	return f.writeRun(info)
}
