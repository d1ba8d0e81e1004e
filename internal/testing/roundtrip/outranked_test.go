package roundtrip

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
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
		expect(0, row("a#,NOW,c,,19,declined twice#,NOW,c,,2,declined bare#,NOW,c,,7, a#,NOW,e,,20, a#,LATER,c,,20,"))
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

func TestKnownBugACorrectionWithALaterTimeGoesUnreported(t *testing.T) {
	t.Parallel()
	node, path := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0], filepath.Join(t.TempDir(), "rows.csv")
	withRow := func(age time.Duration, amount int) string {
		return writeFile(t, path, fmt.Appendf(nil, "id,type,time,card,amount\na,auth,%d,c,%d\n", time.Now().Add(-age).UnixMilli(), amount))
	}
	velocity(t, node, "import", withRow(10*time.Minute, 5))
	var unreported error
	if result := devtest.Run(t, "import", "--addr", node.Addr, "--rejects", path+".rejected", withRow(9*time.Minute, 4)); !strings.Contains(result.Stdout, "without effect") {
		unreported = fmt.Errorf("the import exited with %d: %s%s", result.Code, result.Stdout, result.Stderr)
	}
	knownbug.Shows(t, "a correction with a later time goes unreported", unreported, "exited with 0: Loaded 1 of 1")
}
