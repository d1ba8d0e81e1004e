package source

import (
	"bytes"
	"errors"
	"slices"
	"strings"
)

var errRunsOn = errors.New("the last cell may end in the header of a joined file with another separator; " +
	"import the files apart, or put the cell in quotes")

// checkLastCell rejects the row just read if its last cell, which has no quotes, may go on with a header that has another separator.
// Such a row has the right number of cells, so only the names or the line below can show it.
func (r *csvReader) checkLastCell(cell string) error {
	for _, separator := range separators {
		if strings.IndexByte(cell, byte(separator)) < 0 {
			continue
		}
		if r.options.endsInHeader(cell, separator) {
			return errRunsOn
		}
		if below := r.lineBelow(); bytes.ContainsRune(below, separator) && !r.layout.mayBeginRow(below) {
			return errRunsOn
		}
	}
	return nil
}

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

// lineBelow returns the next line that isn't empty. It doesn't wait for that of a pipe.
func (r *csvReader) lineBelow() []byte {
	if r.feed != nil {
		return r.peekLine(false)
	}
	r.skipToRecord()
	return r.peekLine(true)
}

// endedInQuote reports whether the last cell of the record just read stood in quotes.
func (r *csvReader) endedInQuote() bool {
	return bytes.HasSuffix(bytes.TrimRight(r.read[:len(r.read)-r.in.Buffered()], "\r\n"), []byte(`"`))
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

// MayHoldNames reports whether a cell has enough of any separator to hold so many names.
func MayHoldNames(cell string, names int) bool {
	return strings.ContainsFunc(separators, func(separator rune) bool { return strings.Count(cell, string(separator)) >= names-1 })
}

// endsInHeader reports whether some end of a cell names id, type and time.
func (o Options) endsInHeader(cell string, separator rune) bool {
	const longestName = 256
	names := strings.Split(cell, string(separator))
	first, others := names[0], o.knownRoles(names[1:])
	if o.missing(others) == "" {
		return true
	} else if len(others) == 0 && len(o.Folders) < 2 { // as in most text, and the first can be only one name
		return false
	}
	for start := max(0, len(first)-longestName); start <= len(first); start++ {
		if role, _ := o.Role(first[start:]); o.missing(append(others, role)) == "" {
			return true
		}
	}
	return false
}
