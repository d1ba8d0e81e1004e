package importer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
	"example.com/velocity/internal/testing/historytest"
)

var withTimes = strings.NewReplacer("NOW", stamp, "COMPACT", anHourAgo.Format("20060102150405")).Replace

// line writes an event as a live caller would.
func line(id, fields string) string {
	return fmt.Sprintf(`{"id":%q,"type":"auth","time":%q,"fields":{%s}}`+"\n", id, stamp, fields)
}

// parquetRow returns a file with one event, which has one more column.
func parquetRow(t *testing.T, name string, node parquet.Node, value any) string {
	t.Helper()
	columns := parquet.Group{"id": parquet.String(), "type": parquet.String(), "time": parquet.String()}
	row := map[string]any{"id": "a", "type": "auth", "time": stamp}
	columns[name], row[name] = node, value
	var out bytes.Buffer
	if err := parquet.Write(&out, []map[string]any{row}, parquet.NewSchema("row", columns)); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func decimal(scale int) parquet.Node { return parquet.Decimal(scale, 18, parquet.Int64Type) }

// A valueCase is a file, and the events or the message that it should give.
type valueCase struct {
	folder, content string
	reading         Reading
	want            string
}

func (v valueCase) run(t *testing.T) (stored [][]byte, messages string) {
	t.Helper()
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, withTimes(v.content))
	moved := filepath.Join(t.TempDir(), v.folder, "part")
	if err := os.MkdirAll(filepath.Dir(moved), 0o700); err != nil {
		t.Fatal(err)
	} else if err := os.Rename(o.Files[0], moved); err != nil {
		t.Fatal(err)
	}
	o.Files, o.Reading = []string{moved}, v.reading
	if report, err := Run(t.Context(), o); err != nil || len(report.Examples) > 0 {
		messages = fmt.Sprint(err, report.Examples)
	}
	return c.Distinct(), messages
}

var (
	inCents      = Reading{Scale: map[string]int{"amount": 2}}
	germanPoints = Reading{Cells: spelling.Cells{Thousands: "."}}
)

