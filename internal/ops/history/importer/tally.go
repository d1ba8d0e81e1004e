package importer

import (
	"fmt"

	"example.com/velocity/internal/ops/history/transfer"
)

// A tally compares the exported rows that an import has read with what their notes say was written.
type tally struct {
	Read, Written transfer.Total
	Starts, Ends  int  // notes without a total, and with one
	Uncounted     bool // some export is of a release that wrote no totals
	Selection     bool
}

func tallyOf(note transfer.ExportNote) tally {
	switch {
	case note.Total != nil:
		return tally{Written: *note.Total, Ends: 1, Selection: note.Selection}
	case note.Counted:
		return tally{Starts: 1, Selection: note.Selection}
	}
	return tally{Uncounted: true}
}

func (t *tally) add(more tally) {
	t.Read.Add(more.Read)
	t.Written.Add(more.Written)
	t.Starts, t.Ends = t.Starts+more.Starts, t.Ends+more.Ends
	t.Uncounted, t.Selection = t.Uncounted || more.Uncounted, t.Selection || more.Selection
}

// flaw says why the rows aren't all those of their backups, or is empty.
func (t *tally) flaw() string {
	switch {
	case t.Selection:
		return "it is a selection by --id-prefix"
	case t.Starts > t.Ends:
		return "its last row is missing, as when an export or a copy is cut short"
	case t.Read.Rows > 0 && t.Ends == 0 && !t.Uncounted:
		return "its first and last rows are missing, which have its export_note"
	case t.Read.Rows < t.Written.Rows || t.Read.Rows > t.Written.Rows && !t.Uncounted:
		return fmt.Sprintf("it was written with %d rows, and %d came", t.Written.Rows, t.Read.Rows)
	case t.Read != t.Written && !t.Uncounted:
		return "some of its rows are missing or changed, though their number is right"
	}
	return ""
}
