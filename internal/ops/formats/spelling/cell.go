package spelling

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
)

// Cells says what a table's text leaves open. Errors never quote a cell.
type Cells struct {
	Null      []string // texts that mean "absent", besides the empty one
	Trim      bool     // spaces around a value are not part of it
	Thousands string   // what separates groups of three digits
	Verbatim  bool     // text that looks like an exporter's doing is a real value
}

// A Column reads the cells of one column.
type Column struct {
	Cells
	Name     string // by which an option names it
	Exact    bool   // its values are compared as they are spelled
	AsNumber bool   // its ids, keys or labels are numbers, so 43.00 is 43
}

var (
	zeroFraction = regexp.MustCompile(`^(-?\d+)[.,]0+$`)
	scientific   = regexp.MustCompile(`^-?\d(?:[.,]\d+[eE][+-]?|[eE][+-])\d{1,3}$`) // 1e5 may be hexadecimal
)

// Clean returns a cell's value, which is empty if it is absent.
func (c *Column) Clean(cell string) (string, error) {
	trimmed := strings.TrimSpace(cell)
	switch {
	case slices.Contains(c.Null, trimmed):
		return "", nil
	case !c.Verbatim && standsForNothing(trimmed):
		hint := fmt.Sprintf("%s may mean that there is no value; pass --null '%[1]s' if so", trimmed)
		if c.Exact {
			hint += fmt.Sprintf(", or --as-text %s if live events send it too", c.Name)
		}
		return "", errors.New(hint)
	case c.Trim:
		return trimmed, nil
	}
	return cell, nil
}

// standsForNothing knows what common tools write in place of a missing value.
func standsForNothing(text string) bool {
	switch text {
	case "NULL", "Null", "null", "(null)", "(NULL)", "<null>", "<NULL>", "[NULL]", "[null]", `\N`, `\\N`, "ᴺᵁᴸᴸ", // databases
		"NA", "<NA>", "NaN", "nan", "-nan", "NAN", "NaT", ".", "?", // statistics and data frames
		"None", "nil", "<nil>", "undefined", // languages
		"N/A", "n/a", "-", "--", "(blank)", "#N/A", "#NULL!", "#VALUE!", "#REF!", "#NAME?", "#NUM!", "#DIV/0!", "#ERROR!": // spreadsheets
		return true
	}
	return false
}

// Key reads a clean value of which any other spelling is another id, key or label.
func (c *Column) Key(value string) (string, error) {
	if value == "" || c.Verbatim && !c.AsNumber {
		return value, nil
	}
	switch {
	case value != strings.TrimSpace(value):
		return "", fmt.Errorf("the value has spaces around it; pass --trim, or --as-text %s if live events send them too", c.Name)
	case strings.HasPrefix(value, `="`) || value[0] == '\'':
		return "", errors.New("the value is written as a spreadsheet's formula or quoted text; export it plainly")
	case value[0] > '9' || isDigits(value) || strings.Trim(value, "0123456789.,eE+-\u00a0\u202f"+c.Thousands) != "":
		return value, nil
	}
	return c.numericKey(value)
}

func (c *Column) numericKey(value string) (string, error) {
	plain, _ := ungroup(value, c.Thousands)
	if whole := zeroFraction.FindStringSubmatch(plain); whole != nil {
		plain = whole[1]
	}
	switch {
	case scientific.MatchString(value):
		return "", errors.New("the value was turned into a floating-point number and may have lost digits; export it as text")
	case c.Thousands == "" && isGroupedKey(value, plain != value):
		return "", fmt.Errorf("the value may be a number with marks; pass --as-number %s and the file's --thousands mark, "+
			"or --as-text %[1]s if live events send the marks too", c.Name)
	case plain != value && !c.AsNumber:
		return "", fmt.Errorf("the value may be a number with marks; pass --as-number %s to read 43.00 as 43, "+
			"or --as-text %[1]s if live events send the marks too", c.Name)
	}
	return plain, nil
}

// isGroupedKey reports whether a key has the marks with which spreadsheets group a number's digits.
// Plain spaces are no sign of that, since phone numbers have them. Nor are points in what may be a version, such as 1.234, or an address.
func isGroupedKey(value string, hasZeroFraction bool) bool {
	groupedBy := func(mark string) bool {
		_, grouped := ungroup(value, mark)
		return grouped
	}
	if groupedBy(".") {
		return hasZeroFraction || strings.Count(value, ".") > 1 && net.ParseIP(value) == nil
	}
	return groupedBy(",") || groupedBy("\u00a0") || groupedBy("\u202f")
}

// AsText keeps a spreadsheet from running a cell as a formula.
func AsText(cell string) string {
	if trimmed := strings.TrimSpace(cell); trimmed != "" && strings.ContainsAny(trimmed[:1], "=+-@") {
		return "'" + cell
	}
	return cell
}
