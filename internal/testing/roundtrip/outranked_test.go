package roundtrip

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnImportCountsItsCorrectionsWithoutEffect(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	featureFile := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(`
fields: {card: key, device: key, amount: integer, outcome: label}
features:
  - {name: spend, events: [auth], by: [card], window: 30d, sum: amount}
  - {name: declined, events: [auth], by: [card], window: 30d, sum: amount, where: {outcome: [declined]}}
  - {name: cards, events: [auth], by: [device], window: 30d, distinct: card}
`))
	nodes := devtest.Start(t, devcluster.Options{Nodes: 4, Shards: 4, Features: featureFile}).Nodes
	at := time.Now().Add(-time.Hour).UTC()
	times := strings.NewReplacer("NOW", at.Format(time.RFC3339), "LATER", at.Add(time.Minute).Format(time.RFC3339))
	// load takes rows of id, time, card, device, amount and outcome.
	load := func(rows string, options ...string) int64 {
		t.Helper()
		text := "type,id,time,card,device,amount,outcome\nauth," + strings.Join(strings.Fields(times.Replace(rows)), "\nauth,")
		result := devtest.Run(t, append([]string{"import", "--json", "--addr", nodes[0].Addr, "--rejects", filepath.Join(dir, "rejects.csv"),
			writeFile(t, filepath.Join(dir, "rows.csv"), []byte(text))}, options...)...)
		var report struct{ Outranked int64 }
		if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || int64(result.Code) != min(report.Outranked, 1) {
			t.Fatalf("%.60s exited with %d: %s%s", rows, result.Code, result.Stdout, result.Stderr)
		}
		return report.Outranked
	}
	expect := func(want int64, rows string, options ...string) {
		t.Helper()
		if got := load(rows, options...); got != want {
			t.Errorf("%.60s has %d rows outranked, not %d", rows, got, want)
		}
	}
	for round, settle := range []func(){func() {}, func() { velocity(t, nodes[0], "recompute") }} { // copies in the log alone, and in runs
		row := func(rows string) string { return strings.ReplaceAll(rows, "#", fmt.Sprint(round)) }
		first := row("a#,NOW,c,,19, b#,NOW,d,,-5, twice#,NOW,c,,1, twice#,NOW,c,,2, bare#,NOW,c,,, m#,NOW,c,x,, n#,NOW,d,x,,")
		expect(0, first)
		settle()
		expect(0, first)
		expect(0, row("a#,NOW,c,,19,declined twice#,NOW,c,,2,declined bare#,NOW,c,,7, a#,NOW,e,,20, a#,LATER,c,,19,"))
		expect(1, row("a#,LATER,c,,20,"))
		settle()
		expect(1, row("m#,NOW,d,x,, n#,NOW,c,x,,")) // whichever card has the greater hash
		corrected := row("a#,NOW,c,,1999, new#,NOW,c,,3, b#,NOW,d,,5, bare#,NOW,c,,6,")
		expect(2, corrected, "--dry-run")
		expect(2, corrected)
		if listed := string(readFile(t, filepath.Join(dir, "rejects.csv"))); !strings.Contains(listed, ",2,outranked,") || !strings.Contains(listed, ",4,outranked,") {
			t.Errorf("the rejects file has %s", listed)
		}
		settle()
		expect(0, corrected)
	}
	for amount := range int64(8) { // from the fifth on, the runs list only the copy that counts
		expect(min(amount, 1), fmt.Sprintf("many,NOW,c,,%d,", amount))
		velocity(t, nodes[0], "recompute")
	}
	expect(0, "many,NOW,c,,6,")

	var batches strings.Builder // the last row loses to the first, which has been stored by then
	for i := range 17_000 {
		fmt.Fprintf(&batches, "p%d,NOW,c%[1]d,,1, ", i)
	}
	expect(0, batches.String()+"p0,NOW,c0,,2,", "--rate", "20000")

	backup := filepath.Join(dir, "backup.jsonl")
	velocity(t, nodes[0], "export", "events", "--id-prefix", "many", "-o", backup)
	raised := strings.ReplaceAll(string(readFile(t, backup)), `"amount":7`, `"amount":70`)
	velocity(t, nodes[0], "import", writeFile(t, backup, []byte(raised)))

	nodes[1].Kill()
	expect(2, "a0,NOW,c,,2000, b0,NOW,d,,6,")
}