func TestValuesAreReadAsLiveEventsMeanThem(t *testing.T) {
	const amounts = "id,type,time,amount\n"
	british, cents := line("a", `"country":"GB"`), line("a", `"amount":1999`)
	for name, test := range map[string]valueCase{
		"a decimal id":    {content: parquetRow(t, "id", decimal(10), int64(1000_0000000000)), want: line("1000", "")},
		"a decimal key":   {content: parquetRow(t, "card", decimal(10), int64(42_0000000000)), want: line("a", `"card":42`)},
		"a decimal label": {content: parquetRow(t, "country", decimal(2), int64(826_00)), want: line("a", `"country":"826"`)},
		"a decimal amount, beside text with points": {
			content: parquetRow(t, "amount", decimal(3), int64(250_000)), reading: germanPoints.scaled(0), want: line("a", `"amount":250`),
		},
		"keys that are numbers": {
			content: "id,type,time,card\n7.0,auth,NOW,43.00\n", reading: Reading{AsNumber: []string{"id", "Card"}}, want: line("7", `"card":43`),
		},
		"exponents": {
			content: amounts + "a,auth,NOW,1e+05\nb,auth,NOW,1.0E7\n", want: line("a", `"amount":100000`) + line("b", `"amount":10000000`),
		},
		"cents": {
			content: amounts + "a,auth,NOW,19.99\nb,auth,NOW,500\nc,auth,NOW,\"-0,5\"\nd,auth,NOW,1.2500\ne,auth,NOW,\n", reading: inCents,
			want: cents + line("b", `"amount":50000`) + line("c", `"amount":-50`) + line("d", `"amount":125`) + line("e", ""),
		},
		"cents in JSON":    {content: line("a", `"amount":19.99`), reading: inCents, want: cents},
		"cents in a float": {content: parquetRow(t, "amount", parquet.Leaf(parquet.FloatType), float32(19.99)), reading: inCents, want: cents},
		"cents in an export": {
			content: "id,type,time,amount,hashed\na,auth,NOW,1999," + historytest.Start(t, "secret").Map.Fingerprint, reading: inCents, want: cents,
		},
		"a folder of Parquet": {folder: "dt=2027-01-05/country=GB", content: parquetRow(t, "id", parquet.String(), "a"), want: british},
		"a folder of JSON":    {folder: "country=GB", content: line("a", ""), want: british},
		"folders of CSV": {
			folder: "type=auth/shop=a%2Fb/card=__HIVE_DEFAULT_PARTITION__/batch=7", content: "id,time\na,NOW\n", want: line("a", `"merchant":"a/b"`),
			reading: Reading{Source: source.Options{Rename: map[string]string{"shop": "merchant"}, Ignore: []string{"batch"}}},
		},
		"a folder and a column": {folder: "country=gb", content: "id,type,time,country\na,auth,NOW,GB\n", want: british},
		"a later, wider header": {content: "id,type,time\nb,auth,NOW\nid,type,time,country\na,auth,NOW,GB\n", want: british + line("b", "")},
		"a later header of the same width": {
			content: "id,type,time,card\nb,auth,NOW,c\n\uFEFF\"Country\",Time,Type,ID\nGB,NOW,auth,a\n", want: british + line("b", `"card":"c"`),
		},
		"NA in two meanings": {
			content: "id,type,time,card,country\na,auth,NOW,NA,NA\n", want: line("a", `"country":"NA"`),
			reading: Reading{Cells: spelling.Cells{Null: []string{"NA"}}, AsText: []string{"country"}},
		},
		"a compact date": {content: "id,type,time\na,auth,COMPACT\n", reading: Reading{Times: spelling.Times{Zone: time.UTC}}, want: line("a", "")},
	} {
		want, _ := load(t, test.want, Reading{})
		if got, messages := test.run(t); len(want) == 0 || messages != "" || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}

func TestDoubtfulValuesStoreNothing(t *testing.T) {
	const amounts, cards = "id,type,time,amount\na,auth,NOW,500\n", "id,type,time,card\n"
	tests := []valueCase{
		{content: cards + "a,auth,NOW,43.00\n", want: "--as-number card"},
		{content: cards + "a,auth,NOW,1.0E7\n", want: "may have lost digits"},
		{content: amounts + "b,auth,NOW,19.99\n", want: "part:3: amount has a fraction"},
		{content: amounts + "b,auth,NOW,($19.99)\n", want: "--scale amount=N"},
		{content: amounts + "b,refund,never,\"19,99\"\n", want: "--scale amount=N"},
		{content: amounts + "b,auth,NOW,\"1,299.50\"\n", want: "--thousands"},
		{content: amounts + "b,auth,NOW,250.000\nc,auth,NOW,1250.000\n", reading: germanPoints, want: "can't be --thousands"},
		{content: line("a", `"amount":500.0`) + line("b", `"amount":"19.99"`), want: "--scale amount=N"},
		{content: parquetRow(t, "amount", decimal(3), int64(250_125)), reading: germanPoints, want: "--scale amount=N"},
		{content: parquetRow(t, "amount", parquet.Leaf(parquet.FloatType), float32(200_000.01)), reading: inCents, want: "hold exactly"},
		{content: amounts, reading: Reading{Scale: map[string]int{"card": 2}}, want: "type integer"},
		{content: amounts, folder: "nation=GB", want: `a folder of the path stands for the column "nation"`},
		{content: amounts, folder: "card=NULL", want: "--null 'NULL'"},
		{content: "a,auth,NOW\n" + amounts, want: "line 1 looks like an event"},
		{content: "key,type,time,amount\nb,auth,NOW,1\n" + amounts, want: "line 2 looks like an event"},
		{content: amounts + "key,type,time,card\nb,auth,NOW,1\n", want: "--one-header"},
		{content: "id,type,time\na,auth," + anHourAgo.Format("200601021504"), want: "--timezone"},
		{content: "id,type,time\na,auth," + anHourAgo.Format("060102150405"), want: "neither a Unix time"},
	}
	for _, nothing := range []string{"NA", "Null", "<nil>", "undefined", "NaT", ".", "-", `\\N`, "#VALUE!"} {
		tests = append(tests, valueCase{content: cards + "a,auth,NOW," + nothing, want: "--null '" + nothing})
	}
	for _, test := range tests {
		if stored, messages := test.run(t); len(stored) > 0 || !strings.Contains(messages, test.want) {
			t.Errorf("want nothing stored and a message with %q, got %d and %q", test.want, len(stored), messages)
		}
	}
}

func TestNoMessageOffersAnOptionThatCanOnlyMiscount(t *testing.T) {
	for option, contents := range map[string][]string{
		"--thousands": {parquetRow(t, "amount", decimal(3), int64(250_125))},
		"--verbatim":  {withCard("4.11111E+15"), withCard("'007"), withCard("NULL")},
		"--as-text":   {withCard("4.11111E+15"), withCard("'007"), edit("b@x.org", "NULL")},
		"--time-unit": {edit(stamp, "2027010510"), edit(stamp, "20270105"), edit(stamp, "46392.5")},
	} {
		for _, content := range contents {
			if _, messages := load(t, content, Reading{}); messages == "" || strings.Contains(messages, option) {
				t.Errorf("want a message without %s, got %q", option, messages)
			}
		}
	}
}

func TestOneFractionRefusesItsWholeColumn(t *testing.T) {
	const rows = 40_000 // several batches
	var text strings.Builder
	text.WriteString("id,type,time,amount\n")
	for i := range rows {
		fmt.Fprintf(&text, "e%d,auth,%s,500.0\n", i, stamp)
	}
	for last, want := range map[string]int{"19.99": 0, "19.0": rows + 1} {
		for _, piped := range []bool{false, true} {
			c, content := historytest.Start(t, "secret"), text.String()+"last,auth,"+stamp+","+last
			o := optionsFor(t, c, content)
			if piped && want > 0 {
				content += "\n" // without which a pipe's last row isn't loaded
			}
			if piped {
				o.Files[0] = pipeOf(t, gzipped(content))
			}
			if _, err := Run(t.Context(), o); len(c.Distinct()) != want || (err != nil) != (want == 0) {
				t.Errorf("ending in %s, piped %v: %d stored, %v", last, piped, len(c.Distinct()), err)
			}
		}
	}
}

func pipeOf(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() { _ = os.WriteFile(path, []byte(content), 0o600) }() // a failure shows in what is stored
	return path
}
