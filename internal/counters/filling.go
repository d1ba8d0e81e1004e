package counters

import (
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// fillFilters reads the filters of the runs that the store was opened with, while it follows the log.
func (s *Store) fillFilters(more bool) {
	s.filling = more
	if !more {
		return
	}
	set, all := s.catalog.current, false
	s.jobs.start(host.Stream, set, func() (_ runs.Set, err error) {
		all, err = set.FillFilters(s.jobs.pace(host.Stream))
		return nil, err
	}, func(runs.Set) { s.fillFilters(!all) })
}
