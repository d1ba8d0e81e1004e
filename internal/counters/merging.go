package counters

import (
	"errors"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// No answer depends on a merge. So one waits until the disk has room for it, and is put off if it fails.

const mergeAgainAfter = 10 * time.Second

// mergeable returns those of some runs that should be merged now, or nil.
func (s *Store) mergeable(set runs.Set) runs.Set {
	if s.Host.Now() < s.mergeAt {
		return nil
	}
	return set.Mergeable(s.setting.Rules.Defs.Retention())
}

// merge calls done once the runs have been replaced, or that has been put off.
func (s *Store) merge(p host.Priority, some runs.Set, scan runs.Scan, done func()) {
	var failure error
	endPromise := s.Folder.Space.Promise(some.Sizes().Disk)
	s.jobs.start(p, some, func() (made runs.Set, _ error) {
		defer endPromise()
		if made, failure = setOf(some.Merge(scan)); errors.Is(failure, vfs.ErrDamaged) {
			return nil, failure
		}
		return made, nil
	}, func(made runs.Set) {
		if failure == nil {
			s.catalog.replace(some, made, done)
			return
		}
		s.Logger.Warn("a merge of runs failed, and is put off", "error", failure)
		s.mergeAt = s.Host.Now() + mergeAgainAfter
		done()
	})
}
