package source

import (
	"fmt"
	"slices"
	"strings"
)

// checkOptions refuses an option that the file's format doesn't take, since its user expects other values than would load.
// A folder's value is read like a CSV cell, so an option applies to any file that is partitioned by a column which needs it.
func (f *File) checkOptions(o Options, table []Folder) error {
	_, isParquet := f.rows.(*parquetReader)
	_, isJSON := f.rows.(*lineReader)
	if !isParquet && !isJSON || f.Blank() {
		return nil
	}
	inFolder := func(needs func(Folder) bool) bool { return slices.ContainsFunc(table, needs) }
	isNull := func(f Folder) bool { return slices.Contains(o.Cells.Null, strings.TrimSpace(f.Value)) }
	isPadded := func(f Folder) bool { return f.Value != strings.TrimSpace(f.Value) }
	isGrouped := func(f Folder) bool { return strings.Contains(f.Value, o.Cells.Thousands) }
	isNumber := func(f Folder) bool { return slices.Contains(o.AsNumber, f.Role) }
	var option string
	switch {
	case len(o.Cells.Null) > 0 && !inFolder(isNull):
		option = "--null"
	case o.Cells.Trim && !inFolder(isPadded):
		option = "--trim"
	case isParquet && o.Encoding != "":
		option = "--encoding"
	case len(o.AsNumber) > 0 && (f.isParquetExport() || isJSON && !inFolder(isNumber)):
		option = "--as-number"
	case isJSON && o.Cells.Thousands != "" && !inFolder(isGrouped):
		option = "--thousands"
	case o.Backslashes:
		option = "--backslash-escapes"
	default:
		return nil
	}
	return fmt.Errorf("%s doesn't apply to this file, since Parquet and JSON Lines are taken as written; import it in a command without that option", option)
}

func (f *File) isParquetExport() bool {
	return slices.ContainsFunc(f.FixedColumns(), func(c Column) bool { return c.Role == Hashed })
}

// UnusedRenames returns the keys of Rename that name none of the columns, in order.
func (o Options) UnusedRenames(columns []Column) (unused []string) {
	for from := range o.Rename {
		if !slices.ContainsFunc(columns, func(c Column) bool { return fieldName(c.Name) == fieldName(from) }) {
			unused = append(unused, from)
		}
	}
	slices.Sort(unused)
	return unused
}

// CheckRenames refuses two renames of one column.
func (o Options) CheckRenames() error {
	seen := map[string]string{}
	for from := range o.Rename {
		if other, twice := seen[fieldName(from)]; twice {
			return fmt.Errorf("--column %s and --column %s name the same column", min(from, other), max(from, other))
		}
		seen[fieldName(from)] = from
	}
	return nil
}

// OptionRole says what an option means by a name, which may be a column's or its field's.
func (o Options) OptionRole(name string) (Role, error) {
	asColumn, _ := o.Role(name)
	asField, _ := Options{Fields: o.Fields}.Role(name)
	for from := range o.Rename {
		switch role, _ := o.Role(from); {
		case role != asField || asField == Ignored:
		case asColumn == asField || asColumn == Ignored:
			return asField, nil
		default:
			return Ignored, fmt.Errorf("that may be the column which is read as %s, or the field that %s is read as; "+
				"pass one of these two names", o.Name(asColumn), from)
		}
	}
	return asColumn, nil
}
