package source

import "slices"

// HasNoteColumn reports whether this is a Parquet file that an export wrote, which shows even if it has no rows.
func (f *File) HasNoteColumn() bool {
	r, ok := f.rows.(*parquetReader)
	return ok && slices.ContainsFunc(r.table.Columns, func(c Column) bool { return c.Role == Note })
}
