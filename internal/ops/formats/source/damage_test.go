package source

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/testing/must"
)

const (
	jsonRow   = `{"id":"a","type":"auth","time":1800000000000}` + "\n"
	csvHeader = "id,type,time\n"
	csvLine   = "a,auth,1800000000000\n"
)

// readAll returns the numbers of the rows up to the end or an error.
func readAll(raw io.Reader) (numbers []int64, err error) {
	f := &File{}
	defer f.Close()
	for f.rows, err = f.detect(raw, Options{}); err == nil; {
		var batch Batch
		if batch, err = f.Next(); errors.Is(err, io.EOF) {
			return numbers, nil
		} else if err == nil {
			for _, row := range batch.Rows() {
				numbers = append(numbers, row.Number)
			}
		}
	}
	return numbers, err
}

func packings(text string) map[string][]byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return map[string][]byte{"gzip": zipped.Bytes(), "zstd": must.Get(zstd.NewWriter(nil)).EncodeAll([]byte(text), nil)}
}

// failsOnce loses what it should have read.
type failsOnce struct{ failed bool }

func (f *failsOnce) Read([]byte) (int, error) {
	if f.failed {
		return 0, io.EOF
	}
	f.failed = true
	return 0, iotest.ErrTimeout
}

func TestAReadThatFailsOnceFailsTheFile(t *testing.T) {
	t.Parallel()
	for _, text := range []string{jsonRow, csvHeader + csvLine} {
		files := packings(text)
		files["plain"] = []byte(text)
		for name, file := range files {
			for at := range len(file) + 1 {
				if rows, err := readAll(io.MultiReader(bytes.NewReader(file[:at]), &failsOnce{}, bytes.NewReader(file[at:]))); err == nil {
					t.Errorf("%s, at byte %d of %d: got %d rows and no error", name, at, len(file), len(rows))
				}
			}
		}
	}
}

// The survey of an import passes over damage, which it will meet again. It must not pass over this.
func TestAFailedReadOfAParquetFileIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	type row struct {
		ID   string `parquet:"id"`
		Type string `parquet:"type"`
		Time int64  `parquet:"time"`
	}
	in := &Input{Path: filepath.Join(t.TempDir(), "rows.parquet")}
	must.Succeed(t, parquet.WriteFile(in.Path, []row{{"a", "auth", 1800000000000}}))
	f := must.Get(in.Look(Options{}))
	f.Close() // so that its reads fail
	if _, err := f.Next(); !errors.As(err, &ReadError{}) || !errors.Is(err, os.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func TestAPackedFileThatIsCutShortIsAnError(t *testing.T) {
	t.Parallel()
	for name, file := range packings(strings.Repeat(jsonRow, 3)) {
		for at := 1; at < len(file); at++ {
			if rows, err := readAll(io.MultiReader(bytes.NewReader(file), bytes.NewReader(file[:at]))); err == nil {
				t.Errorf("%s, cut at byte %d of its second part: got %d rows and no error", name, at, len(rows))
			}
		}
	}
}

func TestEmptyLinesDoNotEndATable(t *testing.T) {
	t.Parallel()
	const empty = MaxRow + 2*peekSize
	for _, end := range []string{"\n", "\r\n", "\r"} {
		text := strings.ReplaceAll(csvHeader+csvLine+strings.Repeat("\n", empty)+csvLine, "\n", end)
		if rows, err := readAll(strings.NewReader(text)); err != nil || len(rows) != 2 || rows[1] != empty+3 {
			t.Errorf("with %q, got the rows %v, %v", end, rows, err)
		}
	}
}
