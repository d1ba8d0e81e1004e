package importer

import (
	"fmt"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/transfer"
)

// Without its number, a revision is a plain copy: the least amount would count, and a reversal would take nothing back.
// Any other field that is left out holds back the features that need it, but no gap could show this.

// checkRevisionsAreRead refuses to leave out the revision field.
func (r *run) checkRevisionsAreRead() error {
	if field := r.cluster.Map.Features.RevisionField(); field != nil && r.Reading.Source.IgnoresField(field.Name) {
		return fmt.Errorf("--ignore %s: that field numbers revisions, and without it the wrong copies would count", field.Name)
	}
	return nil
}

// checkRevisionsOf refuses an export whose revision field isn't loaded as one.
func (e *rowEncoder) checkRevisionsOf(note *transfer.ExportNote) error {
	own := e.defs.RevisionField()
	for name, kind := range note.Kinds {
		if kind == feature.RevisionKind && (own == nil || own.Name != e.source.LoadedName(name)) {
			return fmt.Errorf("the export's field %[1]s numbers revisions, and without it the wrong copies would count; "+
				"declare `%[1]s: revision` in the feature file, or pass --column %[1]s=FIELD if that has such a field", name)
		}
	}
	return nil
}
