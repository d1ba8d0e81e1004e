// Package amend brings exact runs up to some new erasures, without counting their log again.
//
// An erasure changes only the counters of the rows that have its identifier. So a Job finds those rows by the log's index,
// and writes runs that cover no entry, in three passes:
//
//  1. voids.go takes back every record that is of the identifier: its keys, with all their members, and itself as a member of other keys.
//  2. rejudge.go judges those rows' ids again. It adds what still counts in the records that were taken back,
//     and lets other copies' members take the place of an erased one.
//  3. same.go takes the erased members out of the lists of features with same, and has older events step in.
//
// journal/erasing-by-key.md has the reasons.
package amend

import (
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A Job amends Base. Its Rules have the new erasures too. It blocks, and publishes nothing.
type Job struct {
	fold.Job
	// Through is the last entry that Base has.
	Through uint64
	// Added are the new erasures. Base was counted with all before them.
	Added   *event.Erasures
	LogTime int64
	// Memory is about how much it may use.
	Memory int64
	// Notice is shown all the copies of each id that is judged again, together.
	Notice func(rows []byte)

	// Rejudged says that Run has done more than the first pass: another copy or an older event may have taken an erased one's place.
	Rejudged bool

	formerRules *record.Rules
	made        fold.Files
	changes     []record.Change // scratch
}

// These are about what a row that has been found takes, with its copies and changes, and what a record to void does.
const bytesPerRow, bytesPerVoid = 2 << 10, 256

// Run returns, retained once, the runs that must follow Base's, and the tiers that take the place of Base's.
// Those runs cover no entry, so they can be published only once they are merged with one that does.
func (j *Job) Run() (fold.Files, error) {
	j.formerRules, j.made = j.Rules.WithErasures(j.Added.Earlier()), fold.Files{IDs: j.Base.IDs.Retain()}
	entries, err := j.voidAll()
	for i := 0; i < len(entries) && err == nil; i++ {
		err = j.rejudge(entries[i])
	}
	for i := 0; i < len(entries) && err == nil && j.hasSame(); i++ {
		err = j.shortenLists(entries[i])
	}
	if err != nil {
		j.made.Release()
		return fold.Files{}, err
	}
	return j.made, nil
}

// concerns reports whether an event has an identifier that has been erased anew, however it is dated.
func (j *Job) concerns(e *event.Event) bool { return j.Added.TimesIn(e, e.Identifiers) != nil }

// voidAll returns the entries that it has found, in batches whose rows fit in memory.
func (j *Job) voidAll() (batches [][]uint64, _ error) {
	v, rows, pace := newVoids(), int64(0), host.InSteps(j.Pace)
	var last uint64
	err := j.Search(j.Added.MarksIn(j.Rules.Defs.Identifiers()), j.Log.First(), j.Through, func(index uint64, some []byte) error {
		err := event.EachRow(some, func(row *event.Row) error {
			if !j.concerns(&row.Event) {
				return nil
			}
			if index != last {
				if batches == nil || rows*bytesPerRow > j.Memory {
					batches, rows = append(batches, nil), 0
				}
				batches[len(batches)-1], last = append(batches[len(batches)-1], index), index
			}
			rows++
			j.noteVoids(v, row)
			return nil
		})
		if err == nil && int64(v.count())*bytesPerVoid > j.Memory {
			err = j.add(j.writeVoids(v))
			v = newVoids()
		}
		if err == nil {
			err = pace(some)
		}
		return err
	})
	if err == nil && v.count() > 0 {
		err = j.add(j.writeVoids(v))
	}
	return batches, err
}

// current returns the job with all that it has made so far in its base.
func (j *Job) current() fold.Job {
	job := j.Job
	job.Base = fold.Files{Runs: slices.Concat(j.Base.Runs, j.made.Runs), IDs: j.made.IDs}
	return job
}

func (j *Job) info() runs.Info {
	return runs.Info{After: j.Through, Through: j.Through, Exact: true, Made: j.LogTime, Horizon: j.Horizon}
}

// add takes over a run, and keeps those that have been made few.
func (j *Job) add(r *runs.Run, err error) error {
	if err != nil {
		return err
	}
	j.made.Runs = append(j.made.Runs, r)
	some := j.made.Runs.Mergeable()
	if some == nil {
		return nil
	}
	merged, err := some.Merge(j.Scan)
	if err != nil {
		return err
	}
	at := slices.Index(j.made.Runs, some[0])
	j.made.Runs = slices.Concat(j.made.Runs[:at], runs.Set{merged}, j.made.Runs[at+len(some):])
	some.Release()
	return nil
}
