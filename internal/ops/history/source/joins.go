package source

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/velocity/internal/model/feature"
)

// A Join is another reading of a row whose last cell ends in a field's name: that a file without a last line end has run on into a header.
type Join struct {
	Row   int    // in its List
	Stem  string // the cell without the name
	Field feature.Field
}

// A joinFinder looks for the headers of other lists in one. Below those, cells would be taken for another field's.
type joinFinder struct {
	Options
	fields []feature.Field
	ends   []lastCell // of each row
}

type lastCell struct {
	text string
	bare bool // it has no quotes
	line int64
}

// isHeader reports whether a row has the name of an identifier, or nothing but names.
func (f *joinFinder) isHeader(cells []string) bool {
	onlyNames := true
	for _, cell := range cells {
		role, _ := f.Role(cell)
		if role >= 0 && isListed(f.fields[role]) {
			return true
		}
		onlyNames = onlyNames && role != Ignored
	}
	return onlyNames
}

// isListed reports whether a list can have a field's values.
func isListed(field feature.Field) bool {
	return field.Type == feature.Key || field.Type == feature.Email || field.Type == feature.IP
}

// JoinError is for a line that may end in a header.
func JoinError(line int64) error {
	return fmt.Errorf("line %d may end in the header of a joined file; give each file by itself, or put the cell in quotes", line)
}

// joins returns an error instead if a cell has more signs of one than a name at its end.
func (f *joinFinder) joins() (joins []Join, _ error) {
	for i, cell := range f.ends {
		var above, below string
		if i > 0 {
			above = f.ends[i-1].text
		}
		if i+1 < len(f.ends) {
			below = f.ends[i+1].text
		}
		if cell.bare && (strings.Contains(cell.text, byteOrderMark) || f.beginsTable(above, cell.text, below)) {
			return nil, JoinError(cell.line)
		}
		folded := fold(cell.text)
		for _, field := range f.fields {
			switch name := fold(field.Name); {
			case !isListed(field) || !strings.HasSuffix(folded, name):
			case strings.HasSuffix(folded, `"`+name): // where one cell's last quote meets the next one's first
				return nil, JoinError(cell.line)
			case strings.Contains(folded, "@") && strings.HasSuffix(folded, "."+name): // as in example.net
			case cell.bare:
				text := []rune(strings.TrimRightFunc(cell.text, unicode.IsSpace))
				joins = append(joins, Join{i, string(text[:len(text)-utf8.RuneCountInString(name)]), field})
			}
		}
	}
	return joins, nil
}

// beginsTable reports whether a cell may hold a header with another separator. A key such as email|5f7c is none.
func (f *joinFinder) beginsTable(above, cell, below string) bool {
	parts := partsOf(cell)
	if len(partsOf(above)) != 1 || len(parts) < 2 || len(partsOf(below)) < 2 || strings.ContainsAny(cell[len(parts[0]):], "0123456789") {
		return false
	}
	return f.isHeader(parts) || slices.ContainsFunc(f.fields, func(field feature.Field) bool {
		return isListed(field) && strings.HasSuffix(fold(parts[0]), fold(field.Name))
	})
}

func partsOf(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune(separators, r) })
}
