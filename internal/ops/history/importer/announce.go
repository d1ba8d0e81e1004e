package importer

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/history/transfer"
)

// renewGapEvery leaves half of a restore's gap for the shards to take in the next.
const renewGapEvery = time.Duration(transfer.DatedAhead/2) * time.Millisecond

// An announcer tells the cluster of a restore, and of what exports' notes say, before any of their rows is stored.
// Jobs take turns at it in the order of the files.
type announcer struct {
	*run
	origin   origin      // of the rows so far, and of the files as far as their starts tell
	asOf     int64       // of the backup, as the cluster has been told
	searched bool        // the files, for a note
	restores atomic.Bool // the cluster has been told so
	err      error
}

// announce returns an error for a job that must not be sent, since it or an earlier one has failed.
func (a *announcer) announce(ctx context.Context, j *job) error {
	<-j.turn
	defer close(j.nextTurn)
	if a.err == nil {
		a.err = j.err
	}
	if a.err == nil {
		a.err = a.tell(ctx, j)
	}
	return a.err
}

func (a *announcer) tell(ctx context.Context, j *job) error {
	asOf := j.tally.AsOf
	if a.origin = max(a.origin, j.origin); (a.origin == unnamedExport || a.origin == thisCluster) && !a.searched {
		found, noted := a.searchOrigin(ctx)
		a.origin, asOf, a.searched = max(a.origin, found), max(asOf, noted), true
	}
	notes := j.notes
	if a.origin.restores() && (!a.restores.Swap(true) || asOf > a.asOf) {
		a.origin, a.asOf = anotherCluster, asOf // whatever later notes say
		begun := a.unfinishedRestore(asOf)
		for _, note := range notes { // so that shards take in one change, not two
			begun.Add(note.Gaps)
		}
		notes = append([]control.Note{begun}, notes...)
	}
	j.origin = a.origin
	for _, note := range notes {
		if err := a.sendNote(ctx, note, 0); err != nil {
			return err
		}
	}
	return nil
}

// renewGap keeps the end of a restore's gap ahead of the clock. Once stop returns, no such note is on its way.
func (a *announcer) renewGap(ctx context.Context) (stop func()) {
	stopped := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		ticker := time.NewTicker(cmp.Or(a.renewEvery, renewGapEvery))
		defer ticker.Stop()
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			if a.restores.Load() {
				_ = a.sendNote(ctx, control.Note{Gaps: a.timeSinceExport()}, 0) // the import's last note reports a lasting failure
			}
		}
	})
	return func() {
		close(stopped)
		wg.Wait()
	}
}

// unfinishedRestore is the note of a restore that may lack rows of its backup.
func (r *run) unfinishedRestore(asOf int64) control.Note {
	return control.Note{Gaps: r.timeSinceExport(), Restore: control.RestoreBegun, BackupAsOf: asOf}
}
