package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
)

// lastWordsFor is how long an import that has stopped tries to note its gaps.
const lastWordsFor = 10 * time.Second

var (
	errBreak = errors.New("a shard has resumed after reboots meanwhile. If its disks went back to snapshots, " +
		"events that were loaded are lost, and no node can tell; load them all again")
	errNothingToComplete = errors.New("no row was loaded, so the history isn't marked complete")
	errFeaturesChanged   = errors.New("the history isn't marked complete, since the features changed during the import; run it again")
	errPartialBackup     = errors.New("the history isn't marked complete, since the backup isn't whole")
	errUncheckedBackup   = errors.New("the history isn't marked complete, since an earlier release wrote the backup, without totals that show it to be whole. " +
		`Its rows are loaded. If you trust it, or can do without what it lacks, run "velocity accept-loss"`)
	errPartialRestore = errors.New("the history isn't marked complete, since an earlier restore was stopped, or its backup wasn't shown to be whole. " +
		"Name that backup whole or a later one in this command too, with all its parts. " +
		`If there is none, or an earlier release wrote it, see "velocity accept-loss"`)
)

// lastWords ends an import that some error has stopped. Its rows so far count as loaded, unless the cluster says that they may be lost.
func (r *run) lastWords(ended context.Context, book *ledger, told *announcer, stop error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ended), lastWordsFor)
	defer cancel()
	err := errors.Join(stop, r.noteGapsSoFar(ctx, book, told))
	if mayBeLost(stop) {
		return err
	} else if lost := r.confirm(ctx, book); mayBeLost(lost) {
		return errors.Join(err, lost)
	}
	return err
}

// confirm returns nil if the cluster still has all the rows that it acknowledged.
func (r *run) confirm(ctx context.Context, book *ledger) error {
	if r.DryRun || book.Totals.Loaded == 0 {
		return nil
	}
	view, err := r.sender.Confirm(ctx, r.cluster.Map)
	if err != nil {
		return err
	}
	breaks, err := r.sender.Breaks(ctx, view.Map)
	if breaks.LastEnd() > r.lastBreak {
		return errBreak
	}
	return err
}

func mayBeLost(confirmed error) bool {
	return errors.Is(confirmed, transfer.ErrRiskAccepted) || errors.Is(confirmed, errBreak)
}

// noteGapsSoFar covers the expired rows that a stopped import reports as done, since the user may not import them again.
// The gap of a restore lasts until it stopped.
func (r *run) noteGapsSoFar(ctx context.Context, book *ledger, told *announcer) error {
	var note control.Note
	if told.restores.Load() {
		note = r.restoreNote(control.RestorePartial, book.age())
	}
	note.Add(r.gapsToRepeat(ctx, book))
	if err := r.sendNote(ctx, note, 0); err != nil {
		return fmt.Errorf("the cluster wasn't told what the rows so far leave out, so keep all the files in the next run: %w", err)
	}
	return nil
}

// finish tells the cluster what the import has left out or, if it was complete and without problems, filled in.
// After a refusal there is nothing to resume.
func (r *run) finish(ctx context.Context, book *ledger) (refusal, err error) {
	refusal = r.settleBlankFiles(book)
	all := book.Tally
	if book.Origin == thisCluster && all.Read.Rows > all.Written.Rows { // some that the survey didn't see
		book.Origin = anotherCluster
	}
	completes := r.Complete && book.Totals.Problems() == 0
	switch flaw := all.flaw(); {
	case completes && book.Totals.Loaded == 0:
		completes, refusal = false, errNothingToComplete
	case completes && flaw != "":
		completes, refusal = false, fmt.Errorf("%w: %s", errPartialBackup, flaw)
	case completes && all.Unchecked:
		completes, refusal = false, errUncheckedBackup
	}
	lost := r.confirm(ctx, book)
	if mayBeLost(lost) {
		completes, refusal = false, lost
	} else if lost != nil {
		return refusal, fmt.Errorf("the shards didn't confirm that they still have the rows: %w", lost)
	}
	if err := r.awaitErasures(ctx, book); err != nil {
		return refusal, err
	}
	if err := r.sendNote(ctx, r.lastNote(ctx, book, lost == nil), 0); err != nil || r.DryRun || !completes {
		return refusal, err
	}
	view, err := r.sender.View(ctx)
	if err != nil {
		return refusal, err
	}
	switch defs := view.Map.LatestFeatures(); {
	case view.Map.Risks() != r.cluster.Map.Risks():
		return transfer.ErrRiskAccepted, nil
	case !defs.Matches(r.cluster.Map.Features):
		return errFeaturesChanged, nil
	case defs.LacksBackupRows(view.Clock.Millis()) && !vouches(book, defs), lacksBackup(view):
		return errPartialRestore, nil
	default:
		note := control.Note{Imported: true, LifetimesFrom: defs.Lifetimes(book.Reach.of)}
		if note.Add(book.Gaps); book.Origin.restores() {
			note.Add(book.Reach.gapsLeft(view.Map))
		} else if book.Origin == ownRecords {
			note.Add(book.Reach.otherTables(defs, view.Clock.Millis()))
		}
		return refusal, r.sendNote(ctx, note, defs.Version)
	}
}

// awaitErasures comes before the end of a restore, which may make values ok.
func (r *run) awaitErasures(ctx context.Context, book *ledger) error {
	if r.DryRun || !book.Origin.restores() {
		return nil
	}
	return r.sender.AwaitErasures(ctx, r.Erasures)
}

// vouches reports that a complete import names a whole backup, and that no other restore has had a later note or row.
func vouches(book *ledger, defs *feature.Set) bool {
	return book.AsOf != 0 && book.AsOf >= defs.UnrestoredAsOf && book.age().latestRow >= defs.UnrestoredRow
}

// lastNote has the gaps of all the rows. That of a restore lasts until its end.
func (r *run) lastNote(ctx context.Context, book *ledger, kept bool) (note control.Note) {
	switch {
	case !book.Origin.restores():
	case kept && book.Tally.whole():
		note = r.restoreNote(control.RestoreWhole, book.age())
	default:
		note = r.restoreNote(control.RestorePartial, book.age())
	}
	note.Add(r.gapsToRepeat(ctx, book))
	return note
}

// gapsToRepeat leaves out those that the cluster has had, if someone may have closed them since.
func (r *run) gapsToRepeat(ctx context.Context, book *ledger) missing.Gaps {
	if r.DryRun || book.Gaps.Empty() {
		return book.Gaps
	}
	view, err := r.sender.View(ctx)
	if first := r.cluster.Map; err == nil && view.Map.Features.Settled > first.Features.Settled && view.Map.Risks() == first.Risks() {
		return book.unnoted
	}
	return book.Gaps
}

func (l *ledger) age() backupAge { return backupAge{l.AsOf, max(l.AsOf, l.Tally.LatestRow)} }

func (r *run) sendNote(ctx context.Context, note control.Note, completes uint32) error {
	if r.DryRun || note.Empty() && completes == 0 {
		return nil
	}
	m, err := r.sender.TakeNote(ctx, note, completes)
	if err == nil {
		r.noted.Store(m)
	}
	return err
}

// lacksBackup reports that some window reaches into a backup that "velocity restore" hasn't loaded to its end.
func lacksBackup(view current.View) bool {
	return slices.ContainsFunc(view.Map.Features.Features, func(f *feature.Feature) bool {
		return view.Map.Coverage.HasUntil(f.VouchedFrom(view.Clock.Millis())) == 0
	})
}
