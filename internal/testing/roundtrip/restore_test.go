package roundtrip

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// features has windows far longer than the traffic is old, so that no figure depends on when it is read.
const features = `
fields: {card: key, device: key, account: key, merchant: key, ip: ip, email: email, amount: integer}
features:
  - {name: card_auths, events: [auth], by: [card], window: 30d}
  - {name: card_spend, events: [auth], by: [card], window: 30d, sum: amount}
  - {name: ip_accounts, events: [login], by: [ip], window: 30d, distinct: account}
  - {name: visits, events: [auth, login], by: [device, merchant], window: 30d}
`

// counts recomputes, and reads every key that traffic uses.
func counts(t *testing.T, node *devcluster.Node) map[string]int64 {
	t.Helper()
	velocity(t, node, "recompute")
	values := map[string]int64{}
	for i := range 25 {
		fields := map[string]string{
			"card": fmt.Sprint("card", 1+i%5), "ip": fmt.Sprint("192.0.2.", i%4),
			"device": fmt.Sprint("device", 1+i%5), "merchant": fmt.Sprint("merchant", 1+i/5),
		}
		var reply struct {
			Features map[string]struct {
				Status string
				Value  int64
			}
		}
		if err := post(node, "/v1/counts?timeout_ms=30000", map[string]any{"fields": fields}, &reply); err != nil {
			t.Fatal(err)
		}
		for name, feature := range reply.Features {
			if feature.Status != "ok" || name != "card_spend" && feature.Value == 0 {
				t.Fatalf("%s of %v is %+v", name, fields, feature)
			}
			values[fmt.Sprint(name, i)] = feature.Value
		}
	}
	return values
}

// exportNote is on whichever row comes first, and has the time of the export.
var exportNote = regexp.MustCompile(`(?m),"export_note":".*"}$`)

func sortedRows(export string) []string {
	return slices.Sorted(strings.Lines(exportNote.ReplaceAllString(export, "}")))
}

func exportedEvents(t *testing.T, node *devcluster.Node) []string {
	t.Helper()
	return sortedRows(velocity(t, node, "export", "events").Stdout)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	featureFile := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(features))
	original := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 4, Features: featureFile})
	from := original.Nodes[0]
	live, past := traffic(3, 1000, liveAges...), traffic(4, 5000, 20*24*time.Hour)
	record(t, from, live)
	importTraffic(t, from, past)
	wantCounts, wantEvents := counts(t, from), exportedEvents(t, from)
	check := func(when string, node *devcluster.Node) {
		t.Helper()
		if got := counts(t, node); !maps.Equal(got, wantCounts) {
			t.Errorf("%s, the counts are\n%v, not\n%v", when, got, wantCounts)
		}
		if got := exportedEvents(t, node); !slices.Equal(got, wantEvents) {
			t.Errorf("%s, the %d exported events are not the %d from before", when, len(got), len(wantEvents))
		}
	}
	velocity(t, from, "import", writeLines(t, past), writeLines(t, live))
	check("after loading everything again", from)

	backup := filepath.Join(dir, "backup.parquet")
	velocity(t, from, "export", "events", "-o", backup)
	writeFile(t, filepath.Join(dir, "restored", "credentials", security.SecretFile),
		readFile(t, original.CredentialsFile(security.SecretFile)))
	restored := devtest.Start(t, devcluster.Options{
		Nodes: 4, Shards: 7, Features: featureFile, Dir: filepath.Join(dir, "restored"),
	})
	velocity(t, restored.Nodes[3], "import", "--complete", backup)
	check("after the restore", restored.Nodes[0])

	stranger := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile}).Nodes[0]
	result := devtest.Run(t, "import", backup, "--addr", stranger.Addr)
	if result.Code != 1 || !strings.Contains(result.Stderr, "another secret") || len(exportedEvents(t, stranger)) != 0 {
		t.Errorf("a cluster with another secret gave %+v", result)
	}
}

func TestALongerWindowCountsWhatAnImportGaveNoRow(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	long := writeFile(t, filepath.Join(dir, "long.yaml"), []byte(features))
	short := writeFile(t, filepath.Join(dir, "short.yaml"), []byte(strings.ReplaceAll(features, "30d", "1h")+
		"  - {name: longest, events: [auth], by: [email], window: 30d}\n"))
	past := writeLines(t, traffic(4, 5000, 20*24*time.Hour))
	always := devtest.Start(t, devcluster.Options{Nodes: 1, Features: long}).Nodes[0]
	later := devtest.Start(t, devcluster.Options{Nodes: 3, Features: short}).Nodes[0]
	velocity(t, always, "import", past)
	velocity(t, later, "import", past)
	velocity(t, later, "features", "apply", "--yes", long)
	if got, want := counts(t, later), counts(t, always); !maps.Equal(got, want) {
		t.Errorf("the counts are\n%v, not\n%v", got, want)
	}
}

