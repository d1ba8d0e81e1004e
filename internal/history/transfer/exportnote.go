package transfer

import (
	"maps"

	"example.com/velocity/internal/cluster/control"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// An ExportNote is what a cluster that is restored from an export must know besides its events.
// Its gaps list every name that the source had declared, with 0 for a complete one.
type ExportNote struct {
	AsOf int64 `json:"as_of"`
	control.Note
}

// NewExportNote describes a log at some time. expired says that it has let some events go.
func NewExportNote(defs *feature.Set, tombstones event.TombstoneList, asOf int64, expired bool) ExportNote {
	gaps := defs.GapsOfAll(0)
	gaps.Add(defs.Gaps(asOf, expired))
	return ExportNote{asOf, control.Note{Gaps: gaps, Tombstones: tombstones}}
}

// For returns the note for a cluster with these definitions. A name that the source hadn't declared is lacking until the export.
func (n *ExportNote) For(defs *feature.Set) control.Note {
	gaps := defs.GapsOfAll(n.AsOf)
	maps.Copy(gaps.Fields, n.Fields)
	maps.Copy(gaps.Types, n.Types)
	note := control.Note{Tombstones: n.Tombstones}
	note.Add(gaps) // without the complete names
	return note
}
