package feature

import (
	"math"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// notYet stands for a time that is known only once the backfill has ended.
const notYet = missing.NotYet

// Backfilled returns the definitions that follow s once every shard has replayed its log, which was whole from logFrom on.
func (s *Set) Backfilled(logFrom, now int64) *Set {
	next := s.successor()
	next.LogFrom = max(s.LogFrom, logFrom)
	next.advanceKeys(s.Version, next.Version)
	shortened := next.draft().endsShortening()
	switched := next.draft().endSwitching()
	if next.draft().dropGroups((*Group).isReplaced) || switched {
		next.Fenced = s.Version
	}
	next.draft().noteExpiry(logFrom, now)
	next.draft().notePruning(s, now)
	next.Missing = next.Dated(now)
	gapsEnd := next.gapsEnd()
	for _, f := range next.everyFeature() {
		if f.AwaitsBackfill() {
			f.WholeFrom = max(logFrom, gapsEnd(f))
		}
	}
	next.draft().dateLifetimes(s, now)
	if next.RenewedIn != 0 && next.RenewedBy == 0 && next.GapsFlagLifetimes { // as it does from cluster version 4 on
		next.RenewedBy = now
	}
	next.Backfilling, next.Progress = next.draft().endRegrouping(now) || next.Resharding(), 0
	if shortened && !next.Backfilling {
		next.Backfilling = next.draft().shortenLog(next.draft().replaceable())
	}
	return next.clone()
}

// Resumed is Fencing in the middle of a backfill, which loses no progress.
func (s *Set) Resumed() *Set {
	next := s.Fencing()
	next.Resumes = s.Version
	return next
}

// Drained returns the same version, once no event under an earlier one can be stored. All from then on have the new names.
func (s *Set) Drained(now int64) *Set {
	next := s.clone()
	next.Missing = next.Dated(now)
	return next
}

// WithProgress returns s with another Progress. The two share all else.
func (s *Set) WithProgress(percent uint8) *Set {
	updated := *s
	updated.Progress = percent
	return &updated
}

// Unfilled returns the groups that the backfill must fill, and how long after its time an event can matter to them.
func (r *Rules) Unfilled() (groups event.GroupMask, retention int64) {
	for _, f := range r.shownOrToBe() {
		if f.AwaitsBackfill() {
			groups, retention = groups|1<<f.Slot, max(retention, f.Group.NeededFor())
		}
	}
	return groups, retention
}

// Affected returns the groups in which an event, or another copy that it hides, may count in a read as of horizon or later.
func (r *Rules) Affected(e *event.Event, horizon int64) event.GroupMask {
	return r.affected(e, horizon, math.MaxInt64)
}

func (r *Rules) affected(e *event.Event, horizon, mostIDMemory int64) (groups event.GroupMask) {
	for _, group := range r.Groups {
		for _, f := range group.Features {
			if f.Takes(e.Type) && e.Time >= horizon-f.reach()-min(f.IDMemory, mostIDMemory) {
				groups |= 1 << group.Slot
				break
			}
		}
	}
	return groups
}

// FilledBy returns the groups for which a row has all that they need, and which may still need it at a horizon.
// A whole event has that for any. A slim one has it only for those that the row names.
func (r *Rules) FilledBy(row *event.Row, horizon int64) (groups event.GroupMask) {
	e := &row.Event
	for _, f := range r.Groups {
		named := row.Groups>>f.Slot&1 != 0 && r.CountedOn(f.Slot, e) != nil
		if (named || len(e.ID()) > 0 && f.Applies(e)) && e.Time >= horizon-f.NeededFor() {
			groups |= 1 << f.Slot
		}
	}
	return groups
}

// Upgradable reports whether an event that was encoded under a version would have the same fields under s.
func (s *Set) Upgradable(version uint32) bool {
	return s.DescendsFrom(version) && !s.DerivesAfter(version)
}

// AwaitsBackfill reports whether the log has yet to be replayed for the feature.
func (f *Feature) AwaitsBackfill() bool { return f.WholeFrom == notYet }

// Whole reports whether the feature has every event of its window at asOf.
func (f *Feature) Whole(asOf int64) bool {
	return !f.restoring && !f.AwaitsRefill(asOf) && f.covers(asOf)
}

func (f *Feature) covers(asOf int64) bool {
	return f.WholeFrom == 0 || f.VouchedFrom(asOf) >= f.WholeFrom
}

// WholeAt returns the first as_of at which a feature that no longer awaits its backfill is Whole.
func (f *Feature) WholeAt() int64 {
	if f.Calendar != nil {
		return f.Calendar.startFrom(f.WholeFrom)
	}
	return f.BucketStart(f.WholeFrom+f.Bucket-1) + f.Window
}

// Percent says how far a feature that isn't Whole has come, from 0 to 99:
// through the backfill, and after that in covering its window.
func (s *Set) Percent(f *Feature, asOf int64) uint8 {
	if f.AwaitsBackfill() {
		return s.Progress
	} else if f.restoring || f.IsLifetime || f.AwaitsRefill(asOf) {
		return 0
	}
	return uint8(min(max(100*(asOf-f.WholeFrom)/max(f.WholeAt()-f.WholeFrom, 1), 0), 99))
}
