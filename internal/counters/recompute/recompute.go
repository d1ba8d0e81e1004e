// Package recompute is the batch path. It reads the log from the disk again, and makes the exact runs.
//
// It trusts nothing of the request path or the stream: it tells copies apart by an id index and id files of its own.
package recompute

import (
	"errors"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
)

// A Job makes the exact runs that follow those of Base. It blocks, and publishes nothing.
type Job struct {
	fold.Job
	Folder  *runs.Folder
	LogTime int64
	// StepBytes is about how much of the log is sorted at once.
	StepBytes int64
	// Notice, if set, is shown all the rows.
	Notice func(rows []byte)

	// Rows counts those that it has recomputed, and Rewritten the provisional runs that it has found to differ.
	Rows, Rewritten int64
}

var errStepFull = errors.New("the step is full")

// Next returns the first of some provisional runs, for one Replace. These are a few, or a whole step's worth if an extreme is displaced.
func Next(provisional runs.Set, few int, stepBytes int64) runs.Set {
	n := min(len(provisional), few)
	if slices.ContainsFunc(provisional[:n], displaces) {
		for size := provisional[:n].Sizes().Disk; n < len(provisional) && size < stepBytes; n++ {
			size += provisional[n : n+1].Sizes().Disk
		}
	}
	return provisional[:n]
}

func displaces(r *runs.Run) bool { return len(r.Displaced) > 0 }

// Replace returns exact runs, retained once, for the range of some provisional ones.
// One that comes out the same, as most do, is confirmed and not written again. From one with a displaced extreme on,
// all are written together, since each step that recounts an extreme reads the log back to its bucket.
func (j *Job) Replace(provisional runs.Set) (exact runs.Set, err error) {
	base := j.Base
	for len(provisional) > 0 {
		first, last := provisional[0], provisional[0]
		var made runs.Set
		if displaces(first) {
			last = provisional[len(provisional)-1]
		}
		if j.Horizon = last.Horizon; !displaces(first) {
			made, err = j.confirm(first)
		}
		if made == nil && err == nil {
			j.Rewritten++
			made, err = j.Write(first.After, last.Through)
		}
		if err != nil {
			exact.Release()
			j.Base = base // so that the job can be tried again
			return nil, err
		}
		exact, j.Base = append(exact, made...), slices.Concat(j.Base, made)
		provisional = provisional[len(provisional.Covering(last.Through)):]
	}
	return exact, nil
}

// confirm returns nil if the run can't stand.
func (j *Job) confirm(r *runs.Run) (runs.Set, error) {
	f := fold.New(j.Job)
	defer f.Free()
	if through, err := j.read(f, r.After, r.Through); through < r.Through || err != nil {
		return nil, err
	}
	if same, err := f.Matches(r); !same || err != nil {
		return nil, err
	}
	j.Rows += f.Rows()
	return runs.Set{r.Confirmed()}, nil
}

// Write returns new exact runs, retained once, for the entries after one index and up to another.
func (j *Job) Write(after, through uint64) (made runs.Set, err error) {
	for ; after < through && err == nil; after = made.Through() {
		if made, err = j.step(made, after, through); err == nil {
			made, err = j.merge(made)
		}
	}
	if err != nil {
		made.Release()
		return nil, err
	}
	return made, nil
}

func (j *Job) step(made runs.Set, after, through uint64) (_ runs.Set, err error) {
	job := j.Job
	job.Base = slices.Concat(j.Base, made)
	f := fold.New(job)
	defer f.Free()
	if through, err = j.read(f, after, through); err != nil {
		return made, err
	}
	run, err := f.Write(j.Folder, runs.Info{After: after, Through: through, Exact: true, Made: j.LogTime})
	if err != nil {
		return made, err
	}
	j.Rows += f.Rows()
	return append(made, run), nil
}

// read gives a fold the entries after an index, and returns how far they go. It ends a step where the stream does.
func (j *Job) read(f *fold.Fold, after, through uint64) (uint64, error) {
	var bytes int64
	var last uint64
	err := j.Log.Scan(after+1, through, func(index uint64, rows []byte) error {
		if bytes > j.StepBytes && index != last {
			return errStepFull
		}
		if bytes, last = bytes+int64(len(rows)), index; j.Notice != nil {
			j.Notice(rows)
		}
		return f.AddCopy(index, rows)
	})
	if errors.Is(err, errStepFull) {
		return last, nil
	}
	return through, err
}

// merge keeps the runs of a long job few, as each step looks its ids and members up in all of them.
func (j *Job) merge(made runs.Set) (runs.Set, error) {
	for {
		some := made.Mergeable(j.Rules.Defs.Retention())
		if some == nil {
			return made, nil
		}
		merged, err := some.Merge(j.Scan)
		if err != nil {
			return made, err
		}
		made = made.With(runs.Set{merged})
		some.Release()
	}
}
