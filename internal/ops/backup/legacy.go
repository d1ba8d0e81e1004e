package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

// A manifest without Definitions is of release 0.4. It says less of its backup, so its reader assumes the rest.

// definitionsOfFile adds the types that no feature takes, which a feature file lacks.
func (m *manifest) definitionsOfFile() (*feature.Set, error) {
	defs, err := featurefile.ParseWritten(m.Features)
	if err != nil || m.Whole == nil {
		return defs, err
	}
	for _, name := range slices.Sorted(maps.Keys(m.Whole.Note.Types)) {
		if !slices.Contains(defs.Types, name) {
			defs.Types = append(defs.Types, name)
		}
	}
	return defs, nil
}

// assumeLacks gives a manifest of 0.4, which recorded none, the most that it may lack.
func (m *manifest) assumeLacks() {
	if m.Pruned {
		m.LetGo = pruning{Round: m.PrunedTo + 1, Latest: m.PrunedTo}
	}
	if m.Whole != nil {
		m.Missed = lack{}.with(m.Whole.Note.End()+1, m.Whole.Note.Gaps)
		m.Whole.Declaring = m.Whole.Note.Gaps
	}
}

// takeClosed gives a round of 0.4 the WholeFrom of the features that it vouches for.
func (w *whole) takeClosed() {
	if w == nil || len(w.Closed) == 0 {
		return
	}
	w.WholeFrom = missing.Times{}
	for name := range w.Closed {
		w.WholeFrom[name] = 0
	}
}

// withZoneRules takes those that a feature file leaves open from a standby, which got them from its source's release.
func (m *manifest) withZoneRules(defs *feature.Set, standby *cluster.Map) *feature.Set {
	if m.Definitions != nil {
		return defs
	}
	return defs.WithCalendarsOf(standby.LatestFeatures())
}

// isSigned is false if release 0.4 wrote the round or served a log, so that a longer log may be another.
func (m *manifest) isSigned() bool {
	for shard, position := range m.Positions {
		if _, signed := m.Signatures[shard]; position != 0 && !signed {
			return false
		}
	}
	return true
}

// noEvidence stays in the MissedUntil of a manifest of release 0.6 or an earlier one.
const noEvidence = -1

// assumeEvidence is for such a manifest. It has no proof, so it holds a lifetime's events only from the time that it has all events.
func (m *manifest) assumeEvidence() {
	m.Evidence.MissedUntil = m.Missed.Round
	defs, err := m.definitions()
	if err != nil { // a restore refuses it, and a writer replaces them
		return
	}
	for _, logFrom := range m.Missed.Types { // the logs reached back as far as the longest window then
		m.Evidence.MissedUntil = min(m.Evidence.MissedUntil, max(logFrom, m.Missed.Round-defs.Reach()))
	}
	if defs.HasLifetime() {
		m.Evidence.NeededFrom = firstRound
	}
	if m.Whole == nil {
		return
	}
	m.Whole.Lifetimes = map[string]feature.Holding{}
	for _, f := range defs.LifetimeFeatures() {
		if since, known := m.Whole.WholeFrom[f.Name]; known {
			expired := defs.EndOfGaps(missing.Gaps{Expired: m.Whole.Lasting.Expired}, f) // perhaps in a shard that retired unread
			m.Whole.Lifetimes[f.RuleName()] = feature.Holding{Since: max(m.Whole.soundSince(defs, f, since), expired, m.heldFrom(defs, f))}
		}
	}
}

// soundSince raises a Since that release 0.6 may have overstated, as far as a backup shows that. The upgrade does the same.
func (w *whole) soundSince(defs *feature.Set, f *feature.Feature, since int64) int64 {
	if since == 0 {
		since = cmp.Or(w.Coverage.UpgradedAt, w.Note.AsOf)
	}
	logFrom := max(w.Note.AsOf-defs.Reach(), defs.EndOfGaps(w.Lasting, f))
	if len(defs.Types) > 1 { // an import may have dated it by the rows of another type
		return max(since, logFrom)
	}
	return max(since, min(w.Coverage.FollowedUntil(w.Note.AsOf), logFrom))
}

// reloadUnproven returns the change that has a cluster load again what it may have restored at cluster version 2, or one that does
// nothing. That version listed no breaks, so a standby that went back to snapshots in the middle of a pass kept a hole.
func reloadUnproven(view current.View) control.GoBack {
	if t := &view.Map.Coverage; mayHaveHole(view, t) {
		return control.GoBack{Before: t.AfterUpgrade()}
	}
	return control.GoBack{}
}

// needsVersion2 reports that the cluster in view may need events from when some cluster was at version 2.
func needsVersion2(view current.View, t *region.Table) bool {
	return t.UpgradedAt != 0 && (t.AfterUpgrade() >= view.Clock.Millis()-retentionOf(view.Map) || view.Map.LatestFeatures().HasLifetime())
}

// mayHaveHole reports that some cluster has followed another, and has yet to load again what it may have restored at version 2.
func mayHaveHole(view current.View, t *region.Table) bool {
	return needsVersion2(view, t) && t.MayHaveHole()
}

// reloadUnproven also covers a standby that release 0.6 may have filled from one with a hole, whose positions it took.
// Only its source shows that their line has run at version 2, and nothing says until when that other standby did.
func (p *pass) reloadUnproven() control.GoBack {
	own, source := &p.view.Map.Coverage, &p.source.Table
	switch {
	case own.UpgradedAt != 0 || own.Standby == nil || !needsVersion2(p.view, source) || own.Positions.From >= source.AfterUpgrade():
		return reloadUnproven(p.view)
	case own.IsBlank(): // which costs nothing now, and spares it that later
		return control.GoBack{Before: source.AfterUpgrade()}
	}
	return control.GoBack{Before: max(source.AfterUpgrade(), p.view.Clock.Millis()+region.DatedAhead)}
}

// disclaimUnproven keeps a standby that has yet to load that again from being promoted as if it had it.
func (p Promotion) disclaimUnproven(ctx context.Context, view current.View) (_ current.View, err error) {
	if change := reloadUnproven(view); change.Before != 0 && view.Map.Coverage.Standby != nil {
		view.Map, err = p.Cluster.Change(ctx, view.Map, &change)
	}
	return view, err
}
