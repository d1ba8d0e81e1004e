package importer

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/unicode"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

var (
	anHourAgo = time.Now().Add(-time.Hour).UTC().Truncate(time.Second)
	stamp     = anHourAgo.Format(time.RFC3339)

	sampleJSON = `{"id":"a","type":"auth","time":"` + stamp + `","fields":{"card":41,"email":"É@x.org","amount":1299}}` + "\n" +
		fmt.Sprintf(`{"id":"b","type":"login","time":%d,"fields":{"card":null,"email":"b@x.org"}}`, anHourAgo.UnixMilli())
	sampleCSV = "id,type,time,card,email,amount\na,auth," + stamp + ",41,é@x.org,1299\nb,login," + stamp + ",,b@x.org,\n"
)

func optionsFor(t *testing.T, c *historytest.Cluster, contents ...string) Options {
	t.Helper()
	dir := t.TempDir()
	o := Options{Client: c.Client, Hasher: c.Hasher, StateDir: dir, Rejects: filepath.Join(dir, "rejects.csv")}
	for i, content := range contents {
		o.Files = append(o.Files, filepath.Join(dir, fmt.Sprint("input", i)))
		if err := os.WriteFile(o.Files[i], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return o
}

// load imports one file into a new cluster, and returns its events, or else all the messages.
func load(t *testing.T, content string, reading Reading) (events [][]byte, messages string) {
	t.Helper()
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, content)
	o.Reading = reading
	report, err := Run(t.Context(), o)
	if err != nil || len(report.Examples) > 0 {
		return nil, fmt.Sprint(err, report.Examples)
	}
	return c.Distinct(), ""
}

func edit(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(sampleCSV) }

// withCard matches the commas too, since the sample's time may hold the card's digits.
func withCard(cell string) string { return edit(",41,", ","+cell+",") }

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return out.String()
}

type frameRow struct {
	ID     string    `parquet:"ID"`
	Type   string    `parquet:"type,dict"`
	Time   time.Time `parquet:"time,timestamp(microsecond)"`
	Card   *float64  `parquet:"card"`
	Email  string    `parquet:"email"`
	Amount int64     `parquet:"amount,optional,decimal(0:18)"`
}

