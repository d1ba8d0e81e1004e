package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// A log begins somewhere, and so does a backup or an export. A revision that came hours after its event outlasts that by as many hours,
// and is then an orphan. A lifetime feature that was there for both has had the winner carried. One that is added later would count the
// orphan for good, so it ignores what may be one. Such a revision is from before its Since, and an import that moves that back brings it anew.

// MayBeOrphan reports a revision in a history that may lack the events which are dated before keptFrom.
func (s *Schema) MayBeOrphan(e *event.Event, keptFrom int64) bool {
	return e.Time < keptFrom && revisionIn(e, s.revisionMask()) > 0 && !e.IsCarried()
}

// IsImported reports a copy whose stamp says so.
func IsImported(e *event.Event) bool {
	stamp, _ := e.Stamp()
	return stamp.Imported
}

// PrunedOrphansEnd returns the time before which a backfill may find a revision without its event, since a lean log has pruned that.
// It is no later than the Since that a new feature will get.
func (s *Set) PrunedOrphansEnd(f *Feature, now int64) int64 {
	if !f.IsLifetime || !f.AwaitsBackfill() {
		return 0
	}
	now -= prunedMargin // logs are pruned later still, and another clock will date the feature
	return min(s.PrunedBefore(f, now), max(s.gapsEnd()(f), s.EndOfGaps(s.Pruned(now), f)))
}

// An Edge says which revisions of a history may be orphans to one lifetime feature.
type Edge struct {
	// KeptFrom is a time before which the history may lack events, and the feature is owed none.
	KeptFrom int64
	// AddedIn is the first version of the history's definitions that had the feature.
	AddedIn uint32
}

// OrphansEnd returns an Edge's KeptFrom for a history with some gaps, in which a feature is owed the events from since on.
func (s *Set) OrphansEnd(f *Feature, gaps missing.Gaps, since int64) int64 {
	return min(since, s.EndOfGaps(gaps, f)+Minute) - f.IDMemory // a revision's time may differ a little from its event's
}

// Orphans does for a restore what a backfill does by itself. A backup's rows name no groups, so it tags them.
type Orphans struct {
	features []*Feature
	edges    []Edge
	keptFrom int64 // the latest
}

// NewOrphans takes all the lifetime features that a history is for. Only a max or a min needs an edge, since a revision has its event's time.
func NewOrphans(features []*Feature, edgeOf func(*Feature) Edge) Orphans {
	o := Orphans{features: features, edges: make([]Edge, len(features))}
	for i, f := range features {
		if f.TellsCopiesApart() {
			o.edges[i] = edgeOf(f)
			o.keptFrom = max(o.keptFrom, o.edges[i].KeptFrom)
		}
	}
	return o
}

// Tagged returns an event as it is, unless it may be an orphan to some of the features. It then returns a carried copy with the same
// fields and stamp, which counts in all windows and in the other features. The schema is the event's own.
func (o *Orphans) Tagged(e *event.Event, schema *Schema) *event.Event {
	if !schema.MayBeOrphan(e, o.keptFrom) || IsImported(e) { // which may be the history of a window that has become a lifetime
		return e
	}
	tags, isOrphan := [][]byte{event.Tag(0)}, false // a copy without tags would count everywhere
	for i, f := range o.features {
		switch edge := o.edges[i]; {
		case !slices.Contains(f.Events, schema.Types[e.Type]):
		case e.Time < edge.KeptFrom && e.Version < edge.AddedIn:
			isOrphan = true
		default:
			tags = append(tags, f.tag)
		}
	}
	if !isOrphan {
		return e
	}
	encoded := e.AppendCarried(nil, e.Present(), event.KeptPrefix, joinTags(tags))
	if stamp, stamped := e.Stamp(); stamped {
		encoded = stamp.Append(encoded, e.Time)
	}
	tagged := new(event.Event)
	_ = tagged.Decode(encoded) // it has just been encoded
	return tagged
}