// read returns a feature's value on a key as text, or else its reason.
func read(t *testing.T, node *devcluster.Node, name, field, value string) string {
	t.Helper()
	var reply struct {
		Features map[string]struct {
			Reason string
			Value  int64
		}
	}
	query := map[string]any{"fields": map[string]string{field: value}, "features": []string{name}}
	if err := post(node, "/v1/counts?timeout_ms=30000", query, &reply); err != nil {
		t.Fatal(err)
	}
	return cmp.Or(reply.Features[name].Reason, fmt.Sprint(reply.Features[name].Value))
}

// daily makes one event of a card for each of some days, counting back.
func daily(days int) (bodies []body) {
	for day := range days {
		at := time.Now().Add(-time.Hour - time.Duration(day)*24*time.Hour)
		bodies = append(bodies, body{fmt.Sprint("d", day), "auth", at.UnixMilli(), map[string]any{"card": "c", "shop": "s"}})
	}
	return bodies
}

func TestALongerWindowWaitsForWhatAnImportLeftOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	before := writeFile(t, filepath.Join(dir, "before.yaml"), []byte(features))
	after := writeFile(t, filepath.Join(dir, "after.yaml"), []byte(features+
		"  - {name: week, events: [auth], by: [card], window: 7d, bucket: 1m}\n"+
		"  - {name: quarter, events: [auth], by: [card], window: 90d}\n"))
	nodes := devtest.Start(t, devcluster.Options{Nodes: 4, Shards: 4, Features: before}).Nodes
	past := writeLines(t, daily(80))
	expect := func(when, want string) {
		t.Helper()
		for _, node := range nodes {
			devtest.Eventually(t, func() error {
				if got := read(t, node, "week", "card", "c") + " " + read(t, node, "quarter", "card", "c"); got != want {
					return fmt.Errorf("%s, %s reads %s, not %s", when, node.Name, got, want)
				}
				return nil
			})
		}
	}
	velocity(t, nodes[3], "import", "--ignore", "shop", past)
	if plan := velocity(t, nodes[0], "features", "apply", after).Stdout; !strings.Contains(plan, "quarter is unavailable until") {
		t.Errorf("apply printed %s", plan)
	}
	expect("after the change", "7 backfilling")
	result := devtest.Run(t, "import", "--complete", past, "--rejects", filepath.Join(dir, "rejects.csv"), "--addr", nodes[0].Addr)
	if !strings.Contains(result.Stderr, "isn't marked") {
		t.Errorf("an import whose rows were rejected gave %+v", result)
	}
	expect("after rejected rows", "7 backfilling")
	velocity(t, nodes[1], "import", "--complete", "--ignore", "shop", past)
	expect("after a complete import", "7 80")
	velocity(t, nodes[2], "explain", "quarter", "card=c")
}

