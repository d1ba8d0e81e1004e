package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestABacktestKeepsColumnsInEveryFormat(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	features := write("f.yaml", "fields: {card: key}\nfeatures:\n  - {name: n, events: [auth], by: [card], window: 1h}\n")
	backtest := func(code int, want, input, output string, options ...string) {
		t.Helper()
		expect(t, code, want, append([]string{"backtest", "--features", features, "-o", output, input}, options...)...)
	}
	long := strings.Repeat("x", 500_000)
	table := write("in.csv", "id,type,time,card,Case Note\nb,auth,2027-01-05T10:00:01Z,c,\"=1+1,\"\"\"\na,auth,2027-01-05T10:00:00Z,c,-5\nc,auth,2027-01-05T10:00:02Z,,"+long+"\n")
	keep := []string{"--keep", "Case Note", "--keep", "card"}
	backtest(0, `"n":2,"Case Note":"=1+1,\"","card":"c"}`, table, "-", keep...)
	backtest(0, `"n":null,"Case Note":"`+long+`","card":null}`, table, "-", keep...)

	csv := filepath.Join(dir, "out.csv")
	backtest(0, "Wrote 3 rows", table, csv, keep...)
	want := "id,time,n,Case Note,card\nb,2027-01-05T10:00:01.000Z,2,\"'=1+1,\"\"\",c\na,2027-01-05T10:00:00.000Z,1,-5,c\nc,2027-01-05T10:00:02.000Z,," + long + ",\n"
	if got := string(must.Get(os.ReadFile(csv))); got != want {
		t.Errorf("the CSV file begins %.200q", got)
	}

	parquet := filepath.Join(dir, "out.parquet")
	backtest(0, "Wrote 3 rows", table, parquet, keep...)
	backtest(0, `"n":1,"Case Note":"-5"}`, parquet, "-", "--type=auth", "--ignore=n", "--keep=Case Note")

	lines := write("in.jsonl", `{"id":"a","type":"auth","time":"2027-01-05T10:00:00Z","fields":{"card":"c","risk":0.5},"label":{"fraud":true}}
{"id":"b","type":"auth","time":"2027-01-05T10:00:01Z","fields":{"card":"c","risk":"high"}}
`)
	backtest(0, `"n":1,"risk":0.5,"label.fraud":true}`, lines, "-", "--keep=risk,label.fraud")
	backtest(0, `"n":2,"risk":"high","label.fraud":null}`, lines, "-", "--keep=risk,label.fraud")
	backtest(exitFailed, "--keep crad: no row has that column", table, csv, "--keep=Case Note,crad")
	backtest(exitFailed, "a column of that name already", table, csv, "--keep=n")
}
