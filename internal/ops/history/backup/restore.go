package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/current"
)

// A Restore loads a backup into a cluster, which keeps how far that has come.
type Restore struct {
	Options
	Hasher *event.Hasher

	waveParts int // zero but in tests

	follows bool
	report  Report
	// reached is ahead of the cluster's positions while rounds bring nothing that it lacks.
	reached coverage.Positions
	file    string       // the source's feature file
	wanted  *feature.Set // and what it says
}

// Run loads what the cluster lacks. It returns the cluster's map, which says what it still does.
func (r *Restore) Run(ctx context.Context) (_ Report, m *cluster.Map, err error) {
	err = r.Persist(ctx, func() (err error) {
		m, err = r.catchUp(ctx)
		return err
	})
	return r.report, m, err
}

// A pass loads one state of the backup.
type pass struct {
	*Restore
	backup opened
	source *coverage.Source
	view   current.View
}

func (r *Restore) catchUp(ctx context.Context) (*cluster.Map, error) {
	p := &pass{Restore: r}
	if err := p.look(ctx); err != nil {
		return nil, err
	}
	l, err := p.prepare(ctx, nil)
	if err != nil {
		return nil, err
	}
	if err := p.finish(ctx, l); err != nil {
		return nil, err
	}
	return p.view.Map, nil
}

// prepare does all that comes before the events. That includes the erasures, so that no erased identifier is ever stored.
func (p *pass) prepare(ctx context.Context, earlier *outcome) (*loader, error) {
	if err := p.begin(ctx); err != nil {
		return nil, err
	}
	if err := p.followFeatures(ctx); err != nil {
		return nil, err
	}
	l := newLoader(p, earlier)
	return l, l.each(ctx, l.backup.Tombstones, l.erase)
}

// finish loads the events, and tells the cluster that it has them.
func (p *pass) finish(ctx context.Context, l *loader) error {
	loadErr := l.loadEvents(ctx)
	if err := l.earlier.await(); err != nil {
		return err
	}
	p.report.Events += l.events
	if errors.As(loadErr, new(refusalError)) && p.wasPruned(ctx) {
		return errors.New("the backup let old files go while it was read")
	} else if loadErr != nil {
		return loadErr
	}
	if err := p.end(ctx, l); err != nil {
		return err
	}
	p.report.AsOf = time.UnixMilli(p.source.AsOf).UTC()
	p.Progress(p.report)
	return nil
}

// notYet is a refusal, unless the restore follows.
func (p *pass) notYet(format string, args ...any) error {
	if p.follows {
		return fmt.Errorf(format, args...)
	}
	return refuse(format, args...)
}

// look reads the backup and the cluster's map, and checks that they fit. It changes nothing.
func (p *pass) look(ctx context.Context) (err error) {
	p.backup, err = openBackup(ctx, p.Store)
	if errors.Is(err, fs.ErrNotExist) {
		return p.notYet(`there is no backup there, or it lacks its %s. An export is loaded by "velocity import"`, manifestName)
	} else if err != nil {
		return err
	}
	p.view, err = p.Cluster.View(ctx)
	switch p.source = p.backup.source(p.Store); {
	case err != nil:
		return err
	case p.backup.Fingerprint != p.view.Map.Fingerprint:
		return refuse("the backup comes from a cluster with another secret, so its keys would match nothing here")
	case p.backup.Whole == nil:
		return p.notYet(`the first "velocity backup" to that place hasn't ended`)
	case p.source.IsBlank():
		return p.notYet("the backup is of a standby that had yet to restore anything")
	}
	if err := p.backup.Whole.Note.Fits(p.view.Map.Features); err != nil {
		return refusalError{err}
	}
	return nil
}

// begin returns once the cluster flags what the backup shows it to lack.
func (p *pass) begin(ctx context.Context) error {
	p.markIfOwed(ctx)
	changed, err := p.change(ctx, control.CoverageChange{Begin: p.source})
	if changed && err == nil {
		p.view, err = awaitMap(ctx, p.Cluster, isFenced)
	}
	return err
}

// markIfOwed makes up for a promotion that couldn't reach the backup.
func (p *pass) markIfOwed(ctx context.Context) {
	m := p.view.Map
	if t := &m.Coverage; t.Standby == nil && t.PromotedPast == p.backup.ID && p.backup.mark.Term < t.Term {
		if err := p.backup.mark.replace(ctx, p.Store, coverage.Mark{By: m.ID, Term: t.Term, At: t.PromotedAt}); err != nil {
			p.Log.Warn(`the backup can't be told of this cluster's promotion, so run "velocity demote" on its source`, "error", err)
		}
	}
}

// change spares the cluster one that would change nothing.
func (p *pass) change(ctx context.Context, c control.CoverageChange) (changed bool, _ error) {
	c.Term, c.Life = p.view.Map.Coverage.Term, p.view.Map.Life()
	if next, err := control.ChangeCoverage(p.view.Map, c, p.view.Clock.Millis()); next == nil {
		return false, err
	}
	m, err := p.Cluster.ChangeCoverage(ctx, p.view.Map, c)
	if err == nil {
		p.view.Map = m
	}
	return true, err
}

