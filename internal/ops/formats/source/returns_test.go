package source

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestAQuotedCellKeepsItsCarriageReturn(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	keys := []string{"a\r\nb", "a\nb", "a\rb", "a\r\r\nb", "\r\n\n\r\n", "a\n\rb\r", "a" + strings.Repeat("long\r\n\n", 90_000)}
	for _, end := range []string{"\n", "\r\n", "\r"} {
		var text strings.Builder
		var want []string
		text.WriteString("title" + end + "id,type,time,card,device" + end)
		for range 4 { // more than is kept of the text
			for i, key := range keys {
				other := keys[(i+1)%3]
				text.WriteString(end + "p,auth,1799143200000,c,d" + end + `e,auth,1,"` + key + `","` + other + `"` + end)
				want = append(want, "c", "d", key, other)
			}
		}
		for _, file := range []string{text.String(), strings.TrimSuffix(text.String(), end)} {
			reader := must.Get(new(File).openDecoded(strings.NewReader(file), Options{Fields: []string{"card", "device"}}))
			var got []string
			for batch, err := reader.next(); !errors.Is(err, io.EOF); batch, err = reader.next() {
				must.Succeed(t, err)
				for _, row := range batch.Rows() {
					must.Succeed(t, row.Err)
					got = append(got, row.Cells[3:]...)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("with lines that end in %q, the cells are %.12q", end, got)
			}
		}
	}
}
