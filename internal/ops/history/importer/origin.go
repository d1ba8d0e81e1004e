package importer

import (
	"errors"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/history/transfer"
)

// An origin says where rows come from. Rows of several origins have the greatest.
type origin uint8

const (
	ownRecords    origin = iota // the user's, and no export
	unnamedExport               // rows that are hashed already, or an export without rows, and so far no note
	thisCluster
	anotherCluster // or one that the note doesn't name
)

func originOf(note transfer.ExportNote, clusterID string) origin {
	if note.ClusterID == clusterID {
		return thisCluster
	}
	return anotherCluster
}

// An EmptyFile says what a blank file stands for. An export without events is one, and can't be told from any other.
type EmptyFile string

// Without either, an import that has a blank file and no row is refused.
const (
	EmptyIsBackup  EmptyFile = "backup"
	EmptyIsSkipped EmptyFile = "skip"
)

var errMayBeBackup = errors.New("the input is empty, as is the backup of a cluster without events. " +
	"Pass --empty backup to restore it, which flags the time since, or --empty skip if there is just nothing to load")

// settleBlankFiles is called once all files have been read.
func (r *run) settleBlankFiles(book *ledger) error {
	switch {
	case r.sawBlank && r.Empty == EmptyIsBackup:
		book.Origin = anotherCluster
	case r.sawBlank && r.Empty != EmptyIsSkipped && book.Totals.Rows == 0 && book.Origin == ownRecords:
		return errMayBeBackup
	}
	return nil
}

// withTimeSinceExport widens gaps to now if the import is a restore, since the source may have taken events after its export.
// Only an export that is known to be this cluster's own is no restore.
func (r *run) withTimeSinceExport(gaps feature.Gaps, from origin) feature.Gaps {
	if from == ownRecords || from == thisCluster {
		return gaps
	}
	widened := feature.Gaps{Types: r.cluster.Map.Features.GapsOfAll(r.cluster.Clock.Millis()).Types}
	widened.Add(gaps)
	return widened
}
