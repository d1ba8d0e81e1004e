package importer

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func int96Row(t *testing.T, footerKey, value string) string {
	t.Helper()
	type row struct {
		ID   string           `parquet:"id"`
		Type string           `parquet:"type"`
		Time deprecated.Int96 `parquet:"time"`
	}
	const day, julianEpoch = int64(24 * time.Hour), 2440588
	at := must.Get(time.Parse(time.RFC3339, stamp)).UnixNano()
	var out bytes.Buffer
	rows := []row{{"a", "auth", deprecated.Int96{uint32(at % day), uint32(at % day >> 32), uint32(at/day + julianEpoch)}}}
	must.Succeed(t, parquet.Write(&out, rows, parquet.KeyValueMetadata(footerKey, value)))
	return out.String()
}

const nestedLine = `{"id":"a","type":"auth","meta":{"at":"NOW","tags":[1]},"card":{"token":"c","bin":411111},"refund":null}`

func nestedRow(t *testing.T) string {
	return parquetRow(t, "card", parquet.Group{"token": parquet.Optional(parquet.String()), "bin": parquet.String()}, map[string]any{"token": "c", "bin": "4"})
}

func TestALineMayHaveAnyMemberOfARequestsBody(t *testing.T) {
	t.Parallel()
	const features = "fields: {card: key}\nfeatures: [{name: n, events: auth, by: card, window: 1h}]"
	const body = `{"id":"a","type":"auth","stamp":"NOW","fields":{"card":"c"},"features":["n"],"windows":{"w":{"feature":"n","from":"1m"}}`
	for _, line := range []string{body + "}", body + `,"arrived":"NOW"}`} {
		events, _, err := scanEvents(t.Context(), features, fileWith(t, line), Reading{})
		if err != nil || events[0].Time != must.Get(time.Parse(time.RFC3339, stamp)).UnixMilli() {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestFilesOfOtherShapesGiveTheSameEvents(t *testing.T) {
	t.Parallel()
	typed, escaped := Reading{Source: source.Options{Type: "auth"}}, Reading{Source: source.Options{Backslashes: true}}
	token, nested := renaming("card.token", "card"), renaming("card.token", "card", "meta.at", "time")
	token.Source.Ignore, nested.Source.Ignore = []string{"card"}, []string{"card", "meta"}
	var zoned Reading
	zoned.Times.Zone = time.FixedZone("", 3600)
	card, quoted := line("a", `"card":"c"`), line("a", `"merchant":"5\" \\ \"x\",\n\\","card":"a\\\\b"`)
	for name, test := range map[string]valueCase{
		"flat JSON":           {content: `{"id":7,"type":"auth","time":"NOW","Card":"c","amount":5,"ip":null}`, want: line("7", `"card":"c","amount":5`)},
		"nested JSON":         {content: nestedLine, reading: nested, want: card},
		"a renamed member":    {content: strings.Repeat(line("b", ""), 2000) + line("a", `"pan":"c"`), reading: renaming("pan", "card"), want: line("b", "") + card},
		"nested Parquet":      {content: nestedRow(t), reading: token, want: card},
		"CSV without a type":  {content: "id,time,card\na,NOW,c\n", reading: typed, want: card},
		"JSON without a type": {content: `{"id":"a","time":"NOW","card":"c"}`, reading: typed, want: card},
		"an empty type":       {content: "id,type,time,card\na,,NOW,c\n", reading: typed, want: card},
		"its own type":        {content: card, reading: Reading{Source: source.Options{Type: "login"}}, want: card},
		"backslashes": {
			content: "id,type,time,merchant,card\n" + strings.Repeat(`a,auth,NOW,"5\" \\ \"x\",`+"\n"+`\\",a\\b`+"\n", 500), reading: escaped, want: quoted,
		},
		"INT96 from Spark":  {content: int96Row(t, "org.apache.spark.sql.parquet.row.metadata", "{}"), want: line("a", "")},
		"INT96 and a zone":  {content: int96Row(t, "org.apache.spark.sql.parquet.row.metadata", "{}"), reading: zoned, want: line("a", "")},
		"INT96 from pandas": {content: int96Row(t, "pandas", `{"columns":[{"name":"time","pandas_type":"datetimetz"}]}`), want: line("a", "")},
	} {
		want, _ := load(t, test.want, Reading{})
		if got, messages := test.run(t); len(want) == 0 || messages != "" || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}

func TestFilesOfOtherShapesNameTheOptionThatTheyNeed(t *testing.T) {
	t.Parallel()
	const header = "id,type,time,merchant\na,auth,NOW,"
	storeNothing(t, map[string]valueCase{
		"an unknown member":   {content: `{"id":"a","type":"auth","time":"NOW","crad":"c"}`, want: "values numbered [4]"},
		"nested JSON":         {content: nestedLine, want: "values numbered [3 4 5 6] aren't declared"},
		"nested Parquet":      {content: nestedRow(t), want: "--column NAME=FIELD"},
		"a member twice":      {content: `{"id":"a","type":"auth","time":"NOW","card":"c","fields":{"card":"d"}}`, want: "given twice"},
		"two flat objects":    {content: strings.Repeat(`{"id":"a","type":"auth","time":"NOW","card":"c"}`, 2), want: "not one valid JSON object"},
		"flat dollars":        {content: `{"id":"a","type":"auth","time":"NOW","amount":5}` + "\n" + `{"note":1,"amount":19.99}`, want: "--scale"},
		"no type":             {content: "id,time,card\na,NOW,c\n", want: "--type"},
		"no type in JSON":     {content: `{"id":"a","time":"NOW","card":"c"}`, want: "--type"},
		"an undeclared type":  {content: "id,time\na,NOW\n", reading: Reading{Source: source.Options{Type: "Auth"}}, want: "--type Auth"},
		"backslashes":         {content: header + `"5\" tall"`, want: "--backslash-escapes"},
		"one at a cell's end": {content: header + `"5\""` + "\nb,auth,NOW,\"m\"\n", want: "--backslash-escapes"},
		"a local INT96":       {content: int96Row(t, "pandas", `{"columns":[{"name":"time","pandas_type":"datetime"}]}`), want: "--timezone"},
	})
}

func TestRowsThatCountNowhereAreReported(t *testing.T) {
	t.Parallel()
	rows := line("a", `"card":"c"`) + line("a", `"country":"GB"`)
	if report := must.Get(Run(t.Context(), optionsFor(t, historytest.Start(t, "secret"), rows))); report.Loaded != 2 || report.Uncounted != 1 {
		t.Errorf("got %+v", report)
	}
}
