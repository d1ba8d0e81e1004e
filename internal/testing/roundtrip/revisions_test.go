package roundtrip

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	api "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

const paymentLife = "../../../examples/features/payment-life.yaml"

// A sender records an event by one way in. It returns the values of the reply, and the fields that its warnings name.
type sender func(b body) (values map[string]int64, warned []string, _ error)

func overHTTP(addr string) sender {
	return func(b body) (values map[string]int64, warned []string, err error) {
		var reply struct {
			Features map[string]struct{ Value int64 }
			Warnings []struct{ Field string }
		}
		request := map[string]any{"id": b.ID, "type": b.Type, "fields": b.Fields}
		if b.Time != 0 {
			request["time"] = b.Time
		}
		values, err = map[string]int64{}, post(&devcluster.Node{Addr: addr}, "/v1/events?timeout_ms=30000", request, &reply)
		for name, f := range reply.Features {
			values[name] = f.Value
		}
		for _, w := range reply.Warnings {
			warned = append(warned, w.Field)
		}
		return values, warned, err
	}
}

func overGRPC(t *testing.T, addr string) sender {
	conn := must.Get(grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	t.Cleanup(func() { _ = conn.Close() })
	return func(b body) (values map[string]int64, warned []string, _ error) {
		request := &api.RecordRequest{Id: b.ID, Type: b.Type, Fields: map[string]string{}, TimeoutMs: 30_000}
		if b.Time != 0 {
			request.TimeMs = &b.Time
		}
		for name, value := range b.Fields {
			request.Fields[name] = fmt.Sprint(value)
		}
		reply, err := api.NewVelocityServiceClient(conn).Record(t.Context(), request)
		values = map[string]int64{}
		for _, f := range reply.GetFeatures() {
			values[f.GetName()] = f.GetValue()
		}
		for _, w := range reply.GetWarnings() {
			warned = append(warned, w.GetField())
		}
		return values, warned, err
	}
}

func overGoClient(t *testing.T, addr string) sender {
	c := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: []string{addr}}))
	t.Cleanup(c.Close)
	return func(b body) (values map[string]int64, warned []string, _ error) {
		e := client.Event{ID: b.ID, Type: b.Type}
		if b.Time != 0 {
			e.Time = time.UnixMilli(b.Time)
		}
		for name, value := range b.Fields {
			e.Fields = append(e.Fields, client.Text(name, fmt.Sprint(value)))
		}
		reply, err := c.Record(devtest.Context(t), e)
		values = map[string]int64{}
		for _, f := range reply.Features {
			values[f.Name] = f.Value
		}
		for _, w := range reply.Warnings {
			warned = append(warned, w.Field)
		}
		return values, warned, err
	}
}

