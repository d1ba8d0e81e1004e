package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

// replicatedWithin is how long a following restore waits for a new file, since a bucket's replica gets them in any order.
const replicatedWithin = feature.Hour

// A Restore loads a backup into a cluster, which keeps how far that has come.
type Restore struct {
	Options
	Hasher *event.Hasher
	// Erasures says when those that it has loaded are in effect.
	Erasures transfer.ErasureCheck

	waveParts int // zero but in tests

	*command
	follows bool
	report  Report
	// reached is ahead of the cluster's positions while rounds bring nothing that it lacks.
	reached progress
	// decoded is the source's definitions as they were last read.
	decoded     *feature.Set
	decodedText string
	notedAsOf   int64 // the source's AsOf, when noteStandby last saw to it
	// needsTags says that a pass has been refused for some row, so that later ones needn't load all that comes before it again.
	needsTags atomic.Bool
}

// A progress is a position that holds for as long as the cluster has recorded an earlier one.
type progress struct {
	recorded int64
	region.Position
	life   uint64
	breaks region.Breaks
}

// Run loads what the cluster lacks. It returns the cluster's map, which says what it still does.
func (r *Restore) Run(ctx context.Context) (_ Report, m *cluster.Map, err error) {
	r.command = &command{Options: r.Options}
	err = r.persist(ctx, func() (err error) {
		if m, err = r.catchUp(ctx); errors.Is(err, errLoadAgain) || errors.Is(err, errNewBreak) {
			m, err = r.catchUp(ctx)
		}
		return err
	})
	return r.report, m, err
}

// A pass loads one state of the backup.
type pass struct {
	*Restore
	backup  opened
	source  *region.Source
	view    current.View
	life    uint64       // the cluster's, as the pass began
	resumes uint64       // likewise
	wanted  *feature.Set // the source's definitions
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
	if p.view.Map.Coverage.IsBlank() { // which it stays until it has its source's definitions, however often this is killed
		if err := p.followFeatures(ctx); err != nil {
			return nil, err
		}
	}
	if err := p.begin(ctx); err != nil {
		return nil, err
	}
	if err := p.followFeatures(ctx); err != nil {
		return nil, err
	}
	l, err := newLoader(ctx, p, earlier)
	if err != nil {
		return nil, err
	}
	return l, p.unlessLate(ctx, l.each(ctx, l.backup.Tombstones, l.erase))
}

// finish loads the events, and tells the cluster that it has them.
func (p *pass) finish(ctx context.Context, l *loader) error {
	loadErr := l.loadEvents(ctx)
	if err := l.earlier.await(); err != nil {
		return err
	}
	p.report.Events += l.events
	if rpc.ClassOf(loadErr) == rpc.Damaged && p.wasPruned(ctx) {
		return errors.New("the backup let old files go while it was read")
	} else if loadErr != nil {
		return p.unlessLate(ctx, loadErr)
	}
	if err := p.end(ctx, l); err != nil {
		return err
	}
	p.report.AsOf = time.UnixMilli(p.source.AsOf).UTC()
	p.Progress(p.report)
	return nil
}

// unlessLate returns an error as it is, but no refusal for a file that a following restore waits for.
func (p *pass) unlessLate(ctx context.Context, err error) error {
	missing, is := errors.AsType[missingError](err)
	if is && p.follows && (p.view.Clock.Millis()-missing.Round < replicatedWithin || !missing.isLost(ctx, p.Store)) {
		return missing
	}
	return err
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
	if err := p.backup.Whole.Note.Fits(p.view.Map.Features); err != nil && !p.view.Map.Coverage.IsBlank() {
		return rpc.Refuse(err)
	}
	p.life, p.resumes = p.view.Map.Incarnation(), p.view.Map.Resumes()
	return p.readDefinitions()
}

// begin returns once the cluster flags what the backup shows it to lack.
func (p *pass) begin(ctx context.Context) error {
	if err := p.settleRoles(ctx); err != nil {
		return err
	}
	lost, err := p.ownLostRounds(ctx)
	if err != nil {
		return err
	}
	changed, err := p.change(ctx, &control.BeginRestore{GoBack: p.reloadUnproven(), Source: *p.source, LostRounds: lost})
	if t := &p.view.Map.Coverage; err == nil && t.Fence.Wanted && (changed || t.IsRestoring() || t.HasUntil(0) == 0) {
		p.view, err = p.await(ctx, "the shards to flag what the cluster lacks, which follows any backfill or move of keys", isFenced)
	}
	return err
}

// change spares the cluster one that would change nothing.
func (p *pass) change(ctx context.Context, c control.CoverageChange) (changed bool, _ error) {
	c.GoBy(control.Basis{Term: p.view.Map.Coverage.Term, Incarnation: p.life, Resumes: p.resumes})
	if next, err := c.Apply(p.view.Map, p.view.Clock.Millis()); next == nil {
		return false, err
	}
	m, err := p.Cluster.Change(ctx, p.view.Map, c)
	if err == nil {
		p.view.Map = m
	}
	return true, err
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
	change := &control.EndRestore{Source: *p.source, HasErased: p.erasedBySource(), Topics: p.backup.Whole.Topics}
	change.AdvanceRestore = control.AdvanceRestore{From: l.had.From, Retention: l.retention, Trusted: l.had.Trusted, Loaded: l.events > 0}
	if err := l.noteGaps(ctx); err != nil {
		return err
	}
	erasedMore := !reflect.DeepEqual(new(l.backup.Erased), l.had.Find(l.tag, l.life).Erased)
	if erasedMore && p.mustAwaitErasures() {
		if err := p.Cluster.AwaitErasures(ctx, p.Erasures); err != nil {
			return err
		}
	}
	if l.events > 0 || erasedMore || l.leftOut || l.from == 0 || p.view.Map.Coverage.Standby != nil {
		if err := l.checkBreaks(ctx); err != nil {
			return err
		}
		change.Positions = l.positions()
	}
	if err := l.followGaps(ctx); err != nil { // before the backup can be claimed
		return err
	}
	if _, err := p.change(ctx, change); err != nil {
		return err
	}
	if change.Positions == nil {
		p.reached = l.progress(p.backup.Round)
	}
	return nil
}
