package source

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestAQuotedCellKeepsItsCarriageReturn(t *testing.T) {
	const key = "a\r\nb"
	reader := must.Get(openDecoded(strings.NewReader("id,type,time,card\ne,auth,1,\""+key+"\"\n"), Options{Fields: []string{"card"}}))
	rows := must.Get(reader.next()).Rows()
	if len(rows) != 1 || rows[0].Err != nil {
		t.Fatalf("got %+v", rows)
	}
	var broken error
	if got := rows[0].Cells[3]; got != key {
		broken = fmt.Errorf("%q is read as %q", key, got)
	}
	knownbug.Shows(t, "a quoted CSV cell loses a carriage return", broken)
}