// This follows "A payment's life" in examples/features/README.md, and then makes the mistakes that docs/counting.md lists.
func TestAPaymentsLifeThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	node, ways := everyWay(t, paymentLife)
	type fields = map[string]any
	for way, send := range ways {
		for _, age := range []time.Duration{time.Minute, 20 * 24 * time.Hour} {
			key, at := fmt.Sprint(way, age), time.Now().Add(-age).UnixMilli()
			outcome := func(more fields) body {
				b := body{key, "auth_outcome", at, fields{"card": key, "device": key, "merchant": key}}
				maps.Copy(b.Fields, more)
				return b
			}
			velocity(t, node, "import", writeLines(t, []body{outcome(fields{"amount": 100, "status": "approved"})}))
			for _, step := range []struct {
				fields
				want string // the spend, the payments, the frauds, the amount of those, and the warnings
			}{
				{fields{"amount": 120, "status": "captured", "rev": 1}, "120 1 0 0 []"},
				{fields{"amount": 120, "status": "captured", "rev": 1}, "120 1 0 0 []"},
				{fields{"amount": 130, "status": "captured", "rev": 1}, "120 1 0 0 [id]"},
				{fields{"amount": 130, "rev": 2}, "120 1 0 0 [status]"},
				{fields{"amount": 120, "fraud": true, "rev": 2}, "120 1 1 120 []"},
				{fields{"fraud": false, "rev": 3}, "120 1 0 0 []"},
				{fields{"status": "reversed", "rev": 5}, "0 0 0 0 []"},
				{fields{"amount": 60, "status": "captured", "rev": 4}, "0 0 0 0 [id]"},
				{fields{"amount": 60, "status": "captured", "rev": 6}, "60 1 0 0 []"},
			} {
				v, warned, err := send(outcome(step.fields))
				if got := fmt.Sprint(v["card_spend_30d"], v["card_payments_30d"], v["device_frauds_90d"], v["merchant_fraud_90d"], warned); err != nil || got != step.want {
					t.Errorf("%s: %v gave %s and %v, not %s", key, step.fields, got, err, step.want)
				}
			}
			undated, tooOld := outcome(fields{"status": "reversed", "rev": 7}), outcome(fields{"status": "reversed", "rev": 7})
			undated.Time, tooOld.Time = 0, time.Now().AddDate(0, 0, -92).UnixMilli()
			for _, mistake := range []body{undated, tooOld, outcome(fields{"status": "reversed", "rev": -7}), outcome(fields{"amount": 1, "rev": "x"})} {
				if _, _, err := send(mistake); err == nil {
					t.Errorf("%s took %v", way, mistake)
				}
			}
			if got := read(t, node, "card_spend_30d", "card", key); got != "60" {
				t.Errorf("%s: the spend ends at %s", key, got)
			}
		}
	}
	if logged := strings.Count(velocity(t, node, "export", "events").Stdout, "\n"); logged != 2*len(ways)*9 {
		t.Errorf("the log has %d copies", logged)
	}
}

// The history has each payment as it was first stored, or as it ended, and its times are whole seconds.
func TestAHistoryWithOtherTimesChangesNoValue(t *testing.T) {
	t.Parallel()
	file := strings.Replace(beforeRevisions, "label}", "label, rev: revision}", 1) + latestSpend + latestDevices
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Features: writeFile(t, filepath.Join(t.TempDir(), "features.yaml"), []byte(file))}).Nodes[0]
	lives := drawLives(rand.New(rand.NewPCG(3, 4)), 200)
	var originals, revisions, history []body
	for i, l := range lives {
		originals, revisions = append(originals, l[0]), append(revisions, l[1:]...)
		row := l[i%2*(len(l)-1)]
		row.Time -= row.Time % 1000
		history = append(history, row)
	}
	velocity(t, node, "import", writeLines(t, originals))
	record(t, node, revisions)
	velocity(t, node, "import", writeLines(t, history))
	want := valuesOf(lives)
	expectValues(t, "after the import", node, want)
	expectExplainedRevisions(t, node, lives, want)
}

func TestACopyThatDiffersInVainGetsAWarning(t *testing.T) {
	t.Parallel()
	send, at := overHTTP(devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0].Addr), time.Now().Add(-time.Minute).UnixMilli()
	for _, c := range []struct {
		time, amount int64
		want         string
	}{
		{at, 100, "100 []"}, {at, 100, "100 []"}, {0, 100, "100 []"}, {at, 120, "100 [id]"}, {at, 60, "60 []"}, {0, 50, "60 [id]"},
	} {
		values, warned, err := send(body{"a", "auth", c.time, map[string]any{"card": "c", "amount": c.amount}})
		if got := fmt.Sprint(values["card_spend_24h"], warned); err != nil || got != c.want {
			t.Errorf("%+v gave %s and %v", c, got, err)
		}
	}
}

const (
	beforeRevisions = `
fields: {card: key, device: key, amount: integer, status: label}
features:
  - {name: first_amounts, events: [auth], by: [card], window: 30d, sum: amount}
  - {name: largest, events: [auth], by: [card], window: 30d, max: amount}
`
	latestSpend   = "  - {name: spend, events: [auth], by: [card], window: 30d, sum: amount, where: {status: [ok]}, revisions: latest}\n"
	latestDevices = "  - {name: cards, events: [auth], by: [device], window: 30d, distinct: card, where: {status: [ok]}, revisions: latest}\n"
	revisedKeys   = 40
)

