package backup

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// A backup drops whole parts, so it may keep a late revision whose event is gone. A lifetime feature would count that revision for good,
// though it had lost. A restore leaves such an orphan out, if it is too old for any window and from before every lifetime's Since.

// endOfOrphans returns the time before which a revision is taken for an orphan, or zero.
func (l *loader) endOfOrphans() int64 {
	b, m := &l.backup, l.view.Map
	lacked := max(b.Evidence.MissedUntil, b.LetGo.Latest)
	if lacked == 0 || b.Whole == nil || l.wanted == nil {
		return 0
	}
	end := min(lacked+1, l.oldest)
	for _, f := range slices.Concat(l.wanted.LifetimeFeatures(), m.Features.LifetimeFeatures(), m.LatestFeatures().LifetimeFeatures()) {
		end = min(end, b.Whole.Lifetimes[f.RuleName()].Since) // zero if the backup doesn't know the feature
	}
	for _, f := range m.Features.LifetimeFeatures() { // a standby that has followed for long may hold more than the backup does now
		if !f.AwaitsBackfill() && m.Coverage.HasUntil(0) != 0 {
			end = min(end, f.Since())
		}
	}
	return end
}

// isOrphan takes the number of the part's revision field, or -1.
func (l *loader) isOrphan(e *event.Event, revisionField int) bool {
	if e.Time >= l.orphansBefore || revisionField < 0 || e.IsCarried() || !e.Present().Has(uint8(revisionField)) {
		return false
	}
	stamp, stamped := e.Stamp()
	return stamped && !stamp.Imported && e.Integer(uint8(revisionField)) > 0
}
