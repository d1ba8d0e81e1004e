package importer

import (
	"context"

	"example.com/velocity/internal/control"
)

// An announcer tells the cluster of a restore, and of what exports' notes say, before any of their rows is stored.
// Jobs take turns at it in the order of the files.
type announcer struct {
	*run
	origin   origin // of the rows so far
	searched bool   // the files, for a note
	restores bool   // the cluster has been told so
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
	if a.origin = max(a.origin, j.origin); a.origin == unnamedExport && !a.searched {
		a.origin, a.searched = max(a.origin, a.searchOrigin(ctx)), true
	}
	notes := j.notes
	if a.origin.restores() && !a.restores {
		a.origin, a.restores = anotherCluster, true // whatever later notes say
		begun := control.Note{Gaps: a.timeSinceExport(), Restore: control.RestoreBegun}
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
