package source

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/transform"
)

// errJoinedBelowTitle is for a joined file whose parts may each have a title. If one part lacks its last line end, the next
// title becomes part of a valid cell. So only the second header shows the join.
var errJoinedBelowTitle = errors.New("is a second header in a file with a title, so another title may have run on into the cell above it; " +
	"give each part by itself, or pass --joined if each part ends its last line")

// A csvReader reads delimited text. It is strict about quotes: a lenient reader lets one swallow the following rows.
type csvReader struct {
	feed    *feed
	outer   *bufio.Reader // that limit reads
	limit   *io.LimitedReader
	in      *bufio.Reader // records shares it, and never reads past the end of a row
	records *csv.Reader
	read    tail // as the file has it
	lineEnd *regexp.Regexp
	options Options
	layout  *layout
	failure error  // of a header that ended the last batch
	header  int64  // the line of the last
	line    []byte // the first of the last record
	// titled says that text stands above the first header, and that nobody has vouched for any join.
	titled bool

	recordLines int // read by records
	otherLines  int
	otherBytes  int64
}

// A layout is what a header says of the rows below it. Files that were joined end to end have several.
type layout struct {
	Table
	separator  string
	timeColumn int // -1 if a folder has the time
}

func openCSV(in *bufio.Reader, head []byte, feed *feed, o Options) (rowReader, error) {
	r := &csvReader{feed: feed, outer: in, limit: &io.LimitedReader{R: in}, options: o, lineEnd: lineEnd}
	text := io.Reader(r.limit)
	if o.Backslashes {
		text = transform.NewReader(text, new(backslashes))
	}
	text = io.TeeReader(text, &r.read)
	if endsLinesInReturns(bytes.TrimSpace(head)) {
		text, head, r.lineEnd = returnsToNewlines{text}, withNewlines(head), loneLineEnd
	}
	h := findHeader(head, o)
	r.in, r.otherLines = bufio.NewReaderSize(text, peekSize), h.linesAbove
	r.records = newRecordReader(r.in, h.separator)
	r.titled = !o.Joined && hasText(string(head[:h.offset]))
	if err := r.follow(h.names, int64(h.linesAbove+1)); err != nil {
		if above, _, found := bytes.Cut(head, []byte("\n{\"")); found && h.names == nil {
			return nil, fmt.Errorf("JSON Lines begin at line %d; remove the text above them", bytes.Count(above, []byte("\n"))+2)
		}
		return nil, err
	} else if err := checkTitles(head[:h.offset], r.layout, o); err != nil {
		return nil, err
	}
	if _, err := in.Discard(h.offset + h.size); err != nil {
		return nil, err
	}
	r.otherLines++
	r.header = int64(r.otherLines)
	return r, nil
}

// follow reads the next rows by the given header.
func (r *csvReader) follow(names []string, line int64) error {
	columns, err := r.options.columns(names)
	if err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	padded := r.records.TrimLeadingSpace
	for i := 1; i < len(names); i++ {
		padded = padded || strings.HasPrefix(names[i], " ")
	}
	r.records.TrimLeadingSpace = padded && r.records.Comma != '\t'
	timeColumn := slices.IndexFunc(columns, func(c Column) bool { return c.Role == Time })
	r.layout = &layout{Table{columns, padded}, string(r.records.Comma), timeColumn}
	return nil
}

func newRecordReader(in io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord = separator, -1
	return r
}

// A csvRow is a line without quotes that has yet to be split, or else a place in a list of rows that have been.
// It has no pointers, which makes it cheap for the one goroutine that reads the file.
type csvRow struct {
	number, header int64
	start, end     int32 // of that line, in the batch's text
	split          int32 // from 1
}

// next leaves most lines whole, since one goroutine reads the whole file. A header that differs ends the batch.
func (r *csvReader) next() (Batch, error) {
	if r.failure != nil {
		return Batch{}, r.failure
	}
	rows, l := make([]csvRow, 0, batchRows), r.layout
	var text strings.Builder
	var split []Row
	var early, unended bool
	r.feed.beginBatch()
	for end := r.offset() + batchBytes; len(rows) < batchRows && r.offset() < end && r.layout == l && r.failure == nil; {
		early = r.feed.cuts(len(rows), r.in, r.outer)
		if early {
			break
		}
		if line, found := r.plainLine(); found {
			if text.Cap() == 0 {
				text.Grow(min(len(line)*batchRows/4*5, batchBytes))
			}
			row := csvRow{number: int64(r.recordLines + r.otherLines), header: r.header, start: int32(text.Len()), end: int32(text.Len() + len(line))}
			text.Write(line)
			rows = append(rows, row)
			continue
		}
		row, err := r.readRecord()
		if errors.Is(err, io.EOF) && len(rows) > 0 {
			break
		} else if err != nil {
			return Batch{}, err
		}
		if r.takeHeader(row) {
			if r.titled {
				return Batch{}, fmt.Errorf("line %d %w", row.Number, errJoinedBelowTitle)
			}
			continue
		}
		unended = r.in.Buffered() == 0 && endsInMidLine(r.read)
		if unended && r.options.plainPipe {
			row.Err, unended = ErrCutPipe, false
		}
		split = append(split, row)
		rows = append(rows, csvRow{split: int32(len(split))})
	}
	batch := Batch{Table: &l.Table, Size: len(rows), Early: early, NoLastLineEnd: unended}
	batch.Rows = func() []Row { return l.split(rows, split, text.String()) }
	return batch, nil
}

