package counters

import (
	"errors"
	"log/slog"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

const mergeAgainAfter = 10 * time.Second

// A merger merges a catalog's runs. No answer depends on that, so a merge waits until the disk has room for it, and is put off if it fails.
type merger struct {
	catalog     *catalog
	jobs        *jobs
	logger      *slog.Logger
	putOffUntil time.Duration
}

// mergeable returns those of some runs that should be merged now, or nil.
func (m *merger) mergeable(set runs.Set, retention int64) runs.Set {
	if m.jobs.host.Now() < m.putOffUntil {
		return nil
	}
	return set.Mergeable(retention)
}

// merge calls done once the runs have been replaced, or that has been put off.
func (m *merger) merge(p host.Priority, some runs.Set, scan runs.Scan, done func()) {
	var failure error
	endPromise := m.catalog.folder.Space.Promise(some.Sizes().Disk)
	m.jobs.start(p, some, func() (made runs.Set, _ error) {
		defer endPromise()
		if made, failure = setOf(some.Merge(scan)); errors.Is(failure, vfs.ErrDamaged) {
			return nil, failure
		}
		return made, nil
	}, func(made runs.Set) {
		if failure == nil {
			m.catalog.replace(some, made, done)
			return
		}
		m.logger.Warn("a merge of runs failed, and is put off", "error", failure)
		m.putOffUntil = m.jobs.host.Now() + mergeAgainAfter
		done()
	})
}
