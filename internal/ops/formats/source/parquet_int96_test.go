package source

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/testing/must"
)

// fastparquet wrote the file, with times="int96" and two row groups.
func TestPaddedPagesOfOldTimestamps(t *testing.T) {
	file := must.Get((&Input{Path: "testdata/fastparquet-int96.parquet"}).Open(Options{}))
	defer file.Close()
	var cells [][]string
	for range 2 {
		for _, row := range must.Get(file.Next()).Rows() {
			cells = append(cells, row.Cells)
		}
	}
	if got := fmt.Sprint(cells); got != "[[a auth 2027-01-05T10:00:00.123] [b auth ] [c auth 2027-01-06T23:59:59.000]]" {
		t.Errorf("got %s", got)
	}
}
