package source

import (
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// wideDeltas reads 32-bit values that are stored as differences. Some writers give those 33 bits, and the library
// then returns other values. So such pages are decoded with 64, and only the others are left to the library.
type wideDeltas struct {
	chunkReader // the library's
	pages       []dataPage
	values      []parquet.Value // left of a page of differences
	rows        int             // left of another page
	passed      int             // rows that the library has yet to pass over
}

func withWideDeltas(library chunkReader, file io.ReaderAt, chunk *format.ColumnMetaData, optional int) chunkReader {
	if chunk.Type != format.Int32 {
		return library
	}
	return &wideDeltas{chunkReader: library, pages: pagesOf(file, chunk, optional)}
}

func (r *wideDeltas) ReadValues(values []parquet.Value) (n int, err error) {
	for ; len(r.values)+r.rows == 0; r.pages = r.pages[1:] {
		if len(r.pages) == 0 {
			return 0, io.EOF
		} else if err := r.begin(r.pages[0]); err != nil {
			return 0, err
		}
	}
	if r.rows == 0 {
		n = copy(values, r.values)
		r.values, r.passed = r.values[n:], r.passed+n
		return n, nil
	}
	for ; r.passed > 0; r.passed -= n {
		if n, err = r.chunkReader.ReadValues(values[:min(len(values), r.passed)]); err != nil {
			return 0, err
		}
	}
	n, err = r.chunkReader.ReadValues(values[:min(len(values), r.rows)])
	r.rows -= n
	return n, err
}

// begin panics if the page is too short, as the library does.
func (r *wideDeltas) begin(page dataPage) error {
	if page.encoding() != format.DeltaBinaryPacked {
		r.rows = int(valuesIn(page.PageHeader))
		return nil
	}
	present, data, err := page.read()
	var numbers []int64
	if err == nil && len(data) > 0 {
		numbers, err = parquet.DeltaBinaryPacked.DecodeInt64(nil, data)
	}
	if err != nil {
		return err
	}
	r.values = make([]parquet.Value, len(present))
	for row := range present {
		if present[row] {
			r.values[row], numbers = parquet.Int32Value(int32(numbers[0])), numbers[1:]
		}
	}
	return nil
}
