package counters

import "example.com/velocity/internal/storage/space"

// purging takes what amendments have voided off the disk.
type purging struct {
	active  bool
	through uint64 // the exact runs' last entry when it began
}

// Purge has every file of runs written again, by a lap. So it also removes the records whose rows the log no longer has.
func (l *lapper) Purge() {
	l.purging = purging{true, l.catalog.current.Exact().Through()}
	l.keepSpares()
	l.schedule()
}

// Purged reports that no file has a record which was voided before the last Purge.
func (l *lapper) Purged() bool { return !l.purging.active }

func (l *lapper) purgeWantsLap() bool {
	return l.purging.active && l.catalog.current.Lapped() < l.purging.through
}

// lapLeaves returns the room that a lap must leave free. A purge must be done, so it may use some of the reserve.
func (l *lapper) lapLeaves() int64 {
	if l.purging.active {
		return space.Floor
	}
	return space.Reserve
}

// Clean reports that no earlier run or id file is left.
func (l *lapper) Clean() bool {
	idFiles, _ := l.catalog.ids.Disk()
	return l.Folder.HasOnly(l.catalog.current, idFiles)
}

// keepSpares has files reused while more runs are to come, and the disk has room. Whatever retires during a purge may have an erased key.
func (l *lapper) keepSpares() {
	l.Folder.KeepSpares(len(l.stream.Pieces()) > 0 && !l.purging.active && l.Folder.Space.Ample() && !l.jobs.closed.Load())
	if l.purging.active && !l.purgeWantsLap() && l.Clean() {
		l.purging.active = false
	}
	if !l.jobs.closed.Load() { // the next store may give their names to other runs
		l.Folder.RemoveLeftovers()
	}
}
