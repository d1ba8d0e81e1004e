package spelling

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
)

// ErrMarks is in the error for an amount whose marks put in doubt how its whole column is written.
var ErrMarks = errors.New("the marks in the number are unclear")

var (
	thousandsMarks = []string{",", ".", " ", "'", "\u2019", "\u00a0", "\u202f"}
	decimals       = regexp.MustCompile(`[.,]\d+$`)
	// Spreadsheets and printf give an exponent a sign and two digits, or on Windows three.
	abridged = regexp.MustCompile(`^[+-]?\d(?:\.(\d+))?([eE])\+(\d{2,3})$`)
)

// Amount rewrites a clean value as JSON would write its number. It leaves other text for the caller to refuse.
func (c *Column) Amount(value string) (string, error) {
	value = strings.TrimSpace(value)
	if value == "" || isDigits(value) {
		return value, nil
	}
	value, _ = ungroup(value, c.Thousands)
	if c.Thousands != "." && c.Thousands != "," {
		if err := c.checkUngrouped(value); err != nil {
			return "", err
		}
	}
	plain := strings.Replace(value, ",", ".", 1)
	switch _, isNumber := intake.ParseDecimal(plain); {
	case !isNumber:
		return value, c.checkUngrouped(value)
	case c.Thousands != "" && strings.Contains(value, c.Thousands):
		return "", fmt.Errorf("%w: '%s' is a decimal mark here, so it can't be --thousands", ErrMarks, c.Thousands)
	case mayBeRounded(plain):
		return "", errors.New("the number has an exponent in place of its last digits, and may have been rounded; export it in full")
	}
	return plain, nil
}

// mayBeRounded reports whether a number stops short of its units, in the style of a program that rounds. A spreadsheet, which writes E,
// keeps as many digits as fit its column. printf keeps six. A bare 1e+06 is how statistics tools write a round number.
func mayBeRounded(number string) bool {
	if !strings.Contains(number, "+") { // the usual case, and quicker
		return false
	}
	match := abridged.FindStringSubmatch(number)
	if match == nil {
		return false
	}
	places := len(match[1])
	exponent, _ := strconv.Atoi(match[3]) // it is a few digits
	return places < exponent && (match[2] == "E" || places > 0 && exponent >= 6)
}

// checkUngrouped refuses a value whose marks may separate thousands.
func (c *Column) checkUngrouped(value string) error {
	for _, mark := range thousandsMarks {
		if _, grouped := ungroup(value, mark); !grouped {
			continue
		}
		switch alone := strings.Count(value, ".")+strings.Count(value, ",") == 1; {
		case mark == "." && alone:
			return fmt.Errorf("%w: if 1.000 is a thousand, pass --thousands '.'; if it is one, pass --thousands ','", ErrMarks)
		case mark == "," && alone:
			return fmt.Errorf("%w: if 1,000 is a thousand, pass --thousands ','; if it is one, pass --thousands '.'", ErrMarks)
		default:
			return fmt.Errorf("%w: if '%s' separates thousands, pass it as --thousands", ErrMarks, mark)
		}
	}
	return nil
}

// ungroup takes the mark out of 1,234 or -12,345,678.90. Any other value it returns as it is.
func ungroup(value, mark string) (_ string, grouped bool) {
	if _, after, _ := strings.Cut(value, mark); mark == "" || len(after) < 3 {
		return value, false
	}
	whole := value
	if fraction := decimals.FindString(value); !strings.HasPrefix(fraction, mark) {
		whole = strings.TrimSuffix(value, fraction)
	}
	groups := strings.Split(strings.TrimLeft(whole, "+-"), mark)
	if len(groups) < 2 || len(groups[0]) > 3 || !isDigits(groups[0]) || groups[0][0] == '0' ||
		slices.ContainsFunc(groups[1:], func(group string) bool { return len(group) != 3 || !isDigits(group) }) {
		return value, false
	}
	return strings.ReplaceAll(value, mark, ""), true
}
