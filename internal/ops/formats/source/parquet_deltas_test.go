package source

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/testing/must"
)

func TestDifferencesOf32BitValuesAreReadAtAnyWidth(t *testing.T) {
	type row struct {
		ID     string  `parquet:"id"`
		Type   string  `parquet:"type"`
		Time   int32   `parquet:"time,dict"`
		Device *uint32 `parquet:"device,delta"`
	}
	rows, want := make([]row, 300), make([]string, 300)
	for i := range rows {
		if rows[i].ID = "a"; i%7 != 6 {
			rows[i].Device = new(uint32(i+1) * 2654435761)
			want[i] = fmt.Sprint(*rows[i].Device)
		}
	}
	paths := []string{"testdata/duckdb-wide-deltas.parquet"} // DuckDB 1.5.1 wrote the same devices, with PARQUET_VERSION v2
	for _, version := range []int{1, 2} {
		path := filepath.Join(t.TempDir(), "own.parquet")
		must.Succeed(t, parquet.WriteFile(path, rows, parquet.DataPageVersion(version), parquet.PageBufferSize(100), parquet.Compression(&parquet.Zstd)))
		paths = append(paths, path)
	}
	for _, path := range paths {
		file := must.Get((&Input{Path: path}).Open(Options{Fields: []string{"device"}}))
		got := must.Get(file.Next()).Rows()
		file.Close()
		for i := range want {
			if got[i].Cells[3] != want[i] {
				t.Fatalf("%s: row %d has %s, not %s", path, i+1, got[i].Cells[3], want[i])
			}
		}
	}
}