func sampleParquet(t *testing.T, card float64) string {
	t.Helper()
	var out bytes.Buffer
	rows := []frameRow{{"a", "auth", anHourAgo, &card, "é@x.org", 1299}, {"b", "login", anHourAgo, nil, "b@x.org", 0}}
	if err := parquet.Write(&out, rows, parquet.MaxRowsPerRowGroup(1)); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestEveryFormOfAFileGivesTheSameEvents(t *testing.T) {
	want, _ := load(t, sampleJSON, Reading{})
	if len(want) != 2 {
		t.Fatalf("the sample gave %d events", len(want))
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(edit(",", "\t"))
	for name, test := range map[string]struct {
		content string
		reading Reading
	}{
		"CSV":                  {content: sampleCSV},
		"Parquet":              {content: sampleParquet(t, 41)},
		"gzip":                 {content: gzipped(sampleJSON)},
		"JSON from Windows":    {content: "\uFEFF\r\n" + strings.ReplaceAll(sampleJSON, "\n", "\r\n\r\n")},
		"JSON from a database": {content: strings.Replace(sampleJSON, stamp, anHourAgo.Format("2006-01-02 15:04:05-07"), 1)},
		"a spreadsheet's CSV": {
			content: "\uFEFFsep=;\r\nReport\r\n\r\n" + edit(",", ";", "\n", ";\r\n;;;\r\n", "id", "ID", "card", "Card"),
		},
		"UTF-16 with tabs":   {content: utf16},
		"carriage returns":   {content: edit("\n", "\r")},
		"padded":             {content: edit(",", ", ")},
		"joined files":       {content: sampleCSV + "\uFEFF" + sampleCSV},
		"a data frame's CSV": {content: edit("id,", ",id,", "\na,", "\n0,a,", "\nb,", "\n1,b,", "1299", "1299.0")},
		"Windows-1252":       {edit("é", "\xe9"), Reading{Source: source.Options{Encoding: "windows-1252"}}},
		"NULL and thousands": {
			edit(",,", ",NULL,", "1299", `"1,299"`), Reading{Cells: spelling.Cells{Null: []string{"NULL"}, Thousands: ","}},
		},
		"local dates": {
			edit(stamp, anHourAgo.Format("02.01.2006 15:04:05")), Reading{Times: spelling.Times{Zone: time.UTC, DateOrder: "dmy"}},
		},
		"carriage returns, and a line feed in a cell": {
			edit("amount\n", "amount,notes\r", "\n", ",\"two\nlines\"\r"), Reading{Source: source.Options{Ignore: []string{"notes"}}},
		},
		"an export's column of a dropped field": {
			edit("amount\n", "amount,fields.old\n", "\n", ",x\n"), Reading{Source: source.Options{Ignore: []string{"old"}}},
		},
		"JSON with a dropped field": {
			strings.ReplaceAll(sampleJSON, `"card"`, `"old":"x","card"`), Reading{Source: source.Options{Ignore: []string{"old"}}},
		},
		"other columns": {
			edit("time", "Created At", "amount\n", "amount,notes\n", "\n", ",\"two\nlines\"\n"),
			Reading{Source: source.Options{Rename: map[string]string{"created_at": "time"}, Ignore: []string{"Notes"}}},
		},
	} {
		if got, messages := load(t, test.content, test.reading); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}

func TestAFileThatCannotBeReadSaysWhy(t *testing.T) {
	whole := sampleParquet(t, 41)
	for want, content := range map[string]string{
		"columns numbered [4] aren't declared": edit("card", "crad"),
		`no column "time"`:                     edit("time", "when"),
		`no column "id"`:                       "just some text",
		"hold the same thing":                  edit("email", "CARD"),
		"has 5 cells":                          edit(",41,", ","),
		"line 2: a quote is not":               withCard(`"41`),
		"a quote stands inside":                withCard(`4"1`),
		"--encoding":                           edit("é", "\xe9"),
		"--null 'NULL'":                        edit(",,", ",NULL,"),
		"--thousands":                          edit("1299", "1.000"),
		"must be a whole number":               edit("1299", "twelve"),
		"may have lost digits":                 withCard("4.1E+15"),
		"--timezone":                           edit("Z", ""),
		"has no rows":                          "",
		"a column without a name":              edit("card", ""),
		"the row is longer than":               withCard(strings.Repeat("4", 2*source.MaxRow)),
		"line 1 is longer than":                "{" + strings.Repeat(" ", 2*source.MaxRow),
		"JSON array":                           "[" + sampleJSON + "]",
		"time is required":                     `{"id":"a","type":"auth"}`,
		"--time-unit":                          fmt.Sprintf(`{"id":"a","type":"auth","time":%d}`, anHourAgo.Unix()),
		"another secret":                       `{"id":"a","type":"auth","time":"` + stamp + `","hashed":"0123"}`,
		"unexpected EOF":                       strings.TrimRight(gzipped(sampleJSON), "\x00"),
		"incomplete or damaged":                whole[:len(whole)-9],
		"too large for its floating-":          sampleParquet(t, 1<<60),
	} {
		if _, messages := load(t, content, Reading{}); !strings.Contains(messages, want) {
			t.Errorf("want a message with %q, got %.300q", want, messages)
		}
	}
}

func TestAnExportLoadsAsTheSameEvents(t *testing.T) {
	c := historytest.Start(t, "secret")
	if _, err := Run(t.Context(), optionsFor(t, c, sampleJSON, manyRows(10_000))); err != nil {
		t.Fatal(err)
	}
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		var backup strings.Builder
		if _, err := export.Events(t.Context(), &backup, export.Options{Client: c.Client, Format: format}); err != nil {
			t.Fatal(err)
		}
		if got, messages := load(t, backup.String(), Reading{}); len(got) != 10_002 || !reflect.DeepEqual(got, c.Distinct()) {
			t.Errorf("%s: got %d other events; %s", format, len(got), messages)
		}
	}
}

func TestAnExportThatLacksANetworkLeavesItsFeaturesWaiting(t *testing.T) {
	c := historytest.Start(t, "secret")
	defs, err := featurefile.Parse("features", []byte(`
fields: {ip: ip, net: {network: ip}}
features:
  - {name: by_ip, events: [auth], by: [ip], window: 30d}
  - {name: by_net, events: [auth], by: [net], window: 2h}
`))
	if err != nil {
		t.Fatal(err)
	}
	c.Map.Features = defs
	hash := strings.Repeat("a", 24)
	backup := strings.NewReplacer("NEW", stamp, "OLD", anHourAgo.Add(-2*time.Hour).Format(time.RFC3339),
		"HASH", hash, "SECRET", c.Map.Fingerprint, "KIND", defs.Fields[1].Kind()).Replace(`id,type,time,ip,net,hashed,export_note
lacking,auth,NEW,HASH,,SECRET,"{""as_of"":1,""kinds"":{""ip"":""ip"",""net"":""KIND""},""types"":{""auth"":0}}"
whole,auth,NEW,HASH,HASH,SECRET,
outside,auth,OLD,HASH,,SECRET,
no-address,auth,NEW,,,SECRET,
`)
	from := historytest.Start(t, "secret")
	from.Map.Features = defs
	must.Get(Run(t.Context(), optionsFor(t, from, backup)))
	from.EditMap(func(m *cluster.Map) { m.Features = defs }) // so its note tells of no gap
	o := optionsFor(t, c, exported(t, from, export.Options{}))
	o.Complete = true
	report, err := Run(t.Context(), o)
	if err != nil || report.Loaded != 4 || report.Incomplete != 0 {
		t.Fatalf("got %+v, %v", report, err)
	}
	byIP, byNet := c.Map.Features.Feature("by_ip"), c.Map.Features.Feature("by_net")
	if byIP.WholeFrom != 0 || byNet.WholeFrom != anHourAgo.UnixMilli()+1 {
		t.Errorf("the features are %+v and %+v", byIP, byNet)
	}
}

func TestDamageLosesNoRowInSilence(t *testing.T) {
	c := historytest.Start(t, "secret")
	for _, sample := range []string{sampleJSON, sampleCSV, sampleParquet(t, 41)} {
		for i := 0; i < len(sample); i += 1 + len(sample)/60 {
			damaged := []byte(sample)
			damaged[i] ^= 0x55
			o := optionsFor(t, c, string(damaged))
			o.DryRun = true
			if report, err := Run(t.Context(), o); err == nil && report.Rows < 2 && len(report.Examples) == 0 {
				t.Errorf("a change at byte %d of %.4q lost rows in silence: %+v", i, sample, report)
			}
		}
	}
}
