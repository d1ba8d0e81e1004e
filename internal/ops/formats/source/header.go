package source

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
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

// isHeader reports whether the names include id, type and time, but for those that folders give.
func (o Options) isHeader(names []string) bool { return o.missing(o.knownRoles(names)) == "" }

func (o Options) isType(cell string) bool { return slices.Contains(o.Types, strings.TrimSpace(cell)) }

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
			shaped := len(cells) == len(l.Columns) && l.timeColumn >= 0 && mayBeTime(cells[l.timeColumn]) && o.enoughForEvent(cells)
			if shaped || typed && slices.ContainsFunc(cells, mayBeTime[string]) {
				return fmt.Errorf("line %d looks like an event, but stands above the header; put a header that names id, type and time "+
					"above it, or remove it", number)
			}
		}
	}
	return nil
}

// enoughForEvent is false for a title that a spreadsheet has padded with empty cells.
func (o Options) enoughForEvent(cells []string) bool {
	needed := slices.DeleteFunc([]Role{ID, Type, Time}, func(role Role) bool { return hasFolder(o.Folders, role) })
	return len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !hasText(cell) })) >= len(needed)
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