// A shard keeps the rows of a key that has left it, and gets none of that key's later copies.
func TestARowIsOutrankedOnlyOnceAfterItsKeyHasMoved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	featureFile := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(`
fields: {card: key, device: key, amount: integer}
features:
  - {name: spend, events: [auth], by: [card], window: 1h, sum: amount}
  - {name: devices, events: [auth], by: [card], window: 1h, distinct: device}
  - {name: device_spend, events: [auth], by: [device], window: 24h, sum: amount}
`))
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 2, Features: featureFile}).Nodes[0]
	const ids = 64
	at := time.Now().Add(-time.Minute).UnixMilli()
	withAmount := func(amount int) string {
		text := []byte("id,type,time,card,device,amount\n")
		for i := range ids {
			text = fmt.Appendf(text, "e%d,auth,%d,c%[1]d,d%[1]d,%[3]d\n", i, at, amount)
		}
		return writeFile(t, filepath.Join(dir, "rows.csv"), text)
	}
	velocity(t, node, "import", withAmount(1))
	velocity(t, node, "shards", "4")
	for run, want := range []int64{ids, 0} {
		result := devtest.Run(t, "import", "--json", "--addr", node.Addr, "--rejects", filepath.Join(dir, "rejects.csv"), withAmount(2))
		var report struct{ Outranked int64 }
		if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || report.Outranked != want {
			t.Errorf("run %d should have %d rows outranked: %s%s", run+1, want, result.Stdout, result.Stderr)
		}
	}
}

func TestACorrectionWithALaterTimeIsReportedOnceAndARetryIsNot(t *testing.T) {
	t.Parallel()
	node, path := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0], filepath.Join(t.TempDir(), "rows.csv")
	for i, step := range []struct {
		minutes, amount, code int
	}{{10, 5, 0}, {9, 5, 0}, {9, 4, 1}, {8, 4, 0}, {7, 6, 1}, {11, 7, 0}} {
		writeFile(t, path, fmt.Appendf(nil, "id,type,time,card,amount\na,auth,%d,c,%d\n", time.Now().Add(-time.Duration(step.minutes)*time.Minute).UnixMilli(), step.amount))
		result := devtest.Run(t, "import", "--addr", node.Addr, "--rejects", path+".rejected", path)
		if result.Code != step.code || strings.Contains(result.Stdout, "without effect") != (step.code == 1) {
			t.Errorf("import %d exited with %d: %s%s", i+1, result.Code, result.Stdout, result.Stderr)
		}
		velocity(t, node, "recompute")
	}
}

// The import reads a pipe, so that the shards retire between its first question and its rows.
func TestACorrectionIsReportedThoughItsShardRetiresDuringTheImport(t *testing.T) {
	t.Parallel()
	const ids = 64
	dir, at := t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 4}).Nodes[0]
	rows := func(prefix string, count, amount int) (text []byte) {
		for i := range count {
			text = fmt.Appendf(text, `{"id":"%s%d","type":"auth","time":%d,"fields":{"card":"%[1]s%[2]d","amount":%[4]d}}`+"\n", prefix, i, at, amount)
		}
		return text
	}
	velocity(t, node, "import", writeFile(t, filepath.Join(dir, "first.jsonl"), rows("e", ids, 1)))
	pipe := filepath.Join(dir, "pipe.jsonl")
	must.Succeed(t, syscall.Mkfifo(pipe, 0o600))
	ended := make(chan devtest.Result)
	go func() {
		ended <- devtest.Run(t, "import", "--json", "--scale", "amount=0", "--addr", node.Addr, "--rejects", filepath.Join(dir, "rejects.csv"), pipe)
	}()
	in := must.Get(os.OpenFile(pipe, os.O_WRONLY, 0))
	must.Get(in.Write(rows("other", 100, 1)))
	devtest.Eventually(t, func() error {
		if spend := read(t, node, "card_spend_24h", "card", "other0"); spend != "1" {
			return fmt.Errorf("the import's first card has spent %s", spend)
		}
		return nil
	})
	velocity(t, node, "shards", "1")
	must.Get(in.Write(rows("e", ids, 2)))
	must.Succeed(t, in.Close())
	var report struct{ Outranked int64 }
	if result := <-ended; json.Unmarshal([]byte(result.Stdout), &report) != nil || report.Outranked != ids {
		t.Errorf("%d rows should be outranked: %s%s", ids, result.Stdout, result.Stderr)
	}
}