// followFeatures gives a standby its source's features whenever those change. It waits only if events would be left out without them.
func (p *pass) followFeatures(ctx context.Context) (err error) {
	if p.file != p.backup.Features {
		if p.wanted, err = featurefile.Parse("the backup's feature file", []byte(p.backup.Features)); err != nil {
			return refusalError{err}
		}
		p.file = p.backup.Features
	}
	before := p.view.Map
	if !before.Coverage.TakesFeaturesOf(before.ID, p.source) {
		return nil
	}
	if digest := digestOf(p.file); before.Coverage.Standby.Features != digest {
		if _, err := before.LatestFeatures().Evolve(p.wanted); err != nil {
			return refuse("this standby can't take its source's features: %w", err)
		}
		if (before.Upcoming != nil || before.Features.Resharding()) && keepsAll(before.Features, p.wanted) {
			return nil // a later pass will
		}
		if p.view.Map, err = p.Cluster.FollowFeatures(ctx, before, p.file, digest); err != nil {
			return err
		}
		if isUntouched(before, p.view.Clock.Millis()) && !before.Features.Matches(p.wanted) {
			return p.startWithFeatures(ctx)
		}
	}
	if !keepsAll(p.view.Map.Features, p.wanted) {
		p.view, err = awaitMap(ctx, p.Cluster, func(m *cluster.Map) bool { return m.Upcoming == nil })
	}
	return err
}

// isUntouched reports that a standby has restored nothing, and knows of no gap.
func isUntouched(m *cluster.Map, now int64) bool {
	gaps := m.LatestFeatures().History().Gaps(now, false)
	return m.Coverage.Standby.AsOf == 0 && len(m.Coverage.Positions.Backups) == 0 && m.Coverage.GapsEnd() == 0 && gaps.Empty()
}

// startWithFeatures closes the gaps of the names that were just declared, since every event is still to come.
func (p *pass) startWithFeatures(ctx context.Context) (err error) {
	p.view, err = awaitMap(ctx, p.Cluster, func(m *cluster.Map) bool { return m.Upcoming == nil && !m.Features.Backfilling })
	if err == nil {
		p.view.Map, err = p.Cluster.TakeNote(ctx, control.Note{}, p.view.Map.Features.Version)
	}
	return err
}

// keepsAll reports whether a cluster with some definitions would keep all that others need of an event.
func keepsAll(defs, other *feature.Set) bool {
	return defs.Retention() >= other.Retention() && hasAll(defs.Types, other.Types) && hasAll(defs.Fields, other.Fields)
}

func (p *pass) wasPruned(ctx context.Context) bool {
	now, _, err := readManifest(ctx, p.Store)
	return err == nil && now.PrunedTo != p.backup.PrunedTo
}

// end tells the cluster what it has now, and first what the source itself lacked.
func (p *pass) end(ctx context.Context, l *loader) error {
	if !p.follows {
		if _, err := p.Cluster.Confirm(ctx, p.view.Map); err != nil {
			return err
		}
	}
	change := control.CoverageChange{End: p.source}
	m, hasNews := p.view.Map, l.events > 0 || l.leftOut || l.from == 0
	standby := m.Coverage.Standby
	// The gaps of a cluster's own follower are echoes of those that it may have closed since.
	if hasNews || standby != nil && (standby.Active != m.ID || m.Coverage.TakesFeaturesOf(m.ID, p.source)) {
		if err := p.noteGaps(ctx, l); err != nil {
			return err
		}
	}
	if hasNews || standby != nil {
		change.Positions = l.positions()
	}
	change.From = l.restoredFrom()
	if _, err := p.change(ctx, change); err != nil {
		return err
	}
	p.reached.Advance(l.life, l.position(p.backup.Round))
	return p.followClosing(ctx)
}

// followClosing closes a standby's gaps as far as an operator has closed its source's.
func (p *pass) followClosing(ctx context.Context) error {
	m := p.view.Map
	names := m.Features.History().MayClose(p.backup.Whole.Closed, m.Coverage.Positions.From, p.view.Clock.Millis())
	if len(names) == 0 || m.Upcoming != nil || m.Features.Backfilling || !m.Coverage.TakesFeaturesOf(m.ID, p.source) || !m.Features.Matches(p.wanted) {
		return nil
	}
	m, err := p.Cluster.TakeNote(ctx, control.Note{Only: names}, m.Features.Version)
	if err == nil {
		p.view.Map = m
	}
	return err
}

// noteGaps takes those of the source. What had expired there doesn't matter to a cluster that has restored it since.
func (p *pass) noteGaps(ctx context.Context, l *loader) (err error) {
	source, m := p.backup.Whole.Note, p.view.Map
	goesOn := l.goesOn()
	if goesOn {
		source.Gaps = p.backup.Whole.Lasting
	}
	note := source.For(m.Features, func(string) bool { return false })
	if goesOn && m.Coverage.TakesFeaturesOf(m.ID, p.source) { // no feature reads the names that only this cluster has
		note.Gaps = feature.Gaps{}
		note.Add(source.Gaps)
	}
	if l.leftOut {
		note.Add(feature.Gaps{Types: m.Features.GapsOfAll(l.oldest).Types})
	}
	if p.backup.ClusterID != m.ID && !control.HasGaps(m, note.Gaps, p.view.Clock.Millis()) {
		_, err = p.Cluster.TakeNote(ctx, note, 0)
	}
	return err
}

func digestOf(file string) string { return hashOf([]byte(file))[:16] }

func retentionOf(m *cluster.Map) int64 {
	return max(m.Features.Retention(), m.LatestFeatures().Retention())
}
