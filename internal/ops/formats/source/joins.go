package source

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/velocity/internal/model/feature"
)

// A joinFinder looks for the headers of other lists in one. Below those, cells would be taken for another field's.
type joinFinder struct {
	Options
	fields []feature.Field
	ends   []lastCell // of each row
}

type lastCell struct {
	text        string
	bare        bool // it has no quotes
	belowHeader bool
	line        int64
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

// check refuses a list in which a file without a last line end may have run on into a header.
// Nothing in the bytes tells the cell giftcard from gift and the header card.
// One random token in a thousand ends in ip, so the name of such a field also takes an address below it.
func (f *joinFinder) check() error {
	var first, count int64
	var aboveAnIP bool
	for i, cell := range slices.Backward(f.ends) {
		endsFile := i == len(f.ends)-1 || f.ends[i+1].belowHeader // so the joined list may be empty
		endsInHeader := slices.ContainsFunc(f.fields, func(field feature.Field) bool {
			return isListed(field) && (field.Type != feature.IP || aboveAnIP || endsFile) && cell.endsIn(field.Name)
		})
		if endsInHeader || cell.bare && (strings.Contains(cell.text, byteOrderMark) || f.beginsTable(f.textAt(i-1), cell.text, f.textAt(i+1))) {
			first, count = cell.line, count+1
		}
		aboveAnIP = aboveAnIP || net.ParseIP(strings.TrimSpace(cell.text)) != nil
	}
	if count == 0 {
		return nil
	}
	return fmt.Errorf("line %d may end in the header of a joined file (such lines: %d); give each file by itself, or pass --one-header if it is one list", first, count)
}

func (f *joinFinder) textAt(row int) string {
	if row < 0 || row >= len(f.ends) {
		return ""
	}
	return f.ends[row].text
}

func (c lastCell) endsIn(name string) bool {
	stem, found := strings.CutSuffix(fold(c.text), fold(name))
	stem = strings.TrimSuffix(stem, "fields.")
	isDomain := strings.Contains(stem, "@") && strings.HasSuffix(stem, ".") // as in example.net
	return found && !isDomain && (c.bare || strings.HasSuffix(stem, `"`))   // where one cell's last quote meets the next one's first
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
