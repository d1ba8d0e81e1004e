package importer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func inEncoding(name string) Reading { return Reading{Source: source.Options{Encoding: name}} }

func renaming(fromAndTo ...string) Reading {
	r := Reading{Source: source.Options{Rename: map[string]string{}}}
	for i := 0; i < len(fromAndTo); i += 2 {
		r.Source.Rename[fromAndTo[i]] = fromAndTo[i+1]
	}
	return r
}

func (r Reading) scaled(places int) Reading {
	r.Scale = map[string]int{"amount": places}
	return r
}

func storeNothing(t *testing.T, tests map[string]valueCase) {
	t.Helper()
	for name, test := range tests {
		if stored, messages := test.run(t); len(stored) > 0 || !strings.Contains(messages, test.want) {
			t.Errorf("%s: want nothing stored and a message with %q, got %d and %q", name, test.want, len(stored), messages)
		}
	}
}

func TestTextThatCannotBeDecodedIsNotMended(t *testing.T) {
	const cards = "id,type,time,card\na,auth,NOW,"
	wide := "\xff\xfe" + strings.Join(strings.Split(withTimes(cards), ""), "\x00") + "\x00"
	storeNothing(t, map[string]valueCase{
		"UTF-8":     {content: cards + "user\xc8", reading: inEncoding("utf-8"), want: "not UTF-8"},
		"Shift JIS": {content: cards + "user\x85\x40", reading: inEncoding("shift_jis"), want: "not shift_jis"},
		"JSON":      {content: line("a", "\"card\":\"\x85\x40\""), reading: inEncoding("shift_jis"), want: "not shift_jis"},
		"UTF-16":    {content: wide + "\x3d\xd8\n\x00", want: "not utf-16"},
	})
}

func TestAnAmountThatCouldMeanTwoThingsIsRefusedWithAnyScale(t *testing.T) {
	const amounts = "id;type;time;amount\na;auth;NOW;"
	storeNothing(t, map[string]valueCase{
		"euros":              {content: amounts + "3.000", reading: inCents, want: "--thousands '.'"},
		"pesos":              {content: amounts + "25.000", reading: Reading{}.scaled(0), want: "--thousands '.'"},
		"dinars":             {content: amounts + "1.250", reading: Reading{}.scaled(3), want: "--thousands ','"},
		"a mark in two uses": {content: amounts + "250.000\nb;auth;NOW;19.99", reading: germanPoints.scaled(2), want: "can't be --thousands"},
		"a JSON string":      {content: line("a", `"amount":"3.000"`), reading: inCents, want: "as a JSON number"},
		"a narrow column":    {content: amounts + "1.2346E+11", want: "rounded"},
		"a longer exponent":  {content: amounts + "1.2346E+011", want: "rounded"},
		"a narrower one":     {content: amounts + "1E+11", want: "rounded"},
		"a scientific cell":  {content: amounts + "1,23E+05", want: "rounded"},
		"printf":             {content: amounts + "1.2346e+07", want: "rounded"},
	})
}

func TestOneAmountWithUnclearMarksStopsAScaledImport(t *testing.T) {
	t.Parallel()
	const late = "id,type,time,amount\nz,auth,NOW,2.550\n"
	tests := map[string]string{
		"CSV": "id,type,time,amount\na,auth,NOW,0.850\nb,auth,NOW,2.550\n", "a later batch": manyRows(20_000) + late,
		"JSON": line("a", `"amount":"0.850"`) + line("b", `"amount":"2.550"`),
	}
	for name, content := range tests {
		storeNothing(t, map[string]valueCase{name: {content: content, reading: Reading{}.scaled(3), want: "marks in the number are unclear"}})
	}
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, line("a", ""), parquetRow(t, "amount", parquet.String(), "2.550"))
	o.Reading = Reading{}.scaled(3)
	for _, o.Files = range [][]string{o.Files, {pipeOf(t, withTimes(tests["CSV"]))}, {pipeOf(t, gzipped(withTimes(tests["a later batch"])))}} {
		if _, err := Run(t.Context(), o); !errors.Is(err, spelling.ErrMarks) || len(c.Log()) > 0 {
			t.Errorf("of %s, %d rows were stored: %v", o.Files, len(c.Log()), err)
		}
	}
}

func TestARowOfAnotherWidthIsRejected(t *testing.T) {
	storeNothing(t, map[string]valueCase{
		"a comma in a name":          {content: "id,type,time,merchant,card,country\na,auth,NOW,Acme,Inc,c,\n", want: "has 7 cells"},
		"a cell missing, under ends": {content: "id,type,time,merchant,card,\na,auth,NOW,c,\n", want: "has 5 cells"},
	})
}

