package importer

import (
	"time"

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

// withTimeSinceExport widens gaps to now if the import is a restore, since the source may have taken events after its export.
// Only an export that is known to be this cluster's own is no restore.
func (r *run) withTimeSinceExport(gaps feature.Gaps, from origin) feature.Gaps {
	if from == ownRecords || from == thisCluster {
		return gaps
	}
	widened := feature.Gaps{Types: r.cluster.Map.Features.GapsOfAll(time.Now().UnixMilli() + r.skew).Types}
	widened.Add(gaps)
	return widened
}
