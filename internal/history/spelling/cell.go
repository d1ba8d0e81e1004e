package spelling

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Cells says what a table's text leaves open. Errors never quote an identifier.
type Cells struct {
	Null      []string // texts that mean "absent", besides the empty one
	Trim      bool     // spaces around a value are not part of it
	Thousands string   // what separates groups of three digits
	Verbatim  bool     // text that looks like an exporter's doing is a real value
}

var mangledNumber = regexp.MustCompile(`^(?:\d(?:[.,]\d+)?[eE]\+\d+|\d+\.0)$`)

// Clean returns a cell's value, which is empty if it is absent.
func (c *Cells) Clean(cell string) (string, error) {
	trimmed := strings.TrimSpace(cell)
	if slices.Contains(c.Null, trimmed) {
		return "", nil
	}
	switch trimmed {
	case `\N`, "NULL", "null", "(null)", "None", "NaN", "nan", "N/A", "n/a", "#N/A", "<NA>":
		if !c.Verbatim {
			return "", fmt.Errorf("%s may mean that there is no value; pass --null '%s' if so, or else --verbatim",
				trimmed, trimmed)
		}
	}
	if c.Trim {
		return trimmed, nil
	}
	return cell, nil
}

// CheckExact vets a clean value that is taken as written, where any change makes it another id, key or label.
func (c *Cells) CheckExact(value string) error {
	switch {
	case c.Verbatim || value == "":
		return nil
	case value != strings.TrimSpace(value):
		return errors.New("the value has spaces around it; pass --trim to drop them, or --verbatim to keep them")
	case strings.HasPrefix(value, `="`) || strings.HasPrefix(value, "'"):
		return errors.New("the value is written as a spreadsheet's formula or quoted text; export it plainly, or pass --verbatim")
	case value[0] <= '9' && strings.ContainsAny(value, ".+") && mangledNumber.MatchString(value):
		return errors.New("the value was turned into a floating-point number and may have lost digits; export it as text, or pass --verbatim")
	}
	return nil
}

// Integer rewrites a clean value as plain digits where it can. It leaves other text for the caller to refuse.
func (c *Cells) Integer(value string) (string, error) {
	value = strings.TrimSpace(value)
	if c.Thousands != "" && isGrouped(value, c.Thousands) {
		return strings.ReplaceAll(value, c.Thousands, ""), nil
	}
	value = strings.TrimSuffix(value, ".0")
	if value == "" || isDigits(value) {
		return value, nil
	}
	for _, separator := range []string{",", ".", " ", "'", "\u00a0", "\u202f"} {
		if isGrouped(value, separator) {
			return "", fmt.Errorf("%.40q is not a plain whole number; if %q separates thousands, pass it as --thousands",
				value, separator)
		}
	}
	return value, nil
}

// isGrouped recognises 1,234 and -12,345,678.
func isGrouped(value, separator string) bool {
	groups := strings.Split(strings.TrimPrefix(value, "-"), separator)
	return len(groups) > 1 && len(groups[0]) <= 3 && isDigits(groups[0]) && groups[0][0] != '0' &&
		!slices.ContainsFunc(groups[1:], func(group string) bool { return len(group) != 3 || !isDigits(group) })
}
