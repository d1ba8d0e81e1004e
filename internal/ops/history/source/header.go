package source

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	separators = ",;\t|"
	// maxTitleLines is how far down the header may be.
	maxTitleLines = 20
	// timeDigits is the fewest digits in any time: those of the year and the minute.
	timeDigits = 6
)

// A header is a line of a file, read as column names.
type header struct {
	linesAbove   int
	offset, size int
	separator    rune
	names        []string
}

// findHeader picks the first line that names id, type and time. Without one, it picks the line with the most known names.
func findHeader(head []byte, o Options) (best header) {
	var at header
	mostKnown := 0
	for line := range bytes.Lines(head) {
		at.size = len(line)
		for _, at.separator = range separators {
			at.names = splitNames(line, at.separator)
			roles := o.knownRoles(at.names)
			if o.missing(roles) == "" {
				return at
			} else if len(roles) > mostKnown {
				best, mostKnown = at, len(roles)
			}
		}
		at.linesAbove, at.offset = at.linesAbove+1, at.offset+at.size
		if at.linesAbove > maxTitleLines {
			break
		}
	}
	return best
}

func (o Options) knownRoles(names []string) (roles []Role) {
	for _, name := range names {
		if role, _ := o.Role(name); role != Ignored && role != Unnamed {
			roles = append(roles, role)
		}
	}
	return roles
}

// isHeader recognises a header among rows with the given columns, even one that lacks a column. If it has their width, it needs
// no known name, since the rows below it would otherwise pass for more of those above.
func (o Options) isHeader(cells []string, above []Column) bool {
	roles := o.knownRoles(cells)
	if len(roles) > 1 && (slices.Contains(roles, Type) || slices.Contains(roles, Time)) || o.namesTypeAndTime(cells, above) {
		return true
	} else if slices.ContainsFunc(cells, o.isType) {
		return false
	}
	return len(roles) > 1 || len(cells) == len(above) && o.areNames(cells)
}

// namesTypeAndTime reports whether names stand where the rows above have their type and their time, and no cell looks like an amount.
func (o Options) namesTypeAndTime(cells []string, above []Column) bool {
	names := func(role Role) bool {
		at := slices.IndexFunc(above, func(c Column) bool { return c.Role == role })
		return at >= 0 && o.isWord(cells[at]) && !o.isType(cells[at])
	}
	return len(cells) == len(above) && names(Type) && names(Time) && !slices.ContainsFunc(cells, isShortNumber)
}

func isShortNumber(cell string) bool {
	return strings.ContainsFunc(cell, unicode.IsDigit) && !strings.ContainsFunc(cell, unicode.IsLetter) && !mayBeTime(cell)
}

func (o Options) isWord(cell string) bool {
	return strings.ContainsFunc(cell, unicode.IsLetter) && !mayBeTime(cell) && !o.Cells.MayBeAbsent(cell)
}

func (o Options) isType(cell string) bool { return slices.Contains(o.Types, strings.TrimSpace(cell)) }

// areNames reports whether the cells are words, but for one at an end: that of row numbers, or after a last separator.
func (o Options) areNames(cells []string) bool {
	if len(cells) > 0 && !hasText(cells[0]) {
		cells = cells[1:]
	} else if len(cells) > 0 && !hasText(cells[len(cells)-1]) {
		cells = cells[:len(cells)-1]
	}
	return len(cells) > 1 && !slices.ContainsFunc(cells, func(cell string) bool { return !o.isWord(cell) })
}

// endsInHeader recognises a header that has run on from the last cell of a row, as when a joined file had no last line end.
func (o Options) endsInHeader(cells []string, above []Column) bool {
	width := len(above)
	if len(cells) <= width {
		return false
	}
	names := slices.Clone(cells[width-1:])
	names[0] = "name" // what it was can't be told from the row's last value
	if len(names) != width && !o.haveRoomForHeader(names) {
		return false
	}
	return o.isHeader(names, above) || len(o.knownRoles(names)) > 0 && o.areNames(names)
}

// haveRoomForHeader reports whether enough of the names are unknown to stand for the required columns that the others lack.
func (o Options) haveRoomForHeader(names []string) bool {
	roles := o.knownRoles(names)
	for range len(names) - len(roles) {
		if name := o.missing(roles); name != "" {
			roles = append(roles, namedRoles[name])
		}
	}
	return o.missing(roles) == ""
}

func splitNames(line []byte, separator rune) []string {
	r := newRecordReader(bytes.NewReader(line), separator)
	r.LazyQuotes = true
	names, _ := r.Read() // a line that doesn't split is no header
	for i := range names {
		names[i] = strings.ReplaceAll(names[i], `"`, "") // a quote after a space is left in
	}
	return names
}

// checkTitles refuses a line above the header that may be an event: one with a time, and an event type or the header's shape.
func checkTitles(titles []byte, l *layout, o Options) error {
	number := 0
	for line := range bytes.Lines(titles) {
		number++
		for _, separator := range separators {
			cells := splitNames(line, separator)
			typed := slices.ContainsFunc(cells, o.isType)
			shaped := len(cells) == len(l.Columns) && l.timeColumn > 0 && mayBeTime(cells[l.timeColumn])
			if shaped || typed && slices.ContainsFunc(cells, mayBeTime[string]) {
				return fmt.Errorf("line %d looks like an event, but stands above the header; put a header that names id, type and time "+
					"above it, or remove it", number)
			}
		}
	}
	return nil
}

func mayBeTime[Text string | []byte](cell Text) bool {
	digits := 0
	for i := 0; i < len(cell) && digits < timeDigits; i++ {
		if '0' <= cell[i] && cell[i] <= '9' {
			digits++
		}
	}
	return digits == timeDigits
}
