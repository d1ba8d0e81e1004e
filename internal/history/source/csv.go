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
	in      *bufio.Reader // records shares it, and never reads past the end of a row
	records *csv.Reader
	header  header
	table   *Table

	recordLines int // read by records
	otherLines  int
	otherBytes  int64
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
	r.in, r.otherLines = bufio.NewReaderSize(r.limit, peekSize), h.linesAbove
	r.records = newRecordReader(r.in, h.separator)
	r.records.TrimLeadingSpace = padded && h.separator != '\t'
	return r, nil
}

func newRecordReader(in io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord = separator, -1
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

// A csvRow is a Row, or else a line without quotes that has yet to be split.
type csvRow struct {
	Row
	start, end int // of that line, in the batch's text
}

// next leaves most lines whole, since one goroutine reads the whole file.
func (r *csvReader) next() (Batch, error) {
	rows := make([]csvRow, 0, batchRows)
	var text strings.Builder
	for end := r.offset() + batchBytes; len(rows) < batchRows && r.offset() < end; {
		if line, found := r.plainLine(); found {
			if text.Cap() == 0 {
				text.Grow(min(len(line)*batchRows/4*5, batchBytes))
			}
			rows = append(rows, csvRow{Row{Number: int64(r.recordLines + r.otherLines)}, text.Len(), text.Len() + len(line)})
			text.Write(line)
			continue
		}
		row, err := r.readRecord()
		if errors.Is(err, io.EOF) && len(rows) > 0 {
			break
		} else if err != nil {
			return Batch{}, err
		}
		rows = append(rows, csvRow{Row: row})
	}
	return Batch{r.table, len(rows), func() []Row { return r.split(rows, text.String()) }}, nil
}

func (r *csvReader) offset() int64 { return r.records.InputOffset() + r.otherBytes }

// plainLine takes the next line if it is at hand and has no quotes. The line is valid until the next read.
func (r *csvReader) plainLine() (_ []byte, found bool) {
	buffered, _ := r.in.Peek(r.in.Buffered())
	line, _, whole := bytes.Cut(buffered, []byte("\n"))
	if !whole || r.records.TrimLeadingSpace || bytes.IndexByte(line, '"') >= 0 {
		return nil, false
	}
	_, _ = r.in.Discard(len(line) + 1) // it is buffered
	r.otherLines, r.otherBytes = r.otherLines+1, r.otherBytes+int64(len(line))+1
	return bytes.TrimSuffix(line, []byte("\r")), true
}

// split may run beside any method.
func (r *csvReader) split(read []csvRow, text string) []Row {
	rows := make([]Row, 0, len(read))
	cells := make([]string, 0, len(read)*len(r.table.Columns))
	separator := string(r.header.separator)
	for _, row := range read {
		if row.end > row.start {
			first := len(cells)
			cells = slices.AppendSeq(cells, strings.SplitSeq(text[row.start:row.end], separator))
			row.Cells = cells[first:]
		}
		if row.Err != nil || !r.isFiller(row.Cells) {
			rows = append(rows, r.checkWidth(row.Row))
		}
	}
	return rows
}

func (r *csvReader) readRecord() (Row, error) {
	r.limit.N = MaxRow
	record, err := r.records.Read()
	var line int
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		line = malformed.StartLine + r.otherLines
		r.recordLines = malformed.Line
		if malformed.Line > malformed.StartLine {
			return Row{}, fmt.Errorf("line %d: a quote is not closed properly, so the rows after it can't be told apart", line)
		}
		err = errors.New(`a quote stands inside a cell; put the cell in quotes and write the inner one as ""`)
	} else if err != nil {
		return Row{}, err
	} else {
		line, _ = r.records.FieldPos(0)
		line += r.otherLines
		last := len(record) - 1
		r.recordLines, _ = r.records.FieldPos(last)
		r.recordLines += strings.Count(record[last], "\n")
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