func TestAHeaderThatCannotBeFollowedStopsTheImport(t *testing.T) {
	const first, below = "id,type,time,card,merchant\na,auth,NOW,c,m", "\nb,auth,NOW,m,c\n"
	tests := map[string]valueCase{}
	for _, header := range []string{
		"id,type,time,merchant,card", "\uFEFFid,type,time,merchant,card", `"id","type","time","merchant","card"`,
		"id,kind,created_at,merchant,card", "txn,kind,created_at,shop,pan", "txn,kind,at,auth,pan",
	} {
		tests["no line end, and "+header] = valueCase{content: first + header + below, want: "part:2: "}
	}
	for _, header := range []string{
		"id,kind,created_at,merchant,card", "txn,kind,created_at,shop,pan", `txn,"kind",at,shop 2,pan`,
		"txn,kind,at,,pan", "txn,kind,at,NA,pan", "txn,kind,at,2027-01-05,pan", "txn,kind,at,auth,pan", "txn,kind,at,auth,card",
	} {
		tests[header] = valueCase{content: first + "\n" + header + below, want: "--one-header"}
	}
	tests["a quote in a header"] = valueCase{content: first + "\n\"id\" ,type,time,merchant,card" + below, want: "--one-header"}
	storeNothing(t, tests)
}

func TestNothingIsStoredBelowARejectedRowThatMayBeAHeader(t *testing.T) {
	tests := map[string]valueCase{
		"under a type's folder": {folder: "type=auth", content: "id,time,card,merchant\na,NOW,c,m\ntxn,at,,pan\nb,NOW,m,c\n", want: "--one-header"},
		"under a time's folder": {folder: "time=" + stamp, content: "id,type,card,merchant\na,auth,c,m\ntxn,auth,NA,pan\nb,auth,m,c\n", want: "--one-header"},
	}
	for _, row := range []string{
		"txn,kind,at,12,pan", "txn,kind,,store,pan", "txn,kind,NA,store,pan", "txn,auth,at,store,pan", "txn,kind,2027-01-05,store,pan",
		"txn,kind,at_20270105,store,pan", "0,1,2,3,4", "kind,at,store,pan", "x,auth,NOW,c,m0,1,2,3,4", `txn,kind,at,5" store,pan`,
	} {
		tests[row] = valueCase{content: "id,type,time,card,merchant\na,auth,NOW,c,m\n" + row + "\nb,auth,NOW,m,c\n", want: "--one-header"}
	}
	storeNothing(t, tests)
}

func TestOtherSeparatorsInALastCellAreText(t *testing.T) {
	const rows = "id,type,time,merchant,card\na,auth,NOW,m,x;y;z\nb,auth,NOW,\"m;\nn\",x|y|z\nc,auth,NOW,m,a (b; c; d)\nd,auth,NOW,m,"
	for _, last := range []string{"x;y;z", `"id;type;time"`, "id;type;time"} {
		if stored, messages := (valueCase{content: rows + last + "\r\n"}).run(t); len(stored) != 4 || messages != "" {
			t.Errorf("with %s, %d events were stored: %s", last, len(stored), messages)
		}
	}
}

func TestARowThatMayBeAHeaderStopsLaterBatchesAndAResumedImport(t *testing.T) {
	t.Parallel()
	const above = 16383 // so the row ends a batch
	c := historytest.Start(t, "secret")
	rows := strings.SplitAfter(manyRows(3*above), "\n")
	o := optionsFor(t, c, strings.Join(rows[:1+above], "")+"txn,kind,at,12\n"+strings.Join(rows[1+above:], ""))
	for _, o.Resume = range []bool{false, true} {
		if _, err := Run(t.Context(), o); !strings.Contains(fmt.Sprint(err), ":16385: ") || len(c.Distinct()) != above {
			t.Fatalf("%d events were stored: %v", len(c.Distinct()), err)
		}
	}
	o.Reading.OneHeader = true
	if report := must.Get(Run(t.Context(), o)); report.Resumed != above+1 || report.Rejected != 1 || len(c.Distinct()) != 3*above {
		t.Errorf("%d events were stored: %+v", len(c.Distinct()), report)
	}
}

