package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/velocity/internal/model/feature"
)

const maxList = 64 << 20

// A List is a CSV file whose columns are fields, and whose rows aren't events.
type List struct {
	Table
	Rows          []Row
	NoLastLineEnd bool
}

// ListOptions say how to read a list. Without OneHeader or Joined, a line that may be a header or a value is refused.
type ListOptions struct {
	Encoding  string
	OneHeader bool // every line below the first is values, and no quote is stray
	Joined    bool // a line that repeats the header begins another list
}

// ReadList reads a whole one. Any bad row is an error.
func ReadList(raw io.Reader, defs *feature.Set, o ListOptions) (*List, error) {
	written, err := readList(raw, o.Encoding)
	if err != nil {
		return nil, err
	}
	text, ends := written, lineEnd
	if endsLinesInReturns(bytes.TrimSpace(text)) {
		text, ends = withNewlines(text), loneLineEnd
	}
	h, l, err := listHeader(text, Options{Fields: defs.FieldNames()})
	if err != nil {
		return nil, err
	}
	records := newRecordReader(bytes.NewReader(text), h.separator)
	records.TrimLeadingSpace = l.Padded && h.separator != '\t'
	list := &List{Table: l.Table, NoLastLineEnd: endsInMidLine(text)}
	namesIdentifier := identifierNames(defs)
	for {
		start := records.InputOffset()
		cells, err := records.Read()
		if errors.Is(err, io.EOF) {
			return list, nil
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
		case line <= h.linesAbove+1, !slices.ContainsFunc(cells, hasText), repeatsHeader && o.Joined:
		case row.Err != nil:
			return nil, fmt.Errorf("line %d: %w", line, row.Err)
		case bare && strings.Contains(last, "\r"):
			return nil, fmt.Errorf("line %d: the file has two kinds of line ends; save it again", line)
		case o.OneHeader:
			list.Rows = append(list.Rows, row)
		case repeatsHeader:
			return nil, fmt.Errorf("line %d repeats the header; pass --joined if lists were joined there, or --one-header if it is a value", line)
		case slices.ContainsFunc(cells, namesIdentifier) || strings.Contains(last, byteOrderMark):
			return nil, fmt.Errorf("line %d has a field's name or a byte order mark, so another list may begin there; "+
				"give each list by itself, or pass --one-header if it is a value", line)
		case quoted && slices.ContainsFunc(cells, hasSeveralLines):
			return nil, fmt.Errorf("line %d has a cell of several lines, which may be identifiers between two stray quotes; "+
				"mend the quotes, or pass --one-header if it is one value", line)
		default:
			list.Rows = append(list.Rows, row)
		}
	}
}

// identifierNames returns a test for the names that a list's header can have.
func identifierNames(defs *feature.Set) func(cell string) bool {
	names := map[string]bool{}
	for _, field := range defs.Fields {
		names[fold(field.Name)] = !field.IsDerived() && field.Type != feature.Integer && field.Type != feature.Label
	}
	return func(cell string) bool { return names[fieldName(cell)] }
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

// listTop is the text down to a list's header: any empty lines, a spreadsheet's sep= line, and one more.
var listTop = regexp.MustCompile(`^\s*(?:sep=.\s*)?.*`)

// listHeader lets several columns hold one field.
func listHeader(text []byte, o Options) (header, *layout, error) {
	h := findHeader(listTop.Find(text), o)
	if h.names == nil {
		return h, nil, fmt.Errorf("the first line must name the columns, from the fields %s", strings.Join(o.Fields, ", "))
	}
	l := new(layout)
	for i, name := range h.names {
		role, _ := o.Role(name)
		if role < 0 && role != Unnamed {
			return h, nil, UndeclaredError{[]string{name}, fmt.Errorf("column %d is none of the fields %s", i+1, strings.Join(o.Fields, ", "))}
		}
		l.Columns, l.Padded = append(l.Columns, Column{Name: name, Role: role}), l.Padded || i > 0 && strings.HasPrefix(name, " ")
	}
	return h, l, nil
}
