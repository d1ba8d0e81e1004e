package source

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	separators = ",;\t|"
	// maxTitleLines is how far down the header may be.
	maxTitleLines = 20
)

// A csvReader reads delimited text. It is strict about quotes: a lenient reader lets one swallow the following rows.
type csvReader struct {
	limit   *io.LimitedReader
	records *csv.Reader
	header  header
	table   *Table
}

// A header is a line of a file, read as column names.
type header struct {
	linesAbove, offset int
	separator          rune
	names              []string
}

func openCSV(in *bufio.Reader, head []byte, o Options) (rowReader, error) {
	h := findHeader(head, o)
	columns, err := o.columns(h.names)
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", h.linesAbove+1, err)
	}
	if _, err := in.Discard(h.offset); err != nil {
		return nil, err
	}
	padded := slices.ContainsFunc(h.names[1:], func(name string) bool { return strings.HasPrefix(name, " ") })
	r := &csvReader{limit: &io.LimitedReader{R: in}, header: h, table: &Table{Columns: columns, Padded: padded}}
	r.records = newRecordReader(r.limit, h.separator)
	r.records.TrimLeadingSpace = padded && h.separator != '\t'
	return r, nil
}

func newRecordReader(in io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	return r
}

// findHeader picks the line and the separator that give the most known names.
func findHeader(head []byte, o Options) (best header) {
	var at header
	mostKnown := 0
	for line := range bytes.Lines(head) {
		for _, at.separator = range separators {
			at.names = splitNames(line, at.separator)
			known := 0
			for _, name := range at.names {
				if role, _ := o.role(name); role != Ignored && role != Unnamed {
					known++
				}
			}
			if known > mostKnown {
				best, mostKnown = at, known
			}
		}
		at.linesAbove, at.offset = at.linesAbove+1, at.offset+len(line)
		if at.linesAbove > maxTitleLines {
			break
		}
	}
	return best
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

func (r *csvReader) next() (Batch, error) {
	rows := make([]Row, 0, batchRows)
	cells := make([]string, 0, batchRows*len(r.table.Columns))
	for end := r.records.InputOffset() + batchBytes; len(rows) < batchRows && r.records.InputOffset() < end; {
		row, err := r.read()
		if errors.Is(err, io.EOF) && len(rows) > 0 {
			break
		} else if err != nil {
			return Batch{}, err
		}
		if row.Err != nil || !r.isFiller(row.Cells) {
			cells = append(cells, row.Cells...)
			row.Cells = cells[len(cells)-len(row.Cells):]
			rows = append(rows, r.checkWidth(row))
		}
	}
	return Batch{r.table, rows}, nil
}

// read returns a row whose Cells are valid until the next call.
func (r *csvReader) read() (Row, error) {
	r.limit.N = MaxRow
	record, err := r.records.Read()
	var line int
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		line = malformed.StartLine + r.header.linesAbove
		if malformed.Line > malformed.StartLine {
			return Row{}, fmt.Errorf("line %d: a quote is not closed properly, so the rows after it can't be told apart", line)
		}
		err = errors.New(`a quote stands inside a cell; put the cell in quotes and write the inner one as ""`)
	} else if err != nil {
		return Row{}, err
	} else {
		line, _ = r.records.FieldPos(0)
		line += r.header.linesAbove
	}
	if r.limit.N == 0 {
		return Row{}, fmt.Errorf("line %d: the row is longer than %d bytes", line, MaxRow)
	}
	return Row{Number: int64(line), Cells: record, Err: err}, nil
}

// isFiller recognises empty rows and the header, which files that were joined end to end repeat.
func (r *csvReader) isFiller(cells []string) bool {
	if !slices.ContainsFunc(cells, hasText) {
		return true
	}
	return slices.EqualFunc(cells, r.header.names, func(cell, name string) bool {
		return strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark)) == strings.TrimSpace(name)
	})
}

// checkWidth rejects a row whose cells may have shifted or been cut off. Empty cells past the header's don't matter.
func (r *csvReader) checkWidth(row Row) Row {
	columns, width := r.table.Columns, len(row.Cells)
	switch {
	case row.Err != nil:
	case width > len(columns) && !slices.ContainsFunc(row.Cells[len(columns):], hasText):
		row.Cells = row.Cells[:len(columns)]
	case width < len(columns) && !slices.ContainsFunc(columns[width:], func(c Column) bool { return c.Role != Unnamed }):
	case width != len(columns):
		row.Err = fmt.Errorf("the row has %d cells, and the header has %d", width, len(columns))
	}
	return row
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }
