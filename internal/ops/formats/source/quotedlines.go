package source

import (
	"bytes"
	"errors"
	"slices"
	"strings"
)

var errQuotedRows = errors.New("a quoted cell runs over lines that look like rows of their own, and none of them is loaded; " +
	`if the quote is part of a value, put that cell in quotes and write the inner one as ""; if it is one cell, pass --multiline`)

// checkQuotedLines takes the text of a record over several lines. A dump that quotes nothing may have two quotes by chance.
func (r *csvReader) checkQuotedLines(text []byte) error {
	lines := bytes.FieldsFunc(bytes.ReplaceAll(text, []byte(`"`), nil), func(c rune) bool { return c == '\r' || c == '\n' })
	if r.options.Multiline || len(lines) < 2 || !r.layout.mayBeginRow(lines[0]) {
		return nil
	}
	for _, line := range lines[1:] {
		if r.layout.mayBeginRow(line) && r.isEventLike(line, lines[0]) {
			return errQuotedRows
		}
	}
	return nil
}

// isEventLike takes lines with all the columns. It goes by a declared type, or else by a time that is written like the first line's.
func (r *csvReader) isEventLike(line, first []byte) bool {
	l := r.layout
	cell := func(line []byte, at int) string {
		return strings.TrimSpace(strings.Split(string(line), l.separator)[at])
	}
	var eventType string
	if at := slices.IndexFunc(l.Columns, func(c Column) bool { return c.Role == Type }); at >= 0 {
		eventType = cell(line, at)
	}
	if slices.Contains(r.options.Types, eventType) {
		return true
	} else if l.timeColumn < 0 {
		return eventType == ""
	}
	return isWrittenLike(cell(line, l.timeColumn), cell(first, l.timeColumn))
}

func isWrittenLike(text, time string) bool {
	const shortestDate = len("20270105")
	return len(text) >= shortestDate && firstMark(text) == firstMark(time)
}

// firstMark returns a time's first character that is no part of a number, if it has one.
func firstMark(time string) string {
	rest := strings.TrimLeft(time, "0123456789.")
	return rest[:min(1, len(rest))]
}

// mayBeginRow reports whether a line has the right number of cells and the digits of a time in their place, or ends inside quotes.
func (l *layout) mayBeginRow(line []byte) bool {
	if quotes := bytes.Count(line, []byte(`"`)); quotes == 0 {
		return bytes.Count(line, []byte(l.separator)) == len(l.Columns)-1 && (l.timeColumn < 0 || l.hasTime(line))
	} else if quotes%2 == 1 {
		return true
	}
	cells := splitNames(line, rune(l.separator[0]))
	return len(cells) == len(l.Columns) && (l.timeColumn < 0 || mayBeTime(cells[l.timeColumn]))
}
