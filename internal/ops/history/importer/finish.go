package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/control"
)

// lastWordsFor is how long an import that has stopped tries to note its gaps.
const lastWordsFor = 10 * time.Second

var errNothingToComplete = errors.New("no row was loaded, so the history isn't marked complete")

// noteGapsSoFar covers the expired rows that a stopped import reports as done, since the user may not import them again.
func (r *run) noteGapsSoFar(ended context.Context, book *ledger) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ended), lastWordsFor)
	defer cancel()
	if err := r.sendNote(ctx, control.Note{Gaps: book.Gaps}, 0); err != nil {
		return fmt.Errorf("the cluster wasn't told what the rows so far leave out, so keep all the files in the next run: %w", err)
	}
	return nil
}

// finish tells the cluster what the import has left out or, if it was complete and without problems, filled in.
// After a refusal there is nothing to resume.
func (r *run) finish(ctx context.Context, book *ledger) (refusal, err error) {
	refusal = r.settleBlankFiles(book)
	completes := r.Complete && book.Totals.Problems() == 0
	switch flaw := book.Tally.flaw(); {
	case completes && book.Totals.Loaded == 0:
		completes, refusal = false, errNothingToComplete
	case completes && flaw != "":
		completes, refusal = false, fmt.Errorf("%w: %s", errPartialBackup, flaw)
	}
	note := control.Note{}
	if note.Add(book.Gaps); !completes && book.Origin.restores() {
		note.Add(r.timeSinceExport())
	}
	var version uint32
	if completes {
		version = r.cluster.Map.Features.Version
	}
	return refusal, r.sendNote(ctx, note, version)
}

var errPartialBackup = errors.New("the history isn't marked complete, since the backup isn't whole")

func (r *run) sendNote(ctx context.Context, note control.Note, completes uint32) error {
	if r.DryRun || note.Empty() && completes == 0 {
		return nil
	}
	m, err := r.sender.sendNote(ctx, note, completes)
	if err == nil {
		r.noted.Store(m)
	}
	return err
}
