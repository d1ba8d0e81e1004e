package source

import (
	"bytes"
	"io"
	"regexp"
	"slices"
	"strings"
)

// endsLinesInReturns goes by the first line, since a line feed may still stand inside a quoted cell.
func endsLinesInReturns(text []byte) bool {
	first, _, _ := bytes.Cut(text, []byte("\n"))
	return bytes.ContainsRune(bytes.TrimRight(first, "\r"), '\r')
}

// isJSONWithReturns also goes by a lone line, as a pipe's first may be. A line feed that follows it after all only adds an empty one.
func isJSONWithReturns(head []byte) bool {
	text := bytes.TrimSpace(head)
	return bytes.HasPrefix(text, []byte("{")) && (endsLinesInReturns(text) || bytes.HasSuffix(head, []byte("\r")) && !bytes.ContainsRune(head, '\n'))
}

// returnsToNewlines reads text whose lines end in a lone carriage return, as some spreadsheets on macOS save it.
type returnsToNewlines struct{ io.Reader }

func (r returnsToNewlines) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	copy(p, withNewlines(p[:n]))
	return n, err
}

func withNewlines(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r"), []byte("\n")) }

// What comes out of encoding/csv as one line feed, without returnsToNewlines and with it.
var lineEnd, loneLineEnd = regexp.MustCompile(`\r?\n`), regexp.MustCompile(`[\r\n]`)

// restoreLineEnds gives a record's cells the line ends that they have in its text. Otherwise different keys would become one.
func restoreLineEnds(cells []string, text []byte, end *regexp.Regexp) {
	ends := end.FindAll(bytes.Trim(text, "\r\n"), -1) // the rest are all inside quotes
	for i, cell := range cells {
		var whole strings.Builder
		for line := range strings.Lines(cell) {
			line, ended := strings.CutSuffix(line, "\n")
			if whole.WriteString(line); ended {
				whole.Write(ends[0])
				ends = ends[1:]
			}
		}
		cells[i] = whole.String()
	}
}

// A tail keeps the last bytes that were written to it: at least a row, and what is read ahead of one.
type tail []byte

const tailSize = MaxRow + 2*peekSize

func (t *tail) Write(p []byte) (int, error) {
	if len(*t) > 2*tailSize {
		*t = slices.Delete(*t, 0, len(*t)-tailSize)
	}
	*t = append(*t, p...)
	return len(p), nil
}
