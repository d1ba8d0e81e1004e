package files

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
)

// What the views folder holds, besides its owner's label.
const (
	runsFolder = "runs"
	// SweptFile records the last sweep of erasures. It goes whenever the runs or the log are replaced.
	SweptFile = "swept"
)

const recounting = "replacing an earlier release's views by counting the whole log; `velocity status` shows the progress"

// OpenRuns returns the counters' runs and tiers of ids, retained once, even with an error. It removes the views of earlier releases, which the log replaces. It blocks.
func (s *Set) OpenRuns() (found fold.Files, _ error) {
	names, err := s.FS.List(s.Path(ViewsFolder))
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains([]string{runsFolder, SweptFile, doubtNote, copiedNote, owner.File}, name)
	})
	if slices.ContainsFunc(names, func(name string) bool { return !strings.HasSuffix(name, vfs.TempSuffix) }) {
		s.Logger.Info(recounting)
	}
	for _, name := range names {
		err = errors.Join(err, s.FS.RemoveAll(filepath.Join(s.Path(ViewsFolder), name)))
	}
	if err != nil {
		return found, err
	}
	if found.Runs, err = s.Runs.Open(); err != nil {
		return found, err
	}
	if s.IDs, found.IDs, err = tiers.Open(s.Runs); err != nil {
		return found, err
	}
	if s.Runs.Outdated {
		s.Logger.Info(recounting)
	}
	return found, s.adopt(found.Runs)
}

// RowLog returns the log as the counters read it.
func (s *Set) RowLog() runs.Log { return entry.RowLog{Reader: &s.Reader} }
