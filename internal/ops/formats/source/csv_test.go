package source

import (
	"bufio"
	"reflect"
	"strings"
	"testing"
)

func TestPlainAndQuotedLinesMixAndKeepTheirNumbers(t *testing.T) {
	const text = "title\nid,type,time\na,b,1\r\n\n\"c\nd\",e,\"2\n\"\nf,,3\ng\"h,i,4\nj,k,5\nl,m,6"
	reader, err := openCSV(bufio.NewReader(strings.NewReader(text)), []byte(text), nil, Options{})
	if err != nil {
		t.Fatal(err)
	}
	batch, err := reader.next()
	if err != nil {
		t.Fatal(err)
	}
	rows := batch.Rows()
	got := map[int64][]string{}
	for _, row := range rows {
		if row.Err == nil {
			got[row.Number] = row.Cells
		}
	}
	want := map[int64][]string{3: {"a", "b", "1"}, 5: {"c\nd", "e", "2\n"}, 8: {"f", "", "3"}, 10: {"j", "k", "5"}, 11: {"l", "m", "6"}}
	if len(rows) != len(want)+1 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", rows)
	}
}
