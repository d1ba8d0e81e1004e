package source

import (
	"slices"

	"github.com/parquet-go/parquet-go"
)

// noteInFooter returns the row that an export without rows keeps among its footer's keys, if this is one.
// A tool may copy those keys to a file that has other rows.
func noteInFooter(file *parquet.File, table *Table) []Row {
	if slices.ContainsFunc(file.RowGroups(), func(g parquet.RowGroup) bool { return g.NumRows() > 0 }) {
		return nil
	}
	cells := make([]string, len(table.Columns))
	for i, c := range table.Columns {
		if c.Role == Hashed || c.Role == Note {
			cells[i], _ = file.Lookup(c.Name)
		}
	}
	if !slices.ContainsFunc(cells, hasText) {
		return nil
	}
	return []Row{{Number: 1, Cells: cells}}
}

// HasNoteColumn reports whether this is a Parquet file that an export wrote, which shows even if it has no rows.
func (f *File) HasNoteColumn() bool {
	r, ok := f.rows.(*parquetReader)
	return ok && slices.ContainsFunc(r.table.Columns, func(c Column) bool { return c.Role == Note })
}
