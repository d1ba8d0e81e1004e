package importer

import (
	"cmp"
	"context"
	"sync/atomic"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/region"
)

// An announcer tells the cluster of a restore, and of what exports' notes say, before any of their rows is stored.
// Jobs take turns at it in the order of the files, so it also stops those below a suspect row.
type announcer struct {
	*run
	source   provenance  // by the survey, and by the rows so far
	told     backupAge   // what the cluster knows of that
	restores atomic.Bool // the cluster has been told so
	suspect  suspect     // among the rows so far
	err      error
	gaps     gapNotes // these need no turn
}

// A backupAge is what some exported rows tell of how recent their backup is.
type backupAge struct{ asOf, latestRow int64 }

func newAnnouncer(r *run, book *ledger) *announcer {
	return &announcer{run: r, source: book.provenance, suspect: book.Suspect}
}

// announce returns an error for a job that must not be sent, since it or an earlier one has failed.
func (a *announcer) announce(ctx context.Context, j *job) error {
	<-j.turn
	defer close(j.nextTurn)
	if a.err == nil {
		a.err = cmp.Or(a.suspect.allows(j.firstEvent), j.err)
		a.suspect = a.suspect.or(j.suspect)
	}
	if a.err == nil {
		a.err = a.tell(ctx, j)
	}
	return a.err
}

func (a *announcer) tell(ctx context.Context, j *job) error {
	if j.origin == thisCluster && a.source.Origin != thisCluster { // no survey has found its totals to add up
		j.origin = anotherCluster
	}
	a.source.add(provenance{j.origin, j.tally.AsOf})
	notes := j.notes
	age := backupAge{a.source.AsOf, max(a.told.latestRow, a.source.AsOf, j.tally.LatestRow)}
	if a.source.Origin.restores() && (!a.restores.Load() || age != a.told) {
		begun := a.restoreNote(control.RestoreBegun, age)
		a.told, begun.Again = age, a.restores.Swap(true)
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
func (r *run) restoreNote(stage control.Restore, age backupAge) control.Note {
	note := control.Note{Restore: stage, Import: r.name, Run: r.id, BackupAsOf: age.asOf, LatestRow: age.latestRow}
	note.Types = r.cluster.Map.Features.GapsOfAll(r.cluster.Clock.Millis() + region.DatedAhead).Types
	return note
}
