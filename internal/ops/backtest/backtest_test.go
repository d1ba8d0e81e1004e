package backtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	_ "time/tzdata"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func prepared(t *testing.T, format Format, texts ...string) *Backtest {
	b := &Backtest{Format: format, TempDir: t.TempDir()}
	b.Features = must.Get(featurefile.Parse("", must.Get(os.ReadFile("testdata/features.yaml"))))
	for i, text := range texts {
		b.Files = append(b.Files, filepath.Join(t.TempDir(), fmt.Sprint("in", i)))
		must.Succeed(t, os.WriteFile(b.Files[i], []byte(text), 0o600))
	}
	return b
}

func outputOf(t *testing.T, b *Backtest) string {
	t.Helper()
	var out strings.Builder
	_, err := b.Run(t.Context(), &out)
	must.Succeed(t, err)
	if left := must.Get(os.ReadDir(b.TempDir)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	return out.String()
}

// small has a row without arrived, one that came before it, a tie, a bad amount, an overflow and a row without a key.
func small(t *testing.T, format Format) *Backtest {
	b := prepared(t, format, `{"id": "=1+1", "type": "auth", "time": "2027-01-05T10:00:02Z", "fields": {"card": "a", "amount": -5}}
{"id": "b,\"", "type": "auth", "time": "2027-01-05T10:00:03Z", "arrived": "2027-01-05T10:00:01Z", "fields": {"card": "a", "amount": -7}}
{"id": "c", "type": "auth", "time": "2027-01-05T10:00:00Z", "arrived": 1799143202000, "card": "a", "amount": "many"}`,
		"id,type,time,card,amount\nd,auth,2027-01-05T10:00:04Z,a,-9223372036854775807\ne,auth,2027-01-05T10:00:04Z,,1\n")
	b.Features = must.Get(featurefile.Parse("", []byte(`{fields: {card: key, amount: integer}, features: [
{name: spend, events: auth, by: card, window: 1h, sum: amount}, {name: auths, events: auth, by: card, window: 1h}]}`)))
	return b
}

func TestTextFormats(t *testing.T) {
	for format, want := range map[Format]string{
		CSV: `id,time,spend,auths
'=1+1,2027-01-05T10:00:02.000Z,-12,2
"b,""",2027-01-05T10:00:03.000Z,-7,1
c,2027-01-05T10:00:00.000Z,,3
d,2027-01-05T10:00:04.000Z,,4
e,2027-01-05T10:00:04.000Z,,
`,
		JSONLines: `{"id":"=1+1","time":"2027-01-05T10:00:02.000Z","spend":-12,"auths":2}
{"id":"b,\"","time":"2027-01-05T10:00:03.000Z","spend":-7,"auths":1}
{"id":"c","time":"2027-01-05T10:00:00.000Z","spend":null,"auths":3}
{"id":"d","time":"2027-01-05T10:00:04.000Z","spend":null,"auths":4}
{"id":"e","time":"2027-01-05T10:00:04.000Z","spend":null,"auths":null}
`,
	} {
		if got := outputOf(t, small(t, format)); got != want {
			t.Errorf("got\n%s", got)
		}
	}
}

func TestParquet(t *testing.T) {
	reader := parquet.NewGenericReader[any](strings.NewReader(outputOf(t, small(t, Parquet))))
	rows := make([]parquet.Row, 6)
	count, _ := reader.ReadRows(rows)
	const want = `[[id] [time] [spend] [auths]] [[=1+1 1799143202000 -12 2] [b," 1799143203000 -7 1] [c 1799143200000 <null> 3] ` +
		`[d 1799143204000 <null> 4] [e 1799143204000 <null> <null>]]`
	if got := fmt.Sprint(reader.Schema().Columns(), rows[:count]); got != want {
		t.Errorf("got %s", got)
	}
	empty := outputOf(t, prepared(t, Parquet, "", "id,type,time\n"))
	if count := parquet.NewGenericReader[any](strings.NewReader(empty)).NumRows(); count != 0 {
		t.Errorf("no input gave %d rows", count)
	}
}

func TestABadFileNamesItsLine(t *testing.T) {
	const start = "id,type,time,arrived,amount,hashed\na,auth,2027-01-05T10:00:00Z,,1,\n"
	for row, want := range map[string]string{
		"b,refund,2027-01-05T10:00:00Z,,1,":                   "is not one of the feature file's event types",
		"b,auth,,,1,":                                         "time is required",
		"b,auth,2127-01-05T10:00:00Z,,1,":                     "years 1972 to 2074",
		"b,auth,2027-01-05T10:00:00Z,soon,1,":                 "arrived: time",
		"b,auth,2027-01-05T10:00:00Z,2027-01-05T09:00:00Z,1,": "60 s after arrived",
		"b,auth,2027-01-05T10:00:00Z,,19.99,":                 "--scale amount",
		"b,auth,2027-01-05T10:00:00Z,,1,0123456789abcdef":     "hashed keys",
	} {
		_, err := prepared(t, CSV, start+row).Run(t.Context(), io.Discard)
		if err == nil || !strings.Contains(err.Error(), "in0:3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", row, err)
		}
	}
}

func TestAFailedWriteOrAnInterruptionIsAnError(t *testing.T) {
	reader, closed := io.Pipe()
	must.Succeed(t, reader.Close())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, format := range []Format{JSONLines, CSV, Parquet} {
		if _, err := small(t, format).Run(t.Context(), closed); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("a failed write gave %v", err)
		}
		if _, err := small(t, format).Run(ended, io.Discard); err == nil {
			t.Error("an interruption gave no error")
		}
	}
}

func TestParquetKeepsItsOrderOverRowGroups(t *testing.T) {
	const count = 150_000
	text := []byte("id,type,time,card\n")
	for i := range count {
		text = fmt.Appendf(text, "%d,auth,1800000000000,%s\n", i, "a"[min(i%100, 1):])
	}
	out := strings.NewReader(outputOf(t, prepared(t, Parquet, string(text))))
	rows := must.Get(parquet.Read[struct {
		ID    string `parquet:"id"`
		Auths *int64 `parquet:"auths"`
	}](out, out.Size()))
	if groups := len(must.Get(parquet.OpenFile(out, out.Size())).RowGroups()); groups < 3 || len(rows) != count {
		t.Fatalf("there are %d rows in %d groups", len(rows), groups)
	}
	for i, row := range rows {
		if row.ID != fmt.Sprint(i) || (row.Auths != nil) != (i%100 == 0) || row.Auths != nil && *row.Auths != int64(i/100+1) {
			t.Fatalf("row %d is %+v", i, row)
		}
	}
}