func TestRowsThatAreNoHeaderAreOnlyRejected(t *testing.T) {
	const header, below = "id,type,time,card,merchant\n", "\nb,auth,NOW,c,m\n"
	check := func(rest string, reading Reading, want int) {
		t.Helper()
		stored, messages := valueCase{content: header + "a,auth,NOW,c,m\n" + rest, reading: reading}.run(t)
		if len(stored) != want || !strings.Contains(messages, "part:3") || strings.Contains(messages, "--one-header") {
			t.Errorf("with %q, %d events were stored: %s", rest, len(stored), messages)
		}
	}
	for _, row := range []string{"x,auth,NOW,c,Acme,Inc", `x,auth,NOW,5" tall,m`, "x,refund,NOW,c,m", "x,auth,NOW,NA,m", "x,auth,2027-01-05 10:00,c,m", "x,refund,NOW,c,r1;r2;r3"} {
		check(row+below, Reading{}, 2)
	}
	for _, row := range []string{
		"x,auth,never,card,email", "Total,,,,12", "(2 rows)", "x,auth,NOW,c,Acme,Inc,Leeds",
		"x,refund,NULL,c,m", "x,NULL,never,c,m", "x,y,auth,NOW,c", "x,refund,never,c,12", "abc,refund,pending,tok,m",
	} {
		check(row+below, Reading{OneHeader: true}, 2)
		check(row+"\n", Reading{}, 1)
		check(row+"\n"+header+below, Reading{}, 2)
	}
}

func TestABadRowOfWordsDoesNotStopTheImport(t *testing.T) {
	const inFolder, noted = "id,time,card\nx,NULL,tok\na,NOW,c\n", "id,type,time,card,notes\nx,auth,NOW,c,stolen, card\na,auth,NOW,c,\n"
	notes, null := source.Options{Ignore: []string{"notes"}}, spelling.Cells{Null: []string{"NULL"}}
	for name, test := range map[string]valueCase{
		"a null for a time":      {folder: "type=auth", content: inFolder, reading: Reading{Cells: null, OneHeader: true}},
		"a null without --null":  {folder: "type=auth", content: inFolder, reading: Reading{OneHeader: true}},
		"a note with a field":    {content: noted, reading: Reading{Source: notes}},
		"a note with two fields": {content: strings.Replace(noted, "stolen,", "stolen, device,", 1), reading: Reading{Source: notes, OneHeader: true}},
	} {
		if stored, messages := test.run(t); len(stored) != 1 || !strings.Contains(messages, "part:2") {
			t.Errorf("after %s, %d events were stored: %s", name, len(stored), messages)
		}
	}
}

func TestAnOptionThatDoesNotApplyIsRefused(t *testing.T) {
	inJSON, inParquet := line("a", `"country":"NA","amount":"25.000"`), parquetRow(t, "country", parquet.String(), "NA")
	const table = "id,type,time,card,amount\na,auth,NOW,c,5\n"
	null, trim := Reading{Cells: spelling.Cells{Null: []string{"NA"}}}, Reading{Cells: spelling.Cells{Trim: true}}
	storeNothing(t, map[string]valueCase{
		"--null, Parquet":      {content: inParquet, reading: null, want: "--null doesn't apply"},
		"--null, in a folder":  {content: inParquet, folder: "card=c", reading: null, want: "--null doesn't apply"},
		"--trim, Parquet":      {content: inParquet, reading: trim, want: "--trim doesn't apply"},
		"--encoding, Parquet":  {content: inParquet, reading: inEncoding("latin1"), want: "--encoding doesn't apply"},
		"--null, JSON":         {content: inJSON, reading: null, want: "--null doesn't apply"},
		"--trim, JSON":         {content: inJSON, reading: trim, want: "--trim doesn't apply"},
		"--thousands, JSON":    {content: inJSON, reading: germanPoints, want: "--thousands doesn't apply"},
		"--as-number, JSON":    {content: inJSON, reading: Reading{AsNumber: []string{"card"}}, want: "--as-number doesn't apply"},
		"--column, JSON":       {content: inJSON, reading: renaming("county", "card"), want: "--column county=card: no file has"},
		"a misspelt column":    {content: table, reading: renaming("crad", "device"), want: "--column crad=device: no file has"},
		"a column named twice": {content: table, reading: renaming("card", "device", "Card", "merchant"), want: "name the same column"},
		"a scale given twice": {
			content: "id,type,time,total\na,auth,NOW,5\n", want: "another --scale",
			reading: Reading{Source: renaming("total", "amount").Source, Scale: map[string]int{"total": 2, "amount": 3}},
		},
		"a name with two meanings": {
			content: "id,type,time,card,pan\na,auth,NOW,1.0,2.0\n", want: "--as-text card: that may be",
			reading: Reading{Source: renaming("card", "device", "pan", "card").Source, AsText: []string{"card"}},
		},
	})
}

