package importer

import (
	"encoding/csv"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/historytest"
)

func manyRows(n int) string {
	var text strings.Builder
	text.WriteString("id,type,time,card,ip,country\n")
	for i := range n {
		fmt.Fprintf(&text, "e%d,auth,%s,c%d,192.0.2.%d,GB\n", i, stamp, i, i%256)
	}
	return text.String()
}

func readRejects(t *testing.T, path string) [][]string {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if info, _ := file.Stat(); info.Mode().Perm() != 0o600 {
		t.Errorf("the rejects file has mode %v", info.Mode())
	}
	records, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return records[1:]
}

func TestEveryRowIsAccountedFor(t *testing.T) {
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, "id,type,time,ip\n"+
		"good,auth,"+stamp+",192.0.2.1\n"+
		"old,auth,2001-01-01T00:00:00Z,\n\n"+
		"=1+1,refund,"+stamp+",\n"+
		"bad-ip,auth,"+stamp+",secret-text\n")
	report, err := Run(t.Context(), o)
	if want := (Totals{Rows: 4, Loaded: 2, Incomplete: 1, Expired: 1, Rejected: 1}); err != nil ||
		report.Totals != want || len(c.Log()) != 2 {
		t.Fatalf("got %+v, %v", report, err)
	}
	if strings.Contains(fmt.Sprint(report.Examples), "secret-text") {
		t.Errorf("a message repeats an identifier: %q", report.Examples)
	}
	o.RawRejects = true
	if _, err := Run(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	var got [][]string
	for _, record := range readRejects(t, o.Rejects) {
		got = append(got, []string{record[1], record[2], record[4]})
	}
	want := [][]string{{"5", rejected, "'=1+1,refund," + stamp + ","}, {"6", incomplete, "bad-ip,auth," + stamp + ",secret-text"}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the rejects file has %q", got)
	}
}

func TestNeitherMessagesNorTheRejectsFileHoldAnIdentifier(t *testing.T) {
	const card = "4242424242424242"
	fill := strings.NewReplacer("CARD", card, "NOW", stamp).Replace
	o := optionsFor(t, historytest.Start(t, "secret"), fill(`id,type,time,card,ip,amount
a,refund,NOW,CARD,,
b,CARD,NOW,,,
c,auth,CARD,,,
d,auth,"x""CARD",,,
e,auth,NOW,CARD,CARD,
f,auth,NOW,,,4.2424E+15
g,auth,NOW,CARD
i,tok_visa,NOW,,,
j,auth,tok_visa,,,
`), fill(`{"id":"h","type":"auth","time":"NOW","fields":{"CARD":1}}
{"CARD":1}
{"id":"CARD"
`))
	o.Reading.Scale, o.Reading.OneHeader = map[string]int{"amount": 0}, true
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	records := readRejects(t, o.Rejects)
	text := fmt.Sprint(records, report.Examples)
	for _, content := range []string{
		"id,type,time,CARD\n", "id,type,time,hashed\na,auth,NOW,CARD\n", "id,type,time,amount\na,auth,NOW,CARD.5\n",
		"a,auth,NOW,CARD\nid,type,time,card\n", "CARD,auth,NOW\n", "id,type,time,amount\nf,auth,NOW,\"4,242,424\"\n",
	} {
		_, messages := load(t, fill(content), Reading{})
		if text += messages; messages == "" {
			t.Errorf("%q was loaded", content)
		}
	}
	if len(records) != 12 || strings.Contains(text, card[:12]) || strings.Contains(text, "4,242") || strings.Contains(text, "4.242") || strings.Contains(text, "tok_") ||
		!strings.Contains(text, `column "amount"`) {
		t.Errorf("the messages are %s", text)
	}
}

func TestADryRunLoadsNothing(t *testing.T) {
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, sampleCSV)
	o.DryRun = true
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != 2 || len(c.Log()) != 0 {
		t.Fatalf("got %+v, %v, and %d stored", report, err, len(c.Log()))
	}
}

func TestMistakesAreFoundBeforeAnythingIsLoaded(t *testing.T) {
	c := historytest.Start(t, "secret")
	badHeader, rejectsOverInput := optionsFor(t, c, sampleCSV, edit("card", "crad")), optionsFor(t, c, sampleCSV)
	rejectsOverInput.Rejects = rejectsOverInput.Files[0]
	for _, o := range []Options{badHeader, rejectsOverInput} {
		if _, err := Run(t.Context(), o); err == nil || len(c.Log()) != 0 {
			t.Errorf("got %v, and %d stored", err, len(c.Log()))
		}
	}
}

func TestAnImportThatRejectsEverythingStopsEarly(t *testing.T) {
	c := historytest.Start(t, "secret")
	report, err := Run(t.Context(), optionsFor(t, c, strings.ReplaceAll(manyRows(3*hopeless), "Z,", ",")))
	if err == nil || report.Rows > 2*hopeless {
		t.Fatalf("got %+v, %v", report.Totals, err)
	}
}

func TestChunksMoveOnFromFailedNodes(t *testing.T) {
	c := historytest.Start(t, "secret")
	c.Servers[1].Close()
	c.Fault = func(node cluster.NodeID) error {
		if node == 1 {
			return historytest.ErrFault
		}
		return nil
	}
	o := optionsFor(t, c, manyRows(30_000))
	o.Patience = time.Minute
	if _, err := Run(t.Context(), o); err != nil || len(c.Distinct()) != 30_000 {
		t.Fatalf("got %v, and %d stored", err, len(c.Distinct()))
	}
}

func TestResumingGoesOnWhereTheImportStopped(t *testing.T) {
	c := historytest.Start(t, "secret")
	const badRow = "bad,refund,,,,\n"
	o := optionsFor(t, c, sampleCSV+badRow, manyRows(20_000)+badRow)
	var chunks atomic.Int64
	c.Fault = func(cluster.NodeID) error {
		if chunks.Add(1) > 2 {
			return historytest.ErrFault
		}
		return nil
	}
	o.Rate = 100_000 // so that the first chunks come first
	first, err := Run(t.Context(), o)
	if err == nil || !first.Resumable {
		t.Fatalf("got %+v, %v", first, err)
	}
	chunks.Store(-1000)
	o.Resume = true
	second, err := Run(t.Context(), o)
	want := (Totals{Rows: 20_004, Loaded: 20_002, Rejected: 2})
	if err != nil || second.Totals != want || second.Resumed != first.Rows {
		t.Fatalf("got %+v, %v", second, err)
	}
	if stored, rejects := len(c.Distinct()), len(readRejects(t, o.Rejects)); stored != 20_002 || rejects != 2 {
		t.Errorf("%d events were stored, and %d rejected", stored, rejects)
	}
	if third, err := Run(t.Context(), o); err != nil || third.Resumed != 0 {
		t.Errorf("a finished import left a checkpoint: %+v, %v", third, err)
	}
}
