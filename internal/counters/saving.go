package counters

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/space"
)

const (
	// A run under leastHeld bytes costs the disk too little to be worth a longer restart.
	leastHeld = 1 << 20
	// Held runs wait for the rest of their merge for at most heldPeriods times RecomputeEvery, and not once the rows have
	// stopped for RecomputeEvery / streamsPerRecompute.
	heldPeriods = 2
)

// holding says whether the stream's next run may stay in RAM. It doesn't if its merge is likely to be late.
func (c *core) holding() runs.Holding {
	late := c.recovering() || c.isOverrun() || len(c.catalog.current.Provisional()) >= mostProvisional
	if late || c.setting.Unamended != nil || c.amendment != nil || !c.hasRoomForHeld() {
		return runs.Holding{}
	}
	return runs.Holding{Least: cmp.Or(c.LeastHeld, leastHeld), Room: c.budget().held}
}

// hasRoomForHeld reports that the disk would have ample room even with the held runs on it.
func (c *core) hasRoomForHeld() bool {
	held, _ := c.Folder.Held()
	return c.Folder.Space.AmpleAfter(held)
}

// streamIsBehind reports that over two steps' rows wait.
func (c *core) streamIsBehind() bool { return c.stream.Lag(0).Bytes > 2*c.budget().step }

// isOverrun reports that the stream is behind though it doesn't give way, so that it has no time to spare for merges.
func (c *core) isOverrun() bool { return c.gauge.pressed(c.Host.Now()) && c.streamIsBehind() }

// A saver takes held runs to the disk, by merging them. Until then a restart would count their rows again from the log.
type saver struct {
	*core
	merger     *merger
	recomputer *recomputer

	underWay []runs.Set // at most one
	// unsavedAt is when the stream was first seen to be ahead of the saved runs, or when the last save began. It is zero while it isn't.
	unsavedAt time.Duration
	streamed  uint64
	steppedAt time.Duration // when the stream came that far
}

// isUnsaved reports that an exact run up to some entry is held, or follows one that is.
func (c *core) isUnsaved(through uint64) bool {
	return len(c.catalog.unsaved().Covering(through)) > 0
}

// saveIfDue starts a merge of the exact runs that the manifest lacks. nextLap is as for mergeIfDue.
func (s *saver) saveIfDue(nextLap uint64) {
	now, some := s.Host.Now(), s.catalog.unsaved()
	if position := s.stream.Position(); position != s.streamed {
		s.streamed, s.steppedAt = position, now
	}
	if len(s.catalog.saved.Runs) == len(s.catalog.current) {
		s.unsavedAt = 0
		return
	}
	s.unsavedAt = cmp.Or(s.unsavedAt, now)
	if len(some) == 0 || len(s.underWay) > 0 || s.merger.isPutOff() {
		return
	}
	switch {
	case s.isUnsaved(nextLap) && nextLap <= some.Through(): // no merge may cross that
		some = some.Covering(nextLap)
	case !s.cannotWait(some, now):
		some = s.throughOwnTurn(some).FirstMerge()
	}
	for len(some) > 0 && !some[len(some)-1].IsHeld() { // those can wait
		some = some[:len(some)-1]
	}
	if some = some.AtOnce(); len(some) > 0 && s.Folder.Space.Fits(some.Sizes().Disk, space.Floor) {
		scan := s.scan(host.Batch)
		s.unsavedAt, scan.Pace = now, s.jobs.thriftyPace
		s.merger.merge(s.jobs.thriftyPriority(), some, scan, &s.underWay, s.schedule)
	}
}

func (s *saver) cannotWait(some runs.Set, now time.Duration) bool {
	asked := s.isUnsaved(s.recomputer.asked) && s.recomputer.asked <= some.Through()
	stopped := s.stream.Lag(now).Rows == 0 && now-s.steppedAt >= s.RecomputeEvery/streamsPerRecompute
	return asked || stopped || now-s.unsavedAt >= heldPeriods*s.RecomputeEvery || s.amendment != nil || s.recovering() || s.isOverrun() ||
		!s.hasRoomForHeld()
}

// throughOwnTurn returns some runs up to the last that doesn't end at a peer's turn. Merges that end there begin at
// another step on each replica.
func (s *saver) throughOwnTurn(some runs.Set) runs.Set {
	for ; len(some) > 0; some = some[:len(some)-1] {
		if c := s.cuts.at(some.Through()); c == nil || c.ownTurn {
			break
		}
	}
	return some
}
