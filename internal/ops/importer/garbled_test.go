package importer

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// loadsNothingGarbled imports a packed text whose checksum is wrong.
func loadsNothingGarbled(t *testing.T, piped bool) error {
	packed := []byte(gzipped("id,type,time,card\n" + strings.Repeat("a,auth,"+stamp+",c\n", 40_000)))
	packed[len(packed)-8] ^= 1
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, string(packed))
	if o.Reading.Scale = map[string]int{"amount": 2}; piped {
		o.Files = []string{pipeOf(t, string(packed))}
	}
	if _, err := Run(t.Context(), o); !strings.Contains(fmt.Sprint(err), "checksum") {
		t.Fatalf("got %v", err)
	} else if len(c.Log()) > 0 {
		return fmt.Errorf("%d rows were stored", len(c.Log()))
	}
	return nil
}

func TestNoRowOfAFileLoadsBeforeItsChecksumIsSeen(t *testing.T) {
	t.Parallel()
	must.Succeed(t, loadsNothingGarbled(t, false))
}

func TestNoRowOfAPipeLoadsBeforeItsChecksumIsSeen(t *testing.T) {
	t.Parallel()
	must.Succeed(t, loadsNothingGarbled(t, true))
}

func TestTwoBareQuotesSwallowNoRows(t *testing.T) {
	t.Parallel()
	row := func(notes string) string { return "a\tauth\t" + stamp + "\t" + notes + "\tc\n" }
	for rows, sound := range map[string]bool{
		row(`"urgent`) + row("none") + row(`monitor 27"`): false,
		row(`"urgent`) + row(`monitor 27"`):               false,
		row("\"a note\nover\ttwo lines\""):                true,
	} {
		if _, messages := load(t, "id\ttype\ttime\tnotes\tcard\n"+rows, Reading{Source: source.Options{Ignore: []string{"notes"}}}); (messages == "") != sound {
			t.Errorf("%q: got %q", rows, messages)
		}
	}
}

func TestACellOfSeveralLinesLoads(t *testing.T) {
	t.Parallel()
	typed, untyped := "id,type,time,notes\na,auth,"+stamp, "id,time,notes\na,"+stamp
	for _, test := range []struct {
		start, line      string
		multiline, loads bool
	}{
		{typed, "12 MG Road, Indiranagar, Bengaluru 560038, India", false, true},
		{typed, `{""code"":51,""msg"":""no"",""ref"":8812345,""v"":2}`, false, true},
		{untyped, "12 MG Road,560038,India", false, true},
		{untyped, "b," + stamp + ",27", false, false},
		{typed, "b,undeclared," + stamp + ",27", false, false},
		{typed, "b,auth," + stamp + ",27", false, false},
		{typed, "b,auth," + stamp + ",27", true, true},
	} {
		reading := Reading{Source: source.Options{Ignore: []string{"notes"}, Type: "auth"}}
		reading.Cells.Verbatim, reading.Source.Multiline = true, test.multiline
		if _, messages := load(t, test.start+",\"Priya\n"+test.line+"\"\n", reading); (messages == "") != test.loads {
			t.Errorf("%+v: got %q", test, messages)
		}
	}
}
