package counters

import "example.com/velocity/internal/storage/space"

// purging takes what amendments have voided off the disk.
type purging struct {
	active  bool
	through uint64 // the exact runs' last entry when it began
}

// Purge has every file of runs written again, by a lap. So it also removes the records whose rows the log no longer has.
func (s *Store) Purge() {
	s.purging = purging{true, s.catalog.current.Exact().Through()}
	s.keepSpares()
	s.schedule()
}

// Purged reports that no file has a record which was voided before the last Purge.
func (s *Store) Purged() bool { return !s.purging.active }

func (s *Store) purgeWantsLap() bool {
	return s.purging.active && s.catalog.current.Lapped() < s.purging.through
}

// lapLeaves returns the room that a lap must leave free. A purge must be done, so it may use some of the reserve.
func (s *Store) lapLeaves() int64 {
	if s.purging.active {
		return space.Floor
	}
	return space.Reserve
}

// Clean reports that no earlier run or id file is left.
func (s *Store) Clean() bool {
	idFiles, _ := s.catalog.ids.Disk()
	return s.Folder.HasOnly(s.catalog.current, idFiles)
}

// keepSpares has files reused while more runs are to come, and the disk has room. Whatever retires during a purge may have an erased key.
func (s *Store) keepSpares() {
	s.Folder.KeepSpares(len(s.stream.Pieces()) > 0 && !s.purging.active && s.Folder.Space.Ample() && !s.jobs.closed.Load())
	if s.purging.active && !s.purgeWantsLap() && s.Clean() {
		s.purging.active = false
	}
	if !s.jobs.closed.Load() { // the next store may give their names to other runs
		s.Folder.RemoveLeftovers()
	}
}
