package fold

import (
	"slices"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
)

// Files are what folds have made of one range of the log.
type Files struct {
	Runs runs.Set
	IDs  tiers.Set
}

// Retain keeps them open until Release.
func (f Files) Retain() Files { return Files{f.Runs.Retain(), f.IDs.Retain()} }

// Release undoes Retain.
func (f Files) Release() {
	f.Runs.Release()
	f.IDs.Release()
}

// Then returns them together with those of the next range.
func (f Files) Then(next Files) Files {
	return Files{slices.Concat(f.Runs, next.Runs), slices.Concat(f.IDs, next.IDs)}
}

// Part returns some of the runs with their ids. They must be provisional ones, since no tier crosses the ends of those.
func (f Files) Part(some runs.Set) Files {
	return Files{some, f.IDs.Within(some[0].After, some.Through())}
}

// Saved returns those before the first run that is held. No tier crosses the start of such a run.
func (f Files) Saved() Files {
	saved := f.Runs.Saved()
	return Files{saved, f.IDs.Covering(saved.Through())}
}

// Exact returns those of the recompute.
func (f Files) Exact() Files {
	exact := f.Runs.Exact()
	return Files{exact, f.IDs.Covering(exact.Through())}
}
