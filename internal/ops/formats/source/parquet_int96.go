package source

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// int96IsUTC reports whether a file's footer shows a column of old timestamps to be instants. Impala and others write local times
// in the same way. Spark never does, and pandas says if a column has a zone.
func int96IsUTC(file *parquet.File, column string) bool {
	if _, bySpark := file.Lookup("org.apache.spark.sql.parquet.row.metadata"); bySpark {
		return true
	}
	var frame struct {
		Columns []struct {
			Name string `json:"name"`
			Type string `json:"pandas_type"`
		} `json:"columns"`
	}
	text, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(text), &frame) // otherwise it shows nothing
	for _, c := range frame.Columns {
		if c.Name == column {
			return c.Type == "datetimetz"
		}
	}
	return false
}

func renderUTCInt96(dst []byte, v parquet.Value) ([]byte, error) {
	dst, err := renderPlain(dst, v)
	return append(dst, 'Z'), err
}

const int96Size = 12

// plainInt96 reads a chunk of old timestamps in the simplest kind of page. fastparquet pads those, which the library takes for damage.
type plainInt96 struct {
	pages  []dataPage
	values []parquet.Value
}

// openPlainInt96 returns nil for any other chunk.
func openPlainInt96(file io.ReaderAt, chunk *format.ColumnMetaData, optional int) *plainInt96 {
	if chunk.Type != format.Int96 {
		return nil
	}
	pages := pagesOf(file, chunk, optional)
	if slices.ContainsFunc(pages, func(p dataPage) bool { return p.Type != format.DataPage || p.encoding() != format.Plain }) {
		return nil
	}
	return &plainInt96{pages: pages}
}

func (r *plainInt96) ReadValues(values []parquet.Value) (int, error) {
	for ; len(r.values) == 0; r.pages = r.pages[1:] {
		if len(r.pages) == 0 {
			return 0, io.EOF
		} else if err := r.decode(r.pages[0]); err != nil {
			return 0, err
		}
	}
	n := copy(values, r.values)
	r.values = r.values[n:]
	return n, nil
}

// decode panics if the page is too short, as the library does.
func (r *plainInt96) decode(page dataPage) error {
	present, data, err := page.read()
	for row := range present {
		var value parquet.Value
		if present[row] {
			value, data = parquet.Int96.Value(data[:int96Size]), data[int96Size:]
		}
		r.values = append(r.values, value)
	}
	return err
}

func (*plainInt96) Close() error { return nil }