// A life is the copies of one payment, by revision. Each has the same keys.
type life []body

func drawLives(random *rand.Rand, count int) (lives []life) {
	for i := range count {
		var l life
		at := time.Now().UnixMilli() - random.Int64N([]time.Duration{time.Hour, 25 * 24 * time.Hour}[i%2].Milliseconds())
		card, device := fmt.Sprint("c", random.IntN(revisedKeys)), fmt.Sprint("d", random.IntN(revisedKeys))
		for revision := range 1 + random.IntN(7) {
			fields := map[string]any{"card": card, "device": device, "amount": 1 + random.IntN(1000), "status": "ok"}
			if revision > 0 {
				fields["rev"], fields["status"] = revision, []string{"ok", "ok", "reversed", ""}[random.IntN(4)]
			}
			l = append(l, body{fmt.Sprint("p", i), "auth", at, fields})
		}
		lives = append(lives, l)
	}
	return lives
}

// standing returns the fields of the last copy that has a status.
func (l life) standing() map[string]any {
	last := len(l) - 1
	for l[last].Fields["status"] == "" {
		last--
	}
	return l[last].Fields
}

// valuesOf works out each feature on each key, as "FEATURE FIELD KEY".
func valuesOf(lives []life) map[string]int {
	values, pairs := map[string]int{}, map[[2]any]bool{}
	for _, l := range lives {
		first, last := l[0].Fields, l.standing()
		spend, cards := fmt.Sprint("spend card ", first["card"]), fmt.Sprint("cards device ", first["device"])
		values[fmt.Sprint("first_amounts card ", first["card"])] += first["amount"].(int)
		largest := fmt.Sprint("largest card ", first["card"])
		values[largest] = max(values[largest], first["amount"].(int))
		values[spend], values[cards] = max(values[spend], 0), max(values[cards], 0) // so that a 0 is read too
		if last["status"] != "ok" {
			continue
		}
		values[spend] += last["amount"].(int)
		if pair := [2]any{first["card"], first["device"]}; !pairs[pair] {
			pairs[pair] = true
			values[cards]++
		}
	}
	return values
}

func expectValues(t *testing.T, when string, node *devcluster.Node, want map[string]int) {
	t.Helper()
	velocity(t, node, "recompute")
	for name, value := range want {
		parts := strings.Fields(name)
		if got := read(t, node, parts[0], parts[1], parts[2]); got != fmt.Sprint(value) {
			t.Fatalf("%s, %s is %s, not %d", when, name, got, value)
		}
	}
	velocity(t, node, "audit")
}

