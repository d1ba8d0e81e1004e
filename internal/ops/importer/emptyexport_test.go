package importer

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestAParquetExportWithoutRowsIsKnownByItsNote(t *testing.T) {
	t.Parallel()
	own, other := historytest.Start(t, "secret"), historytest.Start(t, "secret")
	backup := exported(t, own, export.Options{Format: export.Parquet})
	if rows := must.Get(parquet.OpenFile(strings.NewReader(backup), int64(len(backup)))).NumRows(); rows != 0 {
		t.Errorf("the export has %d rows", rows)
	}
	for _, c := range []*historytest.Cluster{own, other} {
		if report, err := Run(t.Context(), optionsFor(t, c, backup)); err != nil || report.Rows != 0 || waits(t, c) != (c == other) {
			t.Errorf("in its source: %v; got %+v, %v, and the hour waits: %v", c == own, report, err, waits(t, c))
		}
	}
}

// emptyOlderBackup has an export's column of notes, and neither a row nor a note.
func emptyOlderBackup(t *testing.T) string {
	t.Helper()
	type row struct {
		ID   string `parquet:"id"`
		Type string `parquet:"type"`
		Time string `parquet:"time"`
		Note string `parquet:"export_note"`
	}
	var backup strings.Builder
	must.Succeed(t, parquet.Write(&backup, []row{}))
	return backup.String()
}

func TestAParquetExportWithoutRowsOrNoteIsABackupUnlessSkipped(t *testing.T) {
	t.Parallel()
	for _, empty := range []EmptyFile{"", EmptyIsBackup, EmptyIsSkipped} {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, emptyOlderBackup(t))
		o.Empty = empty
		if _, err := Run(t.Context(), o); err != nil || waits(t, c) == (empty == EmptyIsSkipped) {
			t.Errorf("with --empty %q, got %v, and the hour waits: %v", empty, err, waits(t, c))
		}
	}
}

func TestAnOwnExportHidesNoEmptyBackupWithoutANote(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	if must.Get(Run(t.Context(), optionsFor(t, c, emptyOlderBackup(t), exported(t, c, export.Options{})))); !waits(t, c) {
		t.Error("the time since the backup is no gap")
	}
}
