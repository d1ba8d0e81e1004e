package counters

import (
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// A lap merges the oldest exact runs into the base. A shard's leader logs where laps end, so that its replicas can compare
// what they write. A replica that has missed that entry, or has made its runs again, begins a lap by itself once one is due
// this many times over.
const overdue = 2

// A lapper has the exact runs go into the base.
type lapper struct {
	*core
	merger     *merger
	recomputer *recomputer
	purging    purging

	nextLap uint64 // the entry through which a lap is about to begin
	// waits says that the exact runs have come as far, and that the lap begins once they are saved.
	waits   bool
	writing bool
	watcher *LapWatcher
	count   int64
}

// A LapWatcher is shown what a lap writes.
type LapWatcher struct {
	// See is called by the lap's jobs, one after another.
	See runs.Visitor
	// Done is called on the loop, once See has had every record of the exact runs once. It isn't if any step fails.
	Done func()
}

func (l *lapper) canBeginLap() bool {
	underWay, _, _ := l.catalog.current.Lap()
	return underWay == 0 && l.nextLap == 0 && !l.retired
}

// LapDue reports that it is time to call Lap.
func (l *lapper) LapDue() bool {
	return l.canBeginLap() && l.policy().LapsDue(l.catalog.current, l.durableTime) > 0
}

// Lap has the runs merged into the base up to the entry that is applied now, unless another lap is under way.
// If watch isn't nil, it is given a snapshot that ends there, for the length of its call, and may return a watcher.
func (l *lapper) Lap(watch func(*Snapshot) *LapWatcher) {
	if !l.canBeginLap() {
		return
	}
	l.nextLap = l.applied
	l.recomputer.RecomputeToCompare(func(snapshot *Snapshot, err error) {
		if err != nil {
			l.nextLap = 0
			return
		}
		defer snapshot.Release()
		var watcher *LapWatcher
		if watch != nil && snapshot.Position == l.nextLap {
			watcher = watch(snapshot)
		}
		l.beginLap(l.nextLap, watcher)
	})
}

func (l *lapper) beginLap(through uint64, watcher *LapWatcher) {
	l.nextLap, l.watcher, l.waits = through, watcher, l.isUnsaved(through)
	if l.waits {
		return
	}
	l.catalog.edit(edit{next: func(current runs.Set) runs.Set { return current.BeginLap(through, l.policy()) }, done: func() {
		l.nextLap = 0
		l.schedule()
	}})
}

// lapIfDue writes a lap's next slice.
func (l *lapper) lapIfDue() {
	set := l.catalog.current
	if l.waits {
		l.beginLap(l.nextLap, l.watcher)
	}
	if l.writing || l.merger.isPutOff() {
		return
	}
	if through, _, _ := set.Lap(); through != 0 {
		l.writeSlice(set, through)
	} else if l.canBeginLap() && (l.purgeWantsLap() && set.HasRoomForLap(l.lapLeaves()) || l.policy().LapsDue(set, l.durableTime) >= overdue) {
		l.beginLap(set.Exact().Through(), nil)
	}
}

func (l *lapper) writeSlice(set runs.Set, through uint64) {
	scan, taken := l.scan(host.Batch), set.Covering(through)
	if !l.Folder.Space.Fits(taken.SliceSize(), l.lapLeaves()) || l.merger.rests() && !l.policy().LapIsLate(set, l.durableTime) {
		return
	}
	began := l.Host.Now()
	var see runs.Visitor
	watcher := l.watcher
	if watcher != nil {
		see = watcher.See
	}
	l.writing, l.watcher = true, nil // it is back once the step has succeeded
	l.merger.write(host.Batch, taken, taken.SliceSize(), func() (*runs.Run, error) { return taken.WriteSlice(scan, see) }, func(made runs.Set) {
		if made == nil {
			l.writing = false
			return
		}
		l.merger.allowance.spend(made.Sizes().Disk, began)
		var next runs.Set
		l.catalog.edit(edit{made: made, next: func(current runs.Set) runs.Set {
			next = current.WithSlice(taken, made[0])
			return next
		}, done: func() {
			l.writing = false
			if next.Lapped() == through {
				l.ended(watcher)
			} else if next != nil {
				l.watcher = watcher
			}
			l.schedule()
		}})
	})
}

func (l *lapper) ended(watcher *LapWatcher) {
	l.count++
	if watcher != nil {
		watcher.Done()
	}
}
