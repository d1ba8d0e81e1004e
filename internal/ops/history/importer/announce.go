package importer

import (
	"context"
	"sync/atomic"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/history/transfer"
)

// An announcer tells the cluster of a restore, and of what exports' notes say, before any of their rows is stored.
// Jobs take turns at it in the order of the files.
type announcer struct {
	*run
	source   provenance  // by the survey, and by the rows so far
	undated  int64       // the time of the latest exported row that has come while no note is known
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
	told, notes := a.source, j.notes
	a.source.add(provenance{j.origin, j.tally.AsOf})
	undated := a.source.Origin == unnamedExport && j.tally.LatestRow > a.undated
	if a.source.Origin.restores() && (!a.restores.Swap(true) || a.source.AsOf > told.AsOf || undated) {
		begun := a.restoreNote(control.RestoreBegun, a.source.AsOf)
		if undated {
			begun.Undated, begun.LatestRow, a.undated = true, j.tally.LatestRow, j.tally.LatestRow
		}
		notes = append([]control.Note{begun}, notes...)
	}
	if a.restores.Load() {
		j.origin = anotherCluster // whatever later notes say
	}
	for _, note := range notes {
		if err := a.sendNote(ctx, note, 0); err != nil {
			return err
		}
	}
	return nil
}

// restoreNote has the gap of a restore: until now the source may have taken events, and some may be dated ahead.
func (r *run) restoreNote(stage control.Restore, backupAsOf int64) control.Note {
	note := control.Note{Restore: stage, Import: r.restoreName(), BackupAsOf: backupAsOf}
	note.Types = r.cluster.Map.Features.GapsOfAll(r.cluster.Clock.Millis() + transfer.DatedAhead).Types
	return note
}