// takeHeader reports whether a row names id, type and time, and if it is another header than the last, follows it.
func (r *csvReader) takeHeader(row Row) bool {
	cells, at := row.Cells, r.layout.timeColumn
	if row.Err != nil || at >= 0 && at < len(cells) && mayBeTime(cells[at]) || !r.options.isHeader(cells) {
		return false
	}
	r.header = row.Number
	if !slices.EqualFunc(cells, r.layout.Columns, func(cell string, c Column) bool { return cell == c.Name }) {
		r.failure = r.follow(cells, row.Number)
	}
	return true
}

func (r *csvReader) offset() int64 { return r.records.InputOffset() + r.otherBytes }

// plainLine takes the next line if it is at hand, has no quotes and can't hold a header. The line is valid until the next read.
func (r *csvReader) plainLine() (_ []byte, found bool) {
	buffered, _ := r.in.Peek(r.in.Buffered())
	line, _, whole := bytes.Cut(buffered, []byte("\n"))
	if !whole || r.records.TrimLeadingSpace || bytes.IndexByte(line, '"') >= 0 || !r.layout.hasTime(line) ||
		bytes.Count(line, []byte(r.layout.separator)) >= len(r.layout.Columns) || bytes.HasPrefix(line, []byte(byteOrderMark)) {
		return nil, false
	}
	_, _ = r.in.Discard(len(line) + 1) // it is buffered
	r.otherLines, r.otherBytes = r.otherLines+1, r.otherBytes+int64(len(line))+1
	return bytes.TrimSuffix(line, []byte("\r")), true
}

func (l *layout) hasTime(line []byte) bool {
	for range l.timeColumn {
		line = line[bytes.IndexByte(line, l.separator[0])+1:]
	}
	if end := bytes.IndexByte(line, l.separator[0]); end >= 0 {
		line = line[:end]
	}
	return l.timeColumn >= 0 && mayBeTime(line)
}

func (l *layout) split(read []csvRow, split []Row, text string) []Row {
	rows := make([]Row, 0, len(read))
	cells := make([]string, 0, (len(read)-len(split))*len(l.Columns))
	for _, at := range read {
		row, first := Row{Number: at.number, Header: at.header}, len(cells)
		if at.split > 0 {
			row = split[at.split-1]
		} else {
			cells = appendCells(cells, text[at.start:at.end], l.separator[0])
			row.Cells = cells[first:]
		}
		if row.Err != nil || slices.ContainsFunc(row.Cells, hasText) {
			rows = append(rows, l.checkWidth(row))
		}
	}
	return rows
}

// appendCells takes half the time of strings.SplitSeq.
func appendCells(cells []string, line string, separator byte) []string {
	for {
		end := strings.IndexByte(line, separator)
		if end < 0 {
			return append(cells, line)
		}
		cells, line = append(cells, line[:end]), line[end+1:]
	}
}

func (r *csvReader) readRecord() (Row, error) {
	r.skipToRecord()
	r.line = append(r.line[:0], r.peekLine()...) // a record with a stray quote comes back without its cells
	start := r.records.InputOffset()
	record, err := r.records.Read()
	var line int
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		line = malformed.StartLine + r.otherLines
		r.recordLines = malformed.Line
		if malformed.Line > malformed.StartLine {
			return Row{}, fmt.Errorf("line %d: a quote is not closed properly, so the rows after it can't be told apart%s", line, r.quoteAdvice())
		}
		record = splitNames(bytes.ReplaceAll(r.line, []byte(`"`), nil), r.records.Comma)
		err = errors.New(`a quote stands inside a cell; put the cell in quotes and write the inner one as ""` + r.quoteAdvice())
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
	if err == nil && r.recordLines+r.otherLines > line {
		end := len(r.read) - r.in.Buffered()
		text := r.read[end-int(r.records.InputOffset()-start) : end]
		restoreLineEnds(record, text, r.lineEnd)
		err = r.checkQuotedLines(text)
	}
	return Row{Number: int64(line), Cells: record, Err: err, Header: r.header}, nil
}

func (r *csvReader) quoteAdvice() string {
	if r.options.Backslashes || !bytes.Contains(r.line, []byte(`\"`)) {
		return ""
	}
	return "; if a backslash escapes it, pass --backslash-escapes"
}

// skipToRecord passes empty lines, and the byte order mark where another file was joined on.
// They must not use up the record's limit, whose end would pass for the file's.
func (r *csvReader) skipToRecord() {
	for skip := 1; skip > 0; {
		r.limit.N = MaxRow
		ahead, _ := r.in.Peek(len(byteOrderMark)) // an error comes again with the next read
		switch {
		case string(ahead) == byteOrderMark:
			skip = len(ahead)
		case bytes.HasPrefix(ahead, []byte("\n")), bytes.HasPrefix(ahead, []byte("\r\n")):
			skip = bytes.IndexByte(ahead, '\n') + 1
			r.otherLines, r.otherBytes = r.otherLines+1, r.otherBytes+int64(skip)
		default:
			skip = 0
		}
		_, _ = r.in.Discard(skip) // it is buffered
	}
}

// peekLine returns the next line. It is valid until the next read.
func (r *csvReader) peekLine() []byte {
	for size := 0; ; size = r.in.Buffered() + 1 {
		_, err := r.in.Peek(size) // any other error than a full buffer comes again with the next read
		ahead, _ := r.in.Peek(r.in.Buffered())
		if line, _, whole := bytes.Cut(ahead, []byte("\n")); whole || err != nil {
			return line
		}
	}
}

// checkWidth rejects a row whose cells may have shifted or been cut off. Even an empty cell too many may have been pushed there.
func (l *layout) checkWidth(row Row) Row {
	if width := len(row.Cells); row.Err == nil && width != len(l.Columns) {
		row.Err = fmt.Errorf("the row has %d cells, and the header has %d; a cell with a separator in it needs quotes, "+
			"and a separator at the end must be on every line or on none", width, len(l.Columns))
	}
	return row
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }
