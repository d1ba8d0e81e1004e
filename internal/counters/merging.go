package counters

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

const mergeAgainAfter = 10 * time.Second

// A merger writes what merges and laps make of a catalog's runs. No answer depends on that, so it waits until the disk
// has room, and is put off if it fails.
type merger struct {
	catalog     *catalog
	jobs        *jobs
	logger      *slog.Logger
	putOffUntil time.Duration
	exact       []runs.Set // those that are being merged
}

func (m *merger) isPutOff() bool { return m.jobs.host.Now() < m.putOffUntil }

// write has a job make a file of about some size. done takes it over, or gets nil if that has been put off.
func (m *merger) write(p host.Priority, from runs.Set, size int64, work func() (*runs.Run, error), done func(made runs.Set)) {
	var failure error
	endPromise := m.catalog.folder.Space.Promise(size)
	m.jobs.start(p, from, func() (made runs.Set, _ error) {
		defer endPromise()
		made, failure = setOf(work())
		if errors.Is(failure, vfs.ErrDamaged) {
			return nil, failure
		}
		return made, nil
	}, func(made runs.Set) {
		if failure != nil {
			m.logger.Warn("a merge of runs failed, and is put off", "error", failure)
			m.putOffUntil = m.jobs.host.Now() + mergeAgainAfter
		}
		done(made)
	})
}

// merge lists some runs among the merges under way, until they have been replaced or that has been put off. Then it calls done.
func (m *merger) merge(p host.Priority, some runs.Set, scan runs.Scan, underWay *[]runs.Set, done func()) {
	*underWay = append(*underWay, some)
	end := func() {
		*underWay = slices.DeleteFunc(*underWay, func(other runs.Set) bool { return other[0] == some[0] })
		done()
	}
	m.write(p, some, some.Sizes().Disk, func() (*runs.Run, error) { return some.Merge(scan) }, func(made runs.Set) {
		if made == nil {
			end()
		} else {
			m.catalog.replace(some, made, end)
		}
	})
}

func (s *Store) mergeIfDue() {
	m := &s.merger
	if m.isPutOff() {
		return
	}
	if some := s.policy().NextMerge(s.catalog.current, m.exact, s.lapping.next); some != nil {
		m.merge(host.Batch, some, s.scan(host.Batch), &m.exact, s.schedule)
	}
}
