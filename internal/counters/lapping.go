package counters

import (
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// A shard's leader logs where laps end, so that its replicas can compare what they write. One that has missed that entry,
// or has made its runs again, begins a lap by itself once it is overdue: due so many times over.
const overdue = 2

// lapping is when the exact runs go into the base.
type lapping struct {
	next    uint64 // the entry through which a lap is about to begin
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

func (s *Store) policy() runs.Policy {
	return runs.Policy{Retention: s.setting.Rules.Defs.Retention(), Memory: s.Memory()}
}

func (s *Store) canBeginLap() bool {
	underWay, _, _ := s.catalog.current.Lap()
	return underWay == 0 && s.lapping.next == 0 && !s.retired
}

// LapDue reports that it is time to call Lap.
func (s *Store) LapDue() bool {
	return s.canBeginLap() && s.policy().LapsDue(s.catalog.current, s.durableTime) > 0
}

// Lap has the runs merged into the base up to the entry that is applied now, unless another lap is under way.
// If watch isn't nil, it is given a snapshot that ends there, for the length of its call, and may return a watcher.
func (s *Store) Lap(watch func(*Snapshot) *LapWatcher) {
	if !s.canBeginLap() {
		return
	}
	s.lapping.next = s.applied
	s.Recompute(func(snapshot *Snapshot, err error) {
		if err != nil {
			s.lapping.next = 0
			return
		}
		defer snapshot.Release()
		var watcher *LapWatcher
		if watch != nil && snapshot.Position == s.lapping.next {
			watcher = watch(snapshot)
		}
		s.beginLap(s.lapping.next, watcher)
	})
}

func (s *Store) beginLap(through uint64, watcher *LapWatcher) {
	s.lapping.next, s.lapping.watcher = through, watcher
	s.catalog.edit(edit{next: func(current runs.Set) runs.Set { return current.BeginLap(through, s.policy()) }, done: func() {
		s.lapping.next = 0
		s.schedule()
	}})
}

// lapIfDue writes a lap's next slice.
func (s *Store) lapIfDue() {
	l, set := &s.lapping, s.catalog.current
	if l.writing || s.merger.isPutOff() {
		return
	}
	if through, _, _ := set.Lap(); through != 0 {
		s.writeSlice(set, through)
	} else if s.canBeginLap() && (s.purgeWantsLap() && set.HasRoomForLap(s.lapLeaves()) || s.policy().LapsDue(set, s.durableTime) >= overdue) {
		s.beginLap(set.Exact().Through(), nil)
	}
}

func (s *Store) writeSlice(set runs.Set, through uint64) {
	l, scan, taken := &s.lapping, s.scan(host.Batch), set.Covering(through)
	if !s.Folder.Space.Fits(taken.SliceSize(), s.lapLeaves()) {
		return
	}
	var see runs.Visitor
	watcher := l.watcher
	if watcher != nil {
		see = watcher.See
	}
	l.writing, l.watcher = true, nil // it is back once the step has succeeded
	s.merger.write(host.Batch, taken, taken.SliceSize(), func() (*runs.Run, error) { return taken.WriteSlice(scan, see) }, func(made runs.Set) {
		if made == nil {
			l.writing = false
			return
		}
		var next runs.Set
		s.catalog.edit(edit{made: made, next: func(current runs.Set) runs.Set {
			next = current.WithSlice(taken, made[0])
			return next
		}, done: func() {
			l.writing = false
			if next.Lapped() == through {
				l.ended(watcher)
			} else if next != nil {
				l.watcher = watcher
			}
			s.schedule()
		}})
	})
}

func (l *lapping) ended(watcher *LapWatcher) {
	l.count++
	if watcher != nil {
		watcher.Done()
	}
}
