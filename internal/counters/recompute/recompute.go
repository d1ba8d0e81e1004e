// Package recompute is the batch path. It reads the log from the disk again, and makes the exact runs.
//
// It trusts nothing of the request path or the stream: it tells copies apart by an id index and id files of its own.
package recompute

import (
	"errors"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
)

// A Job makes the exact runs that follow those of Base. It blocks, and publishes nothing.
type Job struct {
	fold.Job
	LogTime int64
	// StepBytes is about how much of the log is sorted at once.
	StepBytes int64
	// Notice, if set, is shown all the rows that Write takes, and Stepped then a job whose base has them too.
	Notice  func(rows []byte)
	Stepped func(fold.Job) error
	// Provisional has Write make runs that must be recomputed in their turn.
	Provisional bool
	// Vouchers may spare Replace some steps.
	Vouchers []Voucher
	// RewrittenThrough is the last entry of any run that has changed on becoming exact. Replace moves it on.
	RewrittenThrough uint64

	// Rows counts those that it has made exact, and Rewritten the provisional runs that it has found to differ.
	Rows, Rewritten int64
	// Accepted has the last entry of each step that a voucher has made exact.
	Accepted []uint64
}

var errStepFull = errors.New("the step is full")

// Next returns the first of some provisional runs, for one Replace. These are a few, or a whole step's worth if an extreme is displaced.
func Next(provisional runs.Set, few int, stepBytes int64) runs.Set {
	n := min(len(provisional), few)
	if slices.ContainsFunc(provisional[:n], (*runs.Run).Displaces) {
		for size := provisional[:n].Sizes().Disk; n < len(provisional) && size < stepBytes; n++ {
			size += provisional[n : n+1].Sizes().Disk
		}
	}
	return provisional[:n]
}

// Replace returns exact files, retained once, for the range of some provisional ones.
// A run that comes out the same, as most do, is confirmed and not written again. From one with a displaced extreme on,
// all are written together, since each step that recounts an extreme reads the log back to its bucket.
func (j *Job) Replace(provisional fold.Files) (exact fold.Files, err error) {
	base := j.Base
	for left := provisional.Runs; len(left) > 0; {
		first, last, rewritten := left[0], left[0], j.Rewritten
		var made fold.Files
		if first.Displaces() {
			last = left[len(left)-1]
		}
		j.Horizon = last.Horizon
		if !first.Displaces() {
			made, err = j.acceptOrConfirm(provisional.Part(left[:1]))
		}
		if made.Runs == nil && err == nil {
			j.Rewritten++
			made, err = j.Write(first.After, last.Through)
		}
		if err != nil {
			exact.Release()
			j.Base = base // so that the job can be tried again
			return fold.Files{}, err
		}
		if j.Rewritten > rewritten {
			j.RewrittenThrough = max(j.RewrittenThrough, last.Through)
		}
		exact, j.Base = exact.Then(made), j.Base.Then(made)
		left = left[len(left.Covering(last.Through)):]
	}
	return exact, nil
}

func (j *Job) acceptOrConfirm(step fold.Files) (fold.Files, error) {
	if exact, err := j.accept(step); exact.Runs != nil || err != nil {
		return exact, err
	}
	return j.confirm(step)
}

// confirm takes one run and its ids. It returns no files if the run can't stand.
func (j *Job) confirm(provisional fold.Files) (fold.Files, error) {
	f, r := fold.New(j.Job), provisional.Runs[0]
	defer f.Free()
	if fits, err := f.AddLogged(r.After, r.Through, j.StepBytes); !fits || err != nil {
		return fold.Files{}, err
	}
	exact, err := f.Confirm(provisional)
	if exact.Runs != nil {
		j.Rows += f.Rows()
	}
	if exact.Runs != nil && !slices.Equal(exact.IDs, provisional.IDs) {
		j.Rewritten++
	}
	return exact, err
}

// Write returns new exact files, retained once, for the entries after one index and up to another.
func (j *Job) Write(after, through uint64) (fold.Files, error) {
	var made fold.Files
	for ; after < through; after = made.Runs.Through() {
		err := j.step(&made, after, through)
		if err == nil {
			err = errors.Join(j.mergeRuns(&made), j.tidyIDs(&made))
		}
		if err != nil {
			made.Release()
			return fold.Files{}, err
		}
	}
	return made, nil
}

func (j *Job) step(made *fold.Files, after, through uint64) error {
	job := j.Job
	job.Base = j.Base.Then(*made)
	f := fold.New(job)
	defer f.Free()
	reached, err := j.read(f, after, through)
	if err != nil {
		return err
	}
	if reached < through || len(made.Runs) > 0 { // its tier may be merged with the job's others
		f.Holding = runs.Holding{}
	}
	next, err := f.Write(runs.Info{After: after, Through: reached, Exact: !j.Provisional, Made: j.LogTime})
	if err != nil {
		return err
	}
	*made, j.Rows = made.Then(next), j.Rows+f.Rows()
	if j.Stepped == nil {
		return nil
	}
	job.Base = j.Base.Then(*made)
	return j.Stepped(job)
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

// mergeRuns keeps the runs of a long job few, as each step looks its members up in all of them.
func (j *Job) mergeRuns(made *fold.Files) error {
	for {
		some := made.Runs.Mergeable()
		if some == nil {
			return nil
		}
		merged, err := some.Merge(j.Scan)
		if err != nil {
			return err
		}
		made.Runs = made.Runs.With(runs.Set{merged})
		some.Release()
	}
}

// tidyIDs does that for its tiers, and keeps their filters within the policy's room.
func (j *Job) tidyIDs(made *fold.Files) error {
	for m := j.dueAmong(made); m != nil && m.Fits(); m = j.dueAmong(made) {
		merged, err := m.Run(j.ForTiers())
		if err != nil {
			return err
		}
		made.IDs = made.IDs.Replacing(m.Replaced, merged)
		m.Replaced.Release()
	}
	_, err := made.IDs.Fit(j.ForTiers(), j.Policy.Plan(made.IDs))
	return err
}

// dueAmong lets no tier cross the ends of a provisional run.
func (j *Job) dueAmong(made *fold.Files) (m *tiers.Merge) {
	if !j.Provisional {
		return j.Policy.Due(made.IDs)
	}
	for i := 0; i < len(made.Runs) && m == nil; i++ {
		m = j.Policy.Due(made.Part(made.Runs[i : i+1]).IDs)
	}
	return m
}