func TestOptionsReachTheColumnsThatTheyName(t *testing.T) {
	replaced := renaming("total", "amount").scaled(2)
	replaced.Source.Ignore = []string{"amount"}
	for name, test := range map[string]valueCase{
		"a field that takes an ignored column's name": {
			content: "id,type,time,amount,total\na,auth,NOW,1,19.99\n", reading: replaced, want: line("a", `"amount":1999`),
		},
		"a column in the group of fields": {
			content: "id,type,time,fields.device\na,auth,NOW,m\n", reading: renaming("device", "merchant"), want: line("a", `"merchant":"m"`),
		},
		"a column of a later header": {
			content: "id,type,time\na,auth,NOW\nid,kind,time\nb,auth,NOW\n", reading: renaming("kind", "type"), want: line("a", "") + line("b", ""),
		},
		"a folder, and not the strings in it": {
			folder: "card=NA", content: parquetRow(t, "country", parquet.String(), "NA"),
			reading: Reading{Cells: spelling.Cells{Null: []string{"NA"}}}, want: line("a", `"country":"NA"`),
		},
		"a folder of JSON": {folder: "shop=m", content: line("a", ""), reading: renaming("shop", "merchant"), want: line("a", `"merchant":"m"`)},
	} {
		want, _ := load(t, test.want, Reading{})
		if got, messages := test.run(t); len(want) == 0 || messages != "" || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}

func TestNoOptionChangesAnExport(t *testing.T) {
	c := historytest.Start(t, "secret")
	must.Get(Run(t.Context(), optionsFor(t, c, line("43.00", `"country":"NA","amount":1999`)+line(" b", `"country":" Zürich"`))))
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		var backup strings.Builder
		must.Get(export.Events(t.Context(), &backup, export.Options{Client: c.Client, Format: format}))
		for _, reading := range []Reading{
			{Cells: spelling.Cells{Null: []string{"NA"}}}, {Cells: spelling.Cells{Trim: true}}, {Cells: spelling.Cells{Verbatim: true}},
			{AsNumber: []string{"id"}}, germanPoints, inCents, inEncoding("windows-1252"),
		} {
			stored, messages := valueCase{content: backup.String(), reading: reading}.run(t)
			if refused := len(stored) == 0 && strings.Contains(messages, "doesn't apply"); !refused && !reflect.DeepEqual(stored, c.Distinct()) {
				t.Errorf("%s with %+v gave %d other events: %s", format, reading, len(stored), messages)
			}
		}
	}
}

func TestAPipeLosesNothingToTheLookForARenamedColumn(t *testing.T) {
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c)
	o.Files, o.Reading = []string{pipeOf(t, strings.Replace(manyRows(20_000), "card", "pan", 1))}, renaming("pan", "card")
	if _, err := Run(t.Context(), o); err != nil || len(c.Distinct()) != 20_000 {
		t.Errorf("%d events were stored: %v", len(c.Distinct()), err)
	}
}

func TestTextAboveJSONLinesIsNamedAsTheCause(t *testing.T) {
	storeNothing(t, map[string]valueCase{"a comment": {content: "# history\n" + line("a", ""), want: "JSON Lines begin at line 2"}})
}

func TestAnOptionThatOnePartitionNeedsPassesForItsTable(t *testing.T) {
	for neighbour, passes := range map[string]bool{"card=c": true, "card=__HIVE_DEFAULT_PARTITION__": true, "device=d": false, "": false} {
		c, dir := historytest.Start(t, "secret"), t.TempDir()
		o := optionsFor(t, c)
		o.Reading.Cells.Null = []string{"NA"}
		for _, folder := range []string{neighbour, "card=NA"} {
			path := filepath.Join(dir, folder, "part")
			must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must.Succeed(t, os.WriteFile(path, []byte(parquetRow(t, "country", parquet.String(), "GB")), 0o600))
			o.Files = append(o.Files, path)
		}
		report, err := Run(t.Context(), o)
		if passes && (err != nil || report.Loaded != 2) || !passes && !strings.Contains(fmt.Sprint(err), "--null doesn't apply") {
			t.Errorf("beside %q, got %+v, %v", neighbour, report, err)
		}
	}
}
