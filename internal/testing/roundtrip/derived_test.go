package roundtrip

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

const derivedFile = `
fields:
  card: key
  email: email
  iin: label
  mcc: label
  code: label
  amount: integer
  bin: {prefix: iin, length: 6}
  batch: {prefix: card, length: 4}
  domain: {domain: email}
features:
  - {name: bin_year, events: [auth], by: [bin], window: year, description: "Not a count", owner: risk}
  - {name: batch_domains, events: [auth], by: [batch], window: 1h, distinct: domain}
  - {name: domain_auths, events: [auth], by: [domain], window: 1h}
`

const backfilledRules = `
  - {name: same_amount, events: [auth], by: [card, amount], window: 1h}
  - {name: travel_or_lost, events: [auth], by: [bin], window: 1h, where: {any: [{mcc: {from: "3000", to: "3999"}}, {code: ["41"]}]}}
`

func TestDerivedFieldsAndWiderFiltersSurviveEveryOperation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first, all := writeFile(t, filepath.Join(dir, "first.yaml"), []byte(derivedFile)), writeFile(t, filepath.Join(dir, "all.yaml"), []byte(derivedFile+backfilledRules))
	source := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: first})
	node := source.Nodes[0]
	var bodies []body
	for i := range 12 {
		fields := map[string]any{
			"card": fmt.Sprint("tok_", i%2), "email": fmt.Sprintf("u%d@D%d.example", i, i%3), "iin": fmt.Sprint(41111100 + i), "amount": 100 * (i % 4),
			"mcc": []string{"2999", "3000", "3999", "4000", "30000", "5411"}[i%6],
		}
		if i == 5 {
			fields["code"] = "41"
		}
		bodies = append(bodies, body{fmt.Sprint("auth-", i), "auth", time.Now().UnixMilli(), fields})
	}
	record(t, node, bodies[:6])
	velocity(t, node, "import", writeLines(t, bodies[6:]))
	velocity(t, node, "features", "apply", all)

	want := map[string]int64{"bin_year": 12, "batch_domains": 3, "domain_auths": 4, "same_amount": 3, "travel_or_lost": 5}
	expect := func(when string, node *devcluster.Node) {
		t.Helper()
		if got, _, err := overHTTP(node.Addr)(bodies[11]); err != nil || !maps.Equal(got, want) {
			t.Errorf("%s, a retry gets %v, %v; want %v", when, got, err, want)
		}
	}
	expect("after a backfill", node)
	velocity(t, node, "recompute")
	velocity(t, node, "audit")
	for _, args := range [][]string{{"same_amount", "card=tok_1", "amount=300"}, {"domain_auths", "email=any@d2.example"}} {
		var explained struct{ Value, Recounted int64 }
		must.Succeed(t, json.Unmarshal([]byte(velocity(t, node, append([]string{"explain", "--json"}, args...)...).Stdout), &explained))
		if explained.Value != want[args[0]] || explained.Recounted != explained.Value {
			t.Errorf("%s is explained as %+v", args[0], explained)
		}
	}

	export := filepath.Join(dir, "events.jsonl")
	velocity(t, node, "export", "events", "--arrived", "-o", export)
	if text := string(readFile(t, export)); strings.Contains(text, "tok_") || strings.Contains(text, "example") || !strings.Contains(text, `"bin":"411111"`) {
		t.Errorf("derived fields lack the privacy of their sources in\n%s", text)
	}
	if backtest := devtest.Run(t, "backtest", "--features", all, "-o", "-", export); backtest.Code != 0 || !strings.Contains(backtest.Stdout, `"bin_year":6,"batch_domains":3`) {
		t.Errorf("the backtest gave %+v", backtest)
	}
	writeFile(t, filepath.Join(dir, "copy", "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
	copied := devtest.Start(t, devcluster.Options{Nodes: 1, Features: all, Dir: filepath.Join(dir, "copy")}).Nodes[0]
	velocity(t, copied, "import", "--complete", export)
	expect("in a cluster that imported the export", copied)
}
