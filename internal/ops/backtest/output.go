package backtest

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/formats/spelling"
)

// A Format is that of the output.
type Format int

// The formats.
const (
	JSONLines Format = iota
	CSV
	Parquet
)

// FormatOf goes by a file's name. Standard output, which is -, gets JSON Lines.
func FormatOf(path string) (Format, error) {
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case extension == ".jsonl" || extension == ".ndjson" || extension == ".json" || path == "-":
		return JSONLines, nil
	case extension == ".csv":
		return CSV, nil
	case extension == ".parquet":
		return Parquet, nil
	}
	return 0, fmt.Errorf("%s: the output's name must end in .jsonl, .csv or .parquet", path)
}

type output interface {
	cellsPerBatch() int
	// encode may be called for several batches at once. What it returns writes the batch.
	encode(*batch) (commit func() error)
	close() error
}

func newOutput(format Format, defs *feature.Set, windows []Window, kept []string, out io.Writer) (output, error) {
	names := []string{"id", "time"}
	for _, f := range defs.Features {
		if f.Name == "id" || f.Name == "time" {
			return nil, fmt.Errorf("the output has a column %s of its own, so give that feature another name", f.Name)
		}
		names = append(names, f.Name)
	}
	if len(windows) > feature.MaxChosen {
		return nil, fmt.Errorf("a call can choose at most %d windows", feature.MaxChosen)
	}
	for _, w := range windows {
		if slices.Contains(names, w.Name) {
			return nil, fmt.Errorf("--window %s: the output has a column of that name already", w.Name)
		}
		names = append(names, w.Name)
	}
	for i, name := range kept {
		if slices.Contains(names, name) || slices.Contains(kept[:i], name) {
			return nil, fmt.Errorf("--keep %s: the output has a column of that name already", name)
		}
	}
	switch format {
	case Parquet:
		return newParquetOutput(names, kept, out), nil
	case CSV:
		for _, name := range kept { // no feature's name starts like a formula
			names = append(names, spelling.AsText(name))
		}
		return &csvOutput{textOutput{out}}, csv.NewWriter(out).WriteAll([][]string{names})
	default:
		return newJSONOutput(names, kept, out), nil
	}
}

type textOutput struct{ out io.Writer }

func (textOutput) cellsPerBatch() int { return 1 << 16 }
func (textOutput) close() error       { return nil }

func (t textOutput) commit(text []byte) func() error {
	return func() error {
		_, err := t.out.Write(text)
		return err
	}
}

func appendTime(dst []byte, millis int64) []byte {
	return time.UnixMilli(millis).UTC().AppendFormat(dst, export.TimeLayout)
}

type jsonOutput struct {
	textOutput
	keys     []string // of the features, each with its comma and colon
	keptKeys []string // likewise
	lineSize int      // about
}

func newJSONOutput(names, kept []string, out io.Writer) *jsonOutput {
	o := &jsonOutput{textOutput: textOutput{out}, lineSize: 96}
	for _, name := range names[2:] {
		key := `,"` + name + `":` // no name needs escapes
		o.keys, o.lineSize = append(o.keys, key), o.lineSize+len(key)+len("null")
	}
	for _, name := range kept {
		key, _ := jsontext.AppendQuote([]byte(","), name) // it mends a name that isn't UTF-8
		o.keptKeys = append(o.keptKeys, string(key)+":")
	}
	return o
}

func (o *jsonOutput) encode(b *batch) func() error {
	text := make([]byte, 0, b.rows*o.lineSize)
	b.each(func(r *reply) {
		text, _ = jsontext.AppendQuote(append(text, `{"id":`...), r.id) // an id is UTF-8
		text = append(appendTime(append(text, `,"time":"`...), r.time), '"')
		for i, c := range r.cells {
			text = append(text, o.keys[i]...)
			if c.known {
				text = strconv.AppendInt(text, c.value, 10)
			} else {
				text = append(text, "null"...)
			}
		}
		for i, value := range r.kept {
			text = value.appendJSON(append(text, o.keptKeys[i]...))
		}
		text = append(text, "}\n"...)
	})
	return o.commit(text)
}

type csvOutput struct{ textOutput }

func (o *csvOutput) encode(b *batch) func() error {
	text := bytes.NewBuffer(make([]byte, 0, 2*len(b.items)))
	quoting := csv.NewWriter(text) // only ids and kept values need it
	writeText := func(cell string) {
		_ = quoting.Write([]string{cell}) // a buffer doesn't fail
		quoting.Flush()
		text.Truncate(text.Len() - len("\n"))
	}
	b.each(func(r *reply) {
		writeText(spelling.AsText(string(r.id)))
		rest := appendTime(append(text.AvailableBuffer(), ','), r.time)
		for _, c := range r.cells {
			if rest = append(rest, ','); c.known {
				rest = strconv.AppendInt(rest, c.value, 10)
			}
		}
		text.Write(rest)
		for _, value := range r.kept {
			text.WriteByte(',')
			writeText(value.cell())
		}
		text.WriteByte('\n')
	})
	return o.commit(text.Bytes())
}
