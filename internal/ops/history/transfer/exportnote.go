package transfer

import (
	"maps"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

// An ExportNote is what a cluster that is restored from an export must know besides its events.
// Its gaps list every event type that the source had declared, with 0 for a complete one.
type ExportNote struct {
	ClusterID string            `json:"cluster_id,omitempty"` // of the source; older exports lack it
	AsOf      int64             `json:"as_of"`
	Kinds     map[string]string `json:"kinds"` // of the fields
	control.Note
}

// NewExportNote describes a log at some time. expired says that it has let some events go.
func NewExportNote(m *cluster.Map, asOf int64, expired bool) ExportNote {
	defs := m.Features
	gaps := feature.Gaps{Types: defs.GapsOfAll(0).Types}
	gaps.Add(defs.Gaps(asOf, expired))
	kinds := map[string]string{}
	for _, field := range defs.Fields {
		kinds[field.Name] = field.Kind()
	}
	return ExportNote{m.ID, asOf, kinds, control.Note{Gaps: gaps, Tombstones: m.Tombstones}}
}

// For returns the note for a cluster with these definitions. A name is lacking until the export if the source hadn't
// declared it, or as another kind, or if the import ignores it.
func (n *ExportNote) For(defs *feature.Set, ignores func(field string) bool) control.Note {
	gaps := defs.GapsOfAll(n.AsOf)
	for _, field := range defs.Fields {
		if n.Kinds[field.Name] == field.Kind() && !ignores(field.Name) {
			gaps.Fields[field.Name] = n.Fields[field.Name]
		}
	}
	maps.Copy(gaps.Types, n.Types)
	note := control.Note{Tombstones: n.Tombstones}
	note.Add(gaps) // without the complete names
	return note
}
