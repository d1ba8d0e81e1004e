package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

type exportedRow struct {
	ID     string
	Fields map[string]any
}

func exportedRows(t *testing.T, c *devcluster.Cluster, options string) map[string]exportedRow {
	t.Helper()
	rows := map[string]exportedRow{}
	for line := range strings.Lines(expectOutput(t, c, "export events "+options, 0)) {
		var row exportedRow
		must.Succeed(t, json.Unmarshal([]byte(line), &row))
		rows[row.ID] = row
	}
	return rows
}

func TestAHashFromAnExportNamesTheSameIdentifierAsItsValue(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	for i := range 5 { // the merchant has the device's value, and so its hash
		body := fmt.Sprintf(`{"id":"e%d","type":"auth","fields":{"card":"c%[1]d","device":"d","merchant":"d","ip":"192.0.2.1","email":"Ann@example.com"}}`, i)
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
	}
	hashes := exportedRows(t, c, "")["e0"].Fields
	device := fmt.Sprint("device=", hashes["device"])
	expectOutput(t, c, "explain device_events_24h --hash "+device, 0, "is 5 as of", `"e4"`)
	expectOutput(t, c, fmt.Sprint("explain device_events_24h --hash ", device, " --at ", time.Now().UnixMilli()), 0, "is 5 as of")
	expectOutput(t, c, "explain device_merchant_auths_7d merchant=d --hash "+device, 0, "is 5 as of")
	expectOutput(t, c, "explain device_events_24h "+device, 0, "is 0 as of", "pass it as --hash device=HEX")
	for arguments, complaint := range map[string]string{
		"--hash device=5b1f":                          "24 hexadecimal digits",
		"--hash devise=5b1f":                          "not declared",
		"--hash amount=5b1f":                          "no identifier",
		"device=d --hash " + device:                   "both by its value and by its hash",
		fmt.Sprintf("--hash %s --hash %[1]s", device): "given twice",
	} {
		expectOutput(t, c, "explain device_events_24h "+arguments, exitFailed, complaint)
		expectOutput(t, c, "erase --yes "+arguments, exitFailed, complaint)
	}
	expectOutput(t, c, "erase --yes --every-field --hash "+device, exitFailed, "can't be erased from every field")

	asReader := fmt.Sprintf(`{"feature":"device_events_24h","hashes":{"device":%q}}`, hashes["device"])
	response, err := c.Admin.Call(t.Context(), c.Nodes[0].Addr, http.MethodPost, admin.ExplainPath, strings.NewReader(asReader))
	must.Succeed(t, err)
	must.Succeed(t, response.Body.Close())
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("the readers' route answered a hash with %s", response.Status)
	}

	byHash := fmt.Sprintf("erase --hash %s --hash email=%s --hash ip=%s", device, hashes["email"], hashes["ip"])
	const byValue = "erase device=d email=ann@example.com ip=192.0.2.1"
	if got, want := expectOutput(t, c, byHash, exitFailed, "from 5 logged events"), expectOutput(t, c, byValue, exitFailed); got != want {
		t.Errorf("the hashes would take\n%s\nand the values\n%s", got, want)
	}
	var ofHashes, ofValues admin.Erasure
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, byHash+" --yes --json", 0)), &ofHashes))
	expectOutput(t, c, "explain device_events_24h --hash "+device, 0, "is 0 as of", "holds 0 events")
	if left := exportedRows(t, c, "")["e0"].Fields; left["device"] != nil || left["email"] != nil || left["merchant"] != hashes["merchant"] {
		t.Errorf("the event is left with %v", left)
	}
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, byValue+" --yes --json", 0)), &ofValues))
	if !slices.Equal(ofHashes.Marks, ofValues.Marks) {
		t.Errorf("the hashes made the tombstones %v, and the values %v", ofHashes.Marks, ofValues.Marks)
	}
}

func TestAnExportOfSomeTimesIsNoBackup(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	first := time.Now().Add(-time.Hour).UnixMilli()
	for i := range int64(6) {
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", fmt.Sprintf(`{"id":"e%d","type":"auth","time":%d,"fields":{"card":"c%[1]d"}}`, i, first+i))
	}
	since, until := fmt.Sprint("--since ", first+2), "--until "+time.UnixMilli(first+4).UTC().Format(time.RFC3339Nano)
	for options, want := range map[string]string{since: "e2 e3 e4 e5", until: "e0 e1 e2 e3", since + " " + until: "e2 e3"} {
		if got := strings.Join(slices.Sorted(maps.Keys(exportedRows(t, c, options))), " "); got != want {
			t.Errorf("%s gave %s, want %s", options, got, want)
		}
	}
	for _, name := range []string{"part.jsonl", "part.parquet"} {
		path := filepath.Join(t.TempDir(), name)
		expectOutput(t, c, "export events -o "+path+" "+since, 0, "Exported 4 events")
		expectOutput(t, c, "import --complete "+path, exitFailed, "it is a selection")
	}
	expectOutput(t, c, "export events --since yesterday", exitUsage, "RFC 3339")
	expectOutput(t, c, fmt.Sprint("export events --until ", first, " ", since), exitFailed, "must be before")
	expectOutput(t, c, "export buckets "+since, exitFailed, "only for events")
}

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
