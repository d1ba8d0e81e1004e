package importer

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/ops/formats/source"
)

// A section is the rows of a CSV file that are read by one header.
type section struct {
	File   int
	Header int64 // its line
}

// A suspect is a rejected row that may be a header with unknown names, or end in one, as when files were joined.
// The rows below it could then pass every check and be in the wrong fields, so the first of them stops the import.
type suspect struct {
	In      section
	Problem string // empty for no suspect
}

// or keeps the first suspect of the latest section that has one.
func (s suspect) or(later suspect) suspect {
	if later.Problem == "" || s.Problem != "" && s.In == later.In {
		return s
	}
	return later
}

// allows returns an error if an event in a section stands below the suspect.
func (s suspect) allows(in section) error {
	if s.Problem == "" || s.In != in {
		return nil
	}
	return fmt.Errorf("%s\nThat line may hold the header of the rows below it, so none of them was loaded. "+
		"If it is only a bad row, pass --one-header. If files were joined, import them apart", s.Problem)
}

// watchForHeaders takes each row of a batch in turn, with the reason if it is rejected.
func (e *rowEncoder) watchForHeaders(j *job, path string, table *source.Table, row *source.Row, rejection error) error {
	if row.Header == 0 || e.rows.reading.OneHeader {
		return nil
	}
	in := section{j.at.File, row.Header}
	if rejection != nil && e.rows.mayHoldHeader(row) {
		j.suspect = j.suspect.or(suspect{in, fmt.Sprintf("%s:%d: %s", path, row.Number, e.withoutValues(table, rejection))})
		return nil
	}
	if j.firstEvent == (section{}) {
		j.firstEvent = in
	}
	return j.suspect.allows(in)
}

// mayHoldHeader is true unless the row has a time in its place, and too few cells to go on with a header,
// as the last row of a file without a last line end does.
func (r *rowReader) mayHoldHeader(row *source.Row) bool {
	at := slices.IndexFunc(r.columns, func(c column) bool { return c.Role == source.Time })
	if at < 0 || at >= len(row.Cells) || !r.times.IsTime(row.Cells[at]) {
		return true
	}
	fewestNames := 0
	for _, c := range r.columns {
		if c.Role == source.ID || c.Role == source.Type || c.Role == source.Time {
			fewestNames++
		}
	}
	return len(row.Cells) >= len(r.columns)+fewestNames-1 // the first name is part of the last cell
}