func TestRevisionsCountAlikeWhereverTheLogGoes(t *testing.T) {
	t.Parallel()
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	file := func(text string) string {
		return writeFile(t, filepath.Join(t.TempDir(), "features.yaml"), []byte(text))
	}
	declared := strings.Replace(beforeRevisions, "label}", "label, rev: revision}", 1)
	all := file(declared + latestSpend + latestDevices)
	source := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: file(beforeRevisions)})
	node, lives := source.Nodes[0], drawLives(random, 600)
	var originals, revisions []body
	for _, l := range lives {
		originals, revisions = append(originals, l[0]), append(revisions, l[1:]...)
	}
	random.Shuffle(len(revisions), func(i, j int) { revisions[i], revisions[j] = revisions[j], revisions[i] })
	third := len(revisions) / 3
	velocity(t, node, "import", writeLines(t, originals))
	velocity(t, node, "features", "apply", file(declared+latestSpend))
	velocity(t, node, "import", writeLines(t, revisions[:third]))
	velocity(t, node, "recompute")
	record(t, node, revisions[third:2*third])
	velocity(t, node, "features", "apply", all)
	record(t, source.Nodes[1], revisions[third/2:])
	want := valuesOf(lives)
	expectValues(t, "after two backfills", node, want)
	velocity(t, node, "shards", "5")
	expectValues(t, "after a move of keys", node, want)
	expectExplainedRevisions(t, node, lives, want)

	newCluster := func(name string, o devcluster.Options) *devcluster.Node {
		o.Dir = filepath.Join(dir, name)
		writeFile(t, filepath.Join(o.Dir, "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
		return devtest.Start(t, o).Nodes[0]
	}
	export, backup := filepath.Join(dir, "events.parquet"), filepath.Join(dir, "backup")
	velocity(t, node, "export", "events", "--arrived", "-o", export)
	velocity(t, node, "backup", backup)
	for name, load := range map[string][]string{"imported": {"import", "--complete", export}, "restored": {"restore", backup}} {
		other := newCluster(name, devcluster.Options{Nodes: 1, Shards: 2, Features: file(beforeRevisions)})
		if name == "imported" {
			expectRefusedRevisions(t, other, "import", "--ignore", "rev", export)
		} else {
			expectRefusedRevisions(t, other, load...)
		}
		velocity(t, other, "features", "apply", all)
		expectRefusedRevisions(t, other, "import", "--ignore", "rev", writeLines(t, revisions))
		velocity(t, other, load...)
		velocity(t, other, "accept-loss", "--yes")
		expectValues(t, "in the "+name+" cluster", other, want)
	}
	standby := newCluster("standby", devcluster.Options{Nodes: 1, Shards: 2, Standby: true})
	velocity(t, standby, "restore", backup)
	velocity(t, standby, "promote", "--yes")
	velocity(t, standby, "accept-loss", "--yes")
	expectValues(t, "on a promoted standby", standby, want)
	expectBacktestedRevisions(t, all, export, len(revisions)-third)

	velocity(t, node, "erase", "card=c0", "--yes", "--wait")
	want = valuesOf(slices.DeleteFunc(lives, func(l life) bool { return l[0].Fields["card"] == "c0" }))
	want["spend card c0"] = 0
	expectValues(t, "after an erasure", node, want)
}

func expectRefusedRevisions(t *testing.T, node *devcluster.Node, args ...string) {
	t.Helper()
	got := devtest.Run(t, append(args, "--addr", node.Addr)...)
	if got.Code != 1 || !strings.Contains(got.Stderr, "revision") || len(exportedEvents(t, node)) != 0 {
		t.Errorf("%q gave %+v", args, got)
	}
}

func expectExplainedRevisions(t *testing.T, node *devcluster.Node, lives []life, want map[string]int) {
	t.Helper()
	for _, at := range [][]string{nil, {"--at", time.Now().UTC().Format(time.RFC3339Nano)}} {
		var report explain.Report
		must.Succeed(t, json.Unmarshal([]byte(velocity(t, node, append([]string{"explain", "spend", "card=c1", "--json"}, at...)...).Stdout), &report))
		listed := map[string]string{}
		for status, events := range map[string][]explain.Event{"ok": report.Events, "reversed": report.Withdrawn} {
			for _, e := range events {
				listed[*e.ID] = fmt.Sprint(status, e.Revision)
			}
		}
		wanted := map[string]string{}
		for _, l := range lives {
			if last := l.standing(); last["card"] == "c1" {
				revision, _ := last["rev"].(int)
				wanted[l[0].ID] = fmt.Sprint(last["status"], revision)
			}
		}
		if !report.Matches || *report.Value != int64(want["spend card c1"]) || !maps.Equal(listed, wanted) || report.TotalWithdrawn == 0 {
			t.Errorf("explain %q has %d, and lists\n%v, not\n%v", at, *report.Recounted, listed, wanted)
		}
	}
}

// expectBacktestedRevisions replays an export. A revision that came live had a reply, however old its event was.
func expectBacktestedRevisions(t *testing.T, features, export string, live int) {
	t.Helper()
	result := devtest.Run(t, "backtest", "--features", features, "-o", "-", export)
	if scored := strings.Count(result.Stdout, "\n") - strings.Count(result.Stdout, `"spend":null`); result.Code != 0 || scored != live {
		t.Errorf("the backtest gave values to %d rows, not %d: %s", scored, live, result.Stderr)
	}
}
