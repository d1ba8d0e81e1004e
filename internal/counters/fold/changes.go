package fold

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
)

// WriteChanges makes a run that follows Base, retained once, of changes that have been judged already. None may take a copy out of an extreme.
func WriteChanges(job Job, info runs.Info, changes []record.Change) (*runs.Run, error) {
	job.Helpers = Helpers{}
	f := New(job)
	defer f.Free()
	f.startSorters(int64(len(changes)), int64(len(changes)))
	for some := range slices.Chunk(changes, rowsPerStep) {
		f.own().addChanges(some)
		if err := f.Pace(); err != nil {
			return nil, err
		}
	}
	f.collect()
	return f.writeRun(info)
}
