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

// A Job makes the exact runs that follow those of Base.
type Job struct {
	fold.Job
	Folder         *runs.Folder
	After, Through uint64
	LogTime        int64
	// StepBytes is about how much of the log is sorted at once.
	StepBytes int64
	// Notice, if set, is shown all the rows.
	Notice func(rows []byte)
}

// A Result is what a job made.
type Result struct {
	Runs runs.Set // retained once
	Rows int64
}

var errStepFull = errors.New("the step is full")

// Run blocks until the runs are written. Nothing is published.
func (j *Job) Run() (result Result, err error) {
	for after := j.After; after < j.Through && err == nil; after = result.Runs.Through() {
		if err = j.step(&result, after); err == nil {
			err = j.merge(&result)
		}
	}
	if err != nil {
		result.Runs.Release()
		return Result{}, err
	}
	return result, nil
}

func (j *Job) step(result *Result, after uint64) error {
	job := j.Job
	job.Base = slices.Concat(j.Base, result.Runs)
	f := fold.New(job)
	defer f.Free()
	info := runs.Info{After: after, Through: j.Through, Exact: true, Made: j.LogTime}
	var bytes int64
	var last uint64
	err := j.Log.Scan(after+1, j.Through, func(index uint64, rows []byte) error {
		if bytes > j.StepBytes && index != last {
			info.Through = last
			return errStepFull
		}
		if bytes, last = bytes+int64(len(rows)), index; j.Notice != nil {
			j.Notice(rows)
		}
		return f.AddCopy(index, rows)
	})
	if err != nil && !errors.Is(err, errStepFull) {
		return err
	}
	run, err := f.Write(j.Folder, info)
	if err == nil {
		result.Runs, result.Rows = append(result.Runs, run), result.Rows+f.Rows()
	}
	return err
}

// merge keeps the runs of a long job few, as each step looks its ids and members up in all of them.
func (j *Job) merge(result *Result) error {
	for {
		some := result.Runs.Mergeable(j.Rules.Defs.Retention())
		if some == nil {
			return nil
		}
		merged, err := some.Merge(&j.Scan)
		if err != nil {
			return err
		}
		result.Runs = result.Runs.With(runs.Set{merged})
		some.Release()
	}
}
