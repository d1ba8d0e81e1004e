package source

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/velocity/internal/model/feature"
)

// usualLength is how many cells of one length show that it is that of a kind of token.
const usualLength = 20

// A joinFinder looks for the headers of other lists in one. Below those, cells would be taken for another field's.
type joinFinder struct {
	Options
	fields []feature.Field
	ends   []lastCell // of each row
}

type lastCell struct {
	text string
	bare bool // it has no quotes
	line int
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

// checkEnds refuses a cell that may have run on into a header, as the last of a file without a last line end does.
//
// Of many random tokens, some end in a name by chance. Those are as long as the others, which a token with a name added isn't.
func (f *joinFinder) checkEnds() error {
	ofLength := map[int]int{}
	for _, cell := range f.ends {
		ofLength[len(cell.text)]++
	}
	for i, cell := range f.ends {
		var above, below string
		if i > 0 {
			above = f.ends[i-1].text
		}
		if i+1 < len(f.ends) {
			below = f.ends[i+1].text
		}
		usual := len(above) == len(cell.text) && ofLength[len(cell.text)] >= usualLength
		folded := fold(cell.text)
		runsInto := func(field feature.Field) bool {
			name := fold(field.Name)
			if !cell.bare {
				name = `"` + name // where one cell's last quote meets the next one's first
			}
			return strings.HasSuffix(folded, name) && !hasRandomCase(cell.text, field.Name) && mayHead(field, folded, below) &&
				(!usual || ofLength[len(cell.text)-len(name)] > 0)
		}
		if cell.bare && (strings.Contains(cell.text, byteOrderMark) || f.beginsTable(above, cell.text, below)) || slices.ContainsFunc(f.fields, runsInto) {
			return fmt.Errorf("line %d may end in the header of a joined file; give each file by itself, or put the cell in quotes", cell.line)
		}
	}
	return nil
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

// hasRandomCase reports whether a cell ends in a short name as no header spells it, such as BiN. A longer one may be eMail.
func hasRandomCase(cell, name string) bool {
	const short = 4
	spellings := []string{name[1:], strings.ToLower(name[1:]), strings.ToUpper(name)}
	return len(name) <= short && !slices.ContainsFunc(spellings, func(end string) bool { return strings.HasSuffix(strings.TrimSpace(cell), end) })
}

// mayHead reports whether a field's name can be a header at the end of one cell and above another, which is empty if there is none.
func mayHead(field feature.Field, cell, below string) bool {
	switch {
	case strings.Contains(cell, "@") && strings.HasSuffix(cell, "."+fold(field.Name)): // as in example.net
		return false
	case field.Type == feature.IP:
		return slices.ContainsFunc(partsOf(below), func(part string) bool { return net.ParseIP(strings.TrimSpace(part)) != nil })
	}
	return isListed(field)
}

func partsOf(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune(separators, r) })
}
