package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
)

const maxList = 64 << 20

// A List is a CSV file whose columns are fields, and whose rows aren't events.
type List struct {
	Table
	Rows []Row
}

// ReadList reads a whole one. Any bad row is an error, and so is one that may end in a header, unless the user vouches for oneHeader.
func ReadList(raw io.Reader, defs *feature.Set, encoding string, oneHeader bool) (*List, error) {
	written, err := readList(raw, encoding)
	if err != nil {
		return nil, err
	}
	text, ends := written, lineEnd
	if endsLinesInReturns(bytes.TrimSpace(text)) {
		text, ends = withNewlines(text), loneLineEnd
	}
	o := Options{Fields: defs.FieldNames()}
	h := findHeader(text, o)
	above := bytes.TrimSpace(text[:h.offset])
	if h.names == nil || len(above) > 0 && string(above) != "sep="+string(h.separator) {
		return nil, fmt.Errorf("the first line must name the columns, from the fields %s", strings.Join(o.Fields, ", "))
	}
	l, err := o.listLayout(h)
	if err != nil {
		return nil, err
	}
	records := newRecordReader(bytes.NewReader(text), h.separator)
	records.TrimLeadingSpace = l.Padded && h.separator != '\t'
	var rows []Row
	finder := joinFinder{Options: o, fields: defs.Fields}
	for belowHeader := false; ; {
		start := records.InputOffset()
		cells, err := records.Read()
		if errors.Is(err, io.EOF) {
			if oneHeader {
				return &List{l.Table, rows}, nil
			}
			return &List{l.Table, rows}, finder.check()
		} else if err != nil {
			return nil, err
		}
		line, _ := records.FieldPos(0)
		record := written[start:records.InputOffset()]
		quoted := bytes.ContainsRune(record, '"')
		if quoted {
			restoreLineEnds(cells, record, ends)
		}
		cells[0] = strings.TrimPrefix(cells[0], byteOrderMark)
		row := l.checkWidth(Row{Number: int64(line), Cells: cells})
		last, bare := cells[len(cells)-1], !bytes.HasSuffix(bytes.TrimRight(record, "\r\n"), []byte(`"`))
		switch repeatsHeader := slices.Equal(cells, h.names); {
		case line <= h.linesAbove+1, !slices.ContainsFunc(cells, hasText):
		case repeatsHeader && !oneHeader && quoted && !bytes.ContainsRune(text[h.offset:][:h.size], '"'):
			return nil, fmt.Errorf("line %d may be a value, or the header of a joined file; give each file by itself, or pass --one-header if it is one list", line)
		case repeatsHeader && !oneHeader: // files may have been joined
			belowHeader = true
		case row.Err != nil:
			return nil, fmt.Errorf("line %d: %w", line, row.Err)
		case !repeatsHeader && finder.isHeader(cells):
			return nil, fmt.Errorf("line %d is another header; give each file by itself", line)
		case bare && strings.Contains(last, "\r"):
			return nil, fmt.Errorf("line %d: the file has two kinds of line ends; save it again", line)
		case quoted && !oneHeader && slices.ContainsFunc(cells, hasSeveralLines):
			return nil, fmt.Errorf("line %d has a cell of several lines, which may be identifiers between two stray quotes; "+
				"mend the quotes, or pass --one-header if it is one value", line)
		default:
			rows, finder.ends = append(rows, row), append(finder.ends, lastCell{last, bare, belowHeader, row.Number})
			belowHeader = false
		}
	}
}

func hasSeveralLines(cell string) bool { return strings.ContainsAny(strings.TrimSpace(cell), "\r\n") }

func readList(raw io.Reader, encoding string) ([]byte, error) {
	decoded, _, err := decode(raw, encoding)
	if err != nil {
		return nil, err
	}
	switch text, err := io.ReadAll(io.LimitReader(decoded, maxList+1)); {
	case err != nil:
		return nil, err
	case len(text) > maxList:
		return nil, fmt.Errorf("it is longer than %d MiB; split it", maxList>>20)
	case !utf8.Valid(text) || bytes.ContainsRune(text, 0):
		return nil, errors.New("this is not CSV in UTF-8; if it is in another encoding, pass that, as in --encoding windows-1252")
	case isPipe(raw) && endsInMidLine(text):
		return nil, ErrCutPipe
	default:
		return text, nil
	}
}

func isPipe(in io.Reader) bool {
	file, _ := in.(*os.File)
	info, err := file.Stat() // which fails for nil
	return err == nil && !info.Mode().IsRegular()
}

// listLayout lets several columns hold one field.
func (o Options) listLayout(h header) (*layout, error) {
	l := new(layout)
	for i, name := range h.names {
		role, _ := o.Role(name)
		if role < 0 && role != Unnamed {
			return nil, fmt.Errorf("the column %q is none of the fields %s", intake.Mention(name), strings.Join(o.Fields, ", "))
		}
		l.Columns, l.Padded = append(l.Columns, Column{Name: name, Role: role}), l.Padded || i > 0 && strings.HasPrefix(name, " ")
	}
	return l, nil
}
