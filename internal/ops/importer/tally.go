package importer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/transfer"
)

// A tally compares the exported rows that an import has read with what their notes say was written.
type tally struct {
	Read, Written transfer.Checksums
	Starts, Ends  int   // notes without a total, and with one
	Unpaired      int64 // the as_of of first notes, less that of the last notes which follow one
	Uncounted     bool  // some export is of a release that wrote no totals
	Unchecked     bool  // or none of its types and fields
	Altered       bool  // options leave out or rename a field that some row has
	Selection     bool
	AsOf          int64 // of the newest export of another cluster
	LatestRow     int64 // its time
}

func tallyOf(note transfer.ExportNote, o source.Options) tally {
	t := tally{Selection: note.Selection, Unchecked: !note.CoversContent()}
	switch {
	case note.Total != nil:
		t.Ends = 1
		t.Written, t.Altered = note.Total.As(o.LoadedName)
		if note.Total.Rows > 1 { // or else it has no other note
			t.Unpaired = -note.AsOf
		}
	case note.Counted:
		t.Starts, t.Unpaired = 1, note.AsOf
	default:
		t.Uncounted = true
	}
	return t
}

// checksumsOf sums up an exported row as it is loaded, so without the fields that have warnings.
func checksumsOf(defs *feature.Set, e *intake.Event, warnings []intake.Warning) transfer.Checksums {
	row := transfer.NewRowSum(e.ID, e.Type, e.Time.UnixMilli())
	for _, f := range e.Fields {
		if f != intake.Text(f.Name(), "") && !slices.ContainsFunc(warnings, func(w intake.Warning) bool { return w.Field == f.Name() }) {
			row.AddField(f.Name(), asExported(defs, f))
		}
	}
	return row.Checksums()
}

// asExported undoes another tool's way of writing an integer, such as 1299.0.
func asExported(defs *feature.Set, f intake.Field) string {
	if number, declared := defs.FieldNumber(f.Name()); declared && isAmount(defs, source.Role(number)) {
		if whole, ok := intake.ParseWhole(strings.TrimSpace(f.Written())); ok {
			return strconv.FormatInt(whole, 10)
		}
	}
	return f.Written()
}

func (t *tally) add(more tally) {
	t.Read.Add(more.Read)
	t.Written.Add(more.Written)
	t.Starts, t.Ends, t.Unpaired = t.Starts+more.Starts, t.Ends+more.Ends, t.Unpaired+more.Unpaired
	t.Uncounted, t.Selection = t.Uncounted || more.Uncounted, t.Selection || more.Selection
	t.Unchecked, t.Altered = t.Unchecked || more.Unchecked, t.Altered || more.Altered
	t.AsOf, t.LatestRow = max(t.AsOf, more.AsOf), max(t.LatestRow, more.LatestRow)
}

// whole reports that totals show the rows to be those of their backups, all and unchanged.
func (t tally) whole() bool { return t.flaw() == "" && !t.Unchecked }

// flaw says what shows that they aren't, or is empty.
func (t tally) flaw() string {
	switch {
	case t.Selection:
		return "it is a selection by --id-prefix, --since or --until"
	case t.Starts > t.Ends:
		return "its last row is missing, as when an export or a copy is cut short"
	case t.Uncounted: // its rows can't be told from those that have totals
		return ""
	case t.Read.Rows > 0 && t.Ends == 0:
		return "its first and last rows are missing, which have its export_note"
	case t.Read.Rows != t.Written.Rows:
		return fmt.Sprintf("it was written with %d rows, and %d came", t.Written.Rows, t.Read.Rows)
	case !t.Read.SameIDs(t.Written):
		return "some of its rows are missing or changed, though their number is right"
	case t.Unpaired != 0: // a newer export begins with an older one's rows, so the totals don't show this
		return "its first and last rows don't have the notes of the same export"
	case !t.Unchecked && (t.Read.Values != t.Written.Values || !t.Altered && t.Read.Content != t.Written.Content):
		return "a field or a type of some rows was removed, added or changed"
	}
	return ""
}
