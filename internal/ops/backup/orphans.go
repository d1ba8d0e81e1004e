package backup

import (
	"context"
	"math"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A restore loads every row, but keeps a revision out of a lifetime feature if it may be an orphan (feature.Orphans). All of these hold then:
//
//   - The backup lacks events of the revision's time.
//   - Neither the backup nor the cluster vouches for that time.
//   - The source logged it before it had the feature. So if the backup comes to vouch for more, by an import or by a proof that all has been
//     carried, a later round has the row again.

// findOrphans precedes the loading of events.
func (l *loader) findOrphans(ctx context.Context) (err error) {
	m, b := l.view.Map, &l.backup
	lacked, latest := b.lacksAfter(0, l.wanted), m.LatestFeatures()
	if len(lacked.Expired) == 0 || l.wanted.RevisionField() == nil {
		return nil
	}
	var logFrom int64
	if latest.AddsLifetime() {
		if logFrom, err = l.Cluster.KeptFrom(ctx, m, l.view.Clock.Millis()); err != nil {
			return err
		}
	}
	l.orphans = feature.NewOrphans(slices.Concat(m.Features.LifetimeFeatures(), latest.LifetimeFeatures()), func(f *feature.Feature) feature.Edge {
		edge := feature.Edge{KeptFrom: latest.OrphansEnd(f, lacked, min(l.leastSince(f, logFrom), b.leastSince(latest, f))), AddedIn: math.MaxUint32}
		if theirs := l.wanted.Feature(f.Name); theirs != nil && theirs.RuleName() == f.RuleName() {
			edge.AddedIn = theirs.Group.Since
		}
		return edge
	})
	return nil
}

// leastSince returns the earliest Since that the backup's present rounds can give a feature.
func (m *manifest) leastSince(defs *feature.Set, f *feature.Feature) int64 {
	if m.Evidence.Proofs[f.RuleName()] == 0 {
		return m.heldFrom(defs, f)
	}
	return min(m.heldFrom(defs, f), m.Whole.Lifetimes[f.RuleName()].Since)
}

// leastSince returns the earliest that the cluster can keep by itself after this pass. A backfill finds its log whole from logFrom on.
func (l *loader) leastSince(f *feature.Feature, logFrom int64) int64 {
	m, since := l.view.Map, f.Since()
	if f.AwaitsBackfill() {
		since = max(m.Features.BeganAt, logFrom)
	}
	if m.Coverage.Standby != nil && m.Coverage.Follows(m.ID, l.source) { // on which a gap becomes the Since
		since = max(since, l.lifetimeGaps(max(l.from, l.rewound), true)[f.RuleName()])
	}
	return since
}
