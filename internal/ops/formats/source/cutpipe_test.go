package source

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func pipeWith(t *testing.T, text string) *os.File {
	in, out, err := os.Pipe()
	must.Succeed(t, err)
	t.Cleanup(func() { _ = in.Close() })
	must.Get(out.WriteString(text))
	must.Succeed(t, out.Close())
	return in
}

func TestAPipesLastRowNeedsItsLineEnd(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for last, want := range map[string]error{"c12": ErrCutPipe, "c123" + end: nil, "c123" + end + " ": nil} {
			text := "id,type,time,card" + end + "a,auth,1800000000000,c1" + end + "b,auth,1800000000000," + last
			file := must.Get((&Input{Path: fmt.Sprint("/dev/fd/", pipeWith(t, text).Fd())}).Open(Options{Fields: []string{"card"}}))
			var rows []Row
			for batch, err := file.Next(); !errors.Is(err, io.EOF); batch, err = file.Next() {
				must.Succeed(t, err)
				rows = append(rows, batch.Rows()...)
			}
			if file.Close(); len(rows) != 2 || rows[0].Err != nil || !errors.Is(rows[1].Err, want) {
				t.Errorf("%q: got %v", text, rows)
			}
			if _, err := ReadList(pipeWith(t, "card"+end+last), featurefile.Reference(), ListOptions{}); !errors.Is(err, want) {
				t.Errorf("a list that ends in %q: got %v", last, err)
			}
		}
	}
}

func TestAPackedPipeIsWholeWithoutItsLastLineEnd(t *testing.T) {
	for last, noted := range map[string]bool{"c12": true, "c123\n": false} {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		must.Get(io.WriteString(packer, "id,type,time,card\na,auth,1800000000000,"+last))
		must.Succeed(t, packer.Close())
		file := must.Get((&Input{Path: fmt.Sprint("/dev/fd/", pipeWith(t, packed.String()).Fd())}).Open(Options{Fields: []string{"card"}}))
		batch := must.Get(file.Next())
		rows := batch.Rows()
		if file.Close(); len(rows) != 1 || rows[0].Err != nil || batch.NoLastLineEnd != noted {
			t.Errorf("%q: got %v", last, rows)
		}
	}
}
