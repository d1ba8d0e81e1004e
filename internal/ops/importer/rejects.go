package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

// What became of a row with a problem.
const (
	rejected   = "rejected"
	incomplete = "incomplete"
	outranked  = "outranked"
)

// A problem is a row of the rejects file.
type problem struct {
	path    string
	line    int64
	outcome string
	reason  error
	details []string // for the file: the reason, and the row if that is asked for
}

// problem repeats nothing of the row's content, since any cell of a bad row may be an identifier. Only the file can be asked to.
func (e *rowEncoder) problem(path string, table *source.Table, row *source.Row, outcome string, cause error) problem {
	p := problem{path: path, line: row.Number, outcome: outcome, reason: e.withoutValues(table, cause)}
	switch {
	case !e.keepRows:
		p.details = []string{p.reason.Error()}
	case row.JSON != nil:
		p.details = []string{cause.Error(), string(row.JSON)}
	default:
		p.details = []string{cause.Error(), string(bytes.TrimSuffix(encodeCSV([][]string{row.Cells}), []byte("\n")))}
	}
	return p
}

var quoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// withoutValues leaves out of the last row's error all that it quotes, but for the names that the features or the options know.
func (e *rowEncoder) withoutValues(table *source.Table, cause error) error {
	if mistake, ok := errors.AsType[*intake.Error](cause); ok && mistake.Code == intake.UnknownField {
		at := slices.IndexFunc(e.rows.event.Fields, func(f intake.Field) bool { return intake.Clip(f.Name()) == mistake.Field })
		return e.source.UndeclaredField(mistake.Field, at+1)
	} else if errors.As(cause, new(source.UndeclaredError)) {
		return cause
	}
	return errors.New(quoted.ReplaceAllStringFunc(cause.Error(), func(text string) string {
		name, _ := strconv.Unquote(text)
		isColumn := table != nil && slices.ContainsFunc(table.Columns, func(c source.Column) bool { return c.Name == name })
		if _, known := e.source.Role(name); known || isColumn || name == "fields" || name == "features" {
			return text
		}
		return `"..."`
	}))
}

func encodeCSV(records [][]string) []byte {
	var out bytes.Buffer
	_ = csv.NewWriter(&out).WriteAll(records) // a buffer doesn't fail
	return out.Bytes()
}

// A rejectsFile is made at the first problem. Only its owner may read it, since it can be asked to hold raw identifiers.
type rejectsFile struct {
	path string
	size int64 // of what belongs to this import; whatever follows in the file is dropped
	file *os.File
}

func (f *rejectsFile) checkApartFrom(inputs []input) error {
	existing, _ := os.Stat(f.path) // a file that isn't there is the same as no other
	for _, in := range inputs {
		if os.SameFile(existing, in.info) {
			return fmt.Errorf("the rejects file %s would overwrite an input; choose another with --rejects", f.path)
		}
	}
	return nil
}

func (f *rejectsFile) add(problems []problem) error {
	if f.path == "" || len(problems) == 0 {
		return nil
	}
	if f.file == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	var records [][]string
	if f.size == 0 {
		records = append(records, []string{"file", "line", "outcome", "reason", "row"}[:3+len(problems[0].details)])
	}
	for _, p := range problems {
		record := []string{spelling.AsText(p.path), strconv.FormatInt(p.line, 10), p.outcome}
		for _, detail := range p.details {
			record = append(record, spelling.AsText(detail))
		}
		records = append(records, record)
	}
	n, err := f.file.Write(encodeCSV(records))
	f.size += int64(n)
	return err
}

func (f *rejectsFile) open() (err error) {
	if f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	info, err := f.file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	if err := f.file.Chmod(0o600); err != nil {
		return err
	}
	f.size = min(f.size, info.Size())
	return f.file.Truncate(f.size)
}

// sync flushes the file if it is of a kind that can be flushed.
func (f *rejectsFile) sync() {
	if f.file != nil {
		_ = f.file.Sync()
	}
}

func (f *rejectsFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