func TestARestoredClusterKnowsWhatItsSourceLackedAndErased(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	before := writeFile(t, filepath.Join(dir, "before.yaml"), []byte(features))
	after := writeFile(t, filepath.Join(dir, "after.yaml"), []byte(strings.Replace(features, "{card:", "{shop: key, card:", 1)+
		"  - {name: shop_auths, events: [auth], by: [shop], window: 1h}\n"))
	source := devtest.Start(t, devcluster.Options{Nodes: 1, Features: before})
	node, older, newer := source.Nodes[0], filepath.Join(dir, "older.jsonl"), filepath.Join(dir, "newer.parquet")
	velocity(t, node, "import", "--ignore", "shop", writeLines(t, daily(3)))
	velocity(t, node, "export", "events", "-o", older)
	velocity(t, node, "erase", "card=c", "--yes")
	velocity(t, node, "features", "apply", after)
	summary := velocity(t, node, "export", "events", "--json", "-o", newer).Stderr
	if !strings.Contains(summary, `"partial_features":["shop_auths"]`) {
		t.Errorf("the summary is %s", summary)
	}

	writeFile(t, filepath.Join(dir, "restored", "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
	restored := devtest.Start(t, devcluster.Options{Nodes: 1, Features: after, Dir: filepath.Join(dir, "restored")}).Nodes[0]
	if report := velocity(t, restored, "import", "--complete", older, newer).Stdout; !strings.Contains(report, "shop_auths is unavailable until") {
		t.Errorf("the import printed %s", report)
	}
	velocity(t, restored, "erase", "--wait")
	shop, card := read(t, restored, "shop_auths", "shop", "s"), read(t, restored, "card_auths", "card", "c")
	if shop != "backfilling" || card != "0" {
		t.Errorf("the new feature reads %s, and the erased card %s", shop, card)
	}
}

func TestAnErasedClustersOwnExportAddsNoRows(t *testing.T) {
	t.Parallel()
	node := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0]
	events := daily(3)
	for i := range events {
		events[i].Fields = map[string]any{"card": "c", "device": "d"}
	}
	velocity(t, node, "import", writeLines(t, events))
	velocity(t, node, "erase", "card=c", "--yes")
	backup := filepath.Join(t.TempDir(), "backup.jsonl")
	velocity(t, node, "export", "events", "-o", backup)
	velocity(t, node, "import", backup)
	if rows := exportedEvents(t, node); len(rows) != len(events) {
		t.Errorf("%d events were exported as\n%s", len(events), rows)
	}
}

func TestAnImportSurvivesLosingANode(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3})
	const events = 50_000
	bodies := traffic(5, events, historyAges...)[:events]
	for i := range bodies {
		bodies[i].ID, bodies[i].Fields = fmt.Sprint(i), map[string]any{"card": i, "device": i / 3}
	}
	defer time.AfterFunc(time.Second, c.Nodes[1].Kill).Stop()
	velocity(t, c.Nodes[0], "import", "--rate", "25000", writeLines(t, bodies))
	velocity(t, c.Nodes[0], "recompute")
	if exported := len(exportedEvents(t, c.Nodes[2])); exported != events {
		t.Errorf("%d of %d events were exported", exported, events)
	}
}

func TestAnArrivalOutlastsAMoveAndEveryKindOfRestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(features))
	source := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 3, Features: file})
	node := source.Nodes[0]
	late := func(id string) body {
		return body{id, "auth", time.Now().Add(-time.Hour).UnixMilli(), map[string]any{"card": "late"}}
	}
	first := late("first")
	// An event with only a card lies on one shard. The others have an arrival on each of theirs, if their call is held up.
	alone, shared := traffic(1, 100, liveAges...), traffic(2, 100, liveAges...)
	for i := range alone {
		alone[i].ID, alone[i].Type, alone[i].Fields = "alone"+alone[i].ID, "auth", map[string]any{"card": fmt.Sprint("card", i%20)}
	}
	record(t, node, slices.Concat(alone, shared, []body{first}))
	time.Sleep(1200 * time.Millisecond) // so that the log has them
	between := fmt.Sprint(time.Now().UnixMilli())
	time.Sleep(10 * time.Millisecond)
	record(t, node, []body{first, late("second")})
	arrivals := func(n *devcluster.Node) []string {
		if report := velocity(t, n, "explain", "card_auths", "card=late", "--at", between, "--json").Stdout; !strings.Contains(report, `"first"`) || strings.Contains(report, `"second"`) {
			t.Errorf("between the two events, the card had %s", report)
		}
		rows := regexp.MustCompile(`(?m)^.*"arrived":"[^"]+"`).FindAllString(velocity(t, n, "export", "events", "--arrived").Stdout, -1)
		slices.Sort(rows)
		return rows
	}
	want := arrivals(node)
	velocity(t, node, "shards", "1")
	if got := arrivals(node); len(want) < 50 || !slices.Equal(got, want) {
		t.Errorf("after the move, %d arrivals are not the %d from before: %s", len(got), len(want), changed(want, got))
	}
	for _, way := range [][2]string{{"backup", "restore"}, {"export events --arrived -o", "import --complete"}} {
		for _, name := range []string{"copy.jsonl", "copy.parquet"} {
			place, home := filepath.Join(t.TempDir(), name), t.TempDir()
			velocity(t, node, append(strings.Fields(way[0]), place)...)
			writeFile(t, filepath.Join(home, "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
			restored := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 2, Features: file, Dir: home}).Nodes[0]
			velocity(t, restored, append(strings.Fields(way[1]), place)...)
			if got := arrivals(restored); !slices.Equal(got, want) {
				t.Errorf("after %s of %s, the arrivals are not the source's: %s", way[1], name, changed(want, got))
			}
		}
	}
}

func changed(before, after []string) string {
	only := func(these, others []string) []string {
		return slices.DeleteFunc(slices.Clone(these), func(row string) bool { return slices.Contains(others, row) })
	}
	return strings.Join(slices.Concat([]string{""}, only(before, after), []string{"became"}, only(after, before)), "\n")
}
