package feature

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// A revision is a copy of an event with the same id, and a number above 0 in the schema's revision field.
// A Latest feature counts an event's highest revision, and any other feature its lowest.

// RevisionKind is how a feature file spells the type of the revision field.
const RevisionKind = "revision"

// RevisionField returns the field that numbers revisions, or nil. A schema has at most one.
func (s *Schema) RevisionField() *Field {
	if i := slices.IndexFunc(s.Fields, func(f Field) bool { return f.Revision }); i >= 0 {
		return &s.Fields[i]
	}
	return nil
}

// revisionMask has the RevisionField, if there is one.
func (s *Schema) revisionMask() event.FieldMask {
	field := s.RevisionField()
	if field == nil {
		return 0
	}
	number, _ := s.FieldNumber(field.Name)
	return 1 << number
}

// HasLatest reports whether some feature that is shown is Latest.
func (r *Rules) HasLatest() bool {
	return slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.Latest })
}

// RevisionAge returns the greatest age of a live revision of one type of event. Any event in the window of a Latest feature can be revised,
// unless the log may have lost it: a lifetime max or min would then take the revision for a new event.
func (s *Set) RevisionAge(eventType string, now int64) int64 {
	var revised, logged int64
	for _, f := range s.Features {
		if f.Latest {
			revised = max(revised, f.Window+f.Bucket)
		}
		if !f.AwaitsBackfill() {
			logged = max(logged, f.Window+f.Bucket)
		}
	}
	for _, f := range s.Features {
		if f.IsLifetime && f.TellsCopiesApart() && slices.Contains(f.Events, eventType) {
			revised = min(revised, logged, now-s.LogFrom, now-s.ExpiredBefore(f), now-s.prunedForLifetime(f, now))
		}
	}
	return max(revised, s.IDMemory)
}

// prunedForLifetime is PrunedBefore, but quicker. Once a lifetime feature has been backfilled, the log keeps all that it reads.
func (s *Set) prunedForLifetime(f *Feature, now int64) int64 {
	if f.AwaitsBackfill() {
		return s.PrunedBefore(f, now)
	}
	return s.PruningFor(s.names(), f.reader(), missing.Gaps{})
}

// RevisionOf returns an event's revision, which is 0 if it has none.
func (f *Group) RevisionOf(e *event.Event) int64 { return revisionIn(e, f.revision) }

func revisionIn(e *event.Event, field event.FieldMask) int64 {
	if e.Integers&field == 0 {
		return 0
	}
	return e.Integer(uint8(bits.TrailingZeros64(uint64(field))))
}

// Withdrawn returns the Latest features from which a revision takes its event: those with a filter that one of its values fails.
// An absent field withdraws nothing, so revisions about different things needn't know of each other.
func (f *Group) Withdrawn(e *event.Event) (features uint8) {
	if f.Latest == 0 || e.Type >= MaxTypes || f.RevisionOf(e) == 0 {
		return 0
	}
	for _, t := range f.tests {
		if t.features&f.Latest != 0 && t.rejects(e) {
			features |= t.features
		}
	}
	return features & f.Latest & f.taking[e.Type]
}

// RevisionRule is the part of the definitions that says which groups rank copies as release 0.6 did.
type RevisionRule struct {
	// RevisionsFirstSince is the first version whose groups compare revisions before times. Earlier groups, or with zero all, compare
	// times first. Their records depend on that, so they keep it until they have been replaced, as Misfits.
	RevisionsFirstSince uint32 `json:"revisions_first_since,omitempty"`
}

// WithTimesFirst returns the same version of the definitions, for a new cluster in which release 0.6 may run.
func (s *Set) WithTimesFirst() *Set { return s.withRevisionsFirstSince(0) }

// WithRevisionsFirst returns the same version of the definitions, in which the groups that follow the latest ones compare revisions first.
// So do the present groups, if no event can have had a revision yet.
func (s *Set) WithRevisionsFirst(latest *Set) *Set {
	if s.RevisionsFirstSince != 0 {
		return s
	} else if latest.RevisionField() == nil {
		return s.withRevisionsFirstSince(1)
	}
	return s.withRevisionsFirstSince(latest.Version + 1)
}

func (s *Set) withRevisionsFirstSince(version uint32) *Set {
	changed := *s
	changed.RevisionsFirstSince = version
	return changed.clone()
}

// linkRevisions tells a group how to rank copies. Without a revision field, both ways come to the same.
func (d draft) linkRevisions(group *Group) {
	group.revision = d.revisionMask()
	group.Needs |= group.revision // so that slim rows keep it. It isn't among a feature's Needs, since an event may do without it
	if group.revision != 0 && d.RevisionsFirstSince != 0 {
		group.revisionsFirst, group.misranks = group.Since >= d.RevisionsFirstSince, group.Since < d.RevisionsFirstSince
	}
}
