package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func featureFile(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestFiltersAndRepliesOnACluster(t *testing.T) {
	t.Parallel()
	const before = `
fields: {card: key, amount: integer, outcome: label, mcc: label, online: label}
features:
  - {name: auths, events: auth, by: card, window: 1h}
  - {name: chargebacks, events: chargeback, by: [card, online], window: 90d`
	const after = before + `, reply_to: [auth, quote]}
  - {name: small, events: auth, by: card, window: 1h, where: {amount: {gt: 0, lt: 200}}}
  - {name: failed, events: auth, by: card, window: 1h, sum: amount, where: {outcome: {not: [approved]}}}
  - {name: least_bet, events: auth, by: card, window: 1h, min: amount, where: {mcc: 7995, online: true}}`
	type fields = map[string]any
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: featureFile(t, before+"}")})
	expectEveryWay(t, c, sentEvent{"1", "auth", fields{"amount": 199, "outcome": "declined", "mcc": 7995, "online": true}, nil}, "auths=1")
	expectEveryWay(t, c, sentEvent{"2", "auth", fields{"amount": 200, "outcome": "approved", "mcc": "7995", "online": "true"}, nil}, "auths=2")
	expectEveryWay(t, c, sentEvent{"3", "chargeback", fields{"online": true}, nil}, "chargebacks=1")
	expectEveryWay(t, c, sentEvent{"2", "auth", fields{"card": "", "outcome": "declined"}, nil}, "!card")
	expectOutput(t, c, "features apply "+featureFile(t, after), 0, "reply_to: [auth, quote]", "amount: {ge: 1, lt: 200}")

	expectEveryWay(t, c, sentEvent{"4", "auth", fields{"amount": 5, "mcc": 7995, "online": false}, []string{"small"}}, "small=2")
	expectEveryWay(t, c, sentEvent{"5", "quote", fields{"amount": 5, "online": true}, nil}, "!type chargebacks=1")
	for range 2 {
		expectEveryWay(t, c, sentEvent{"6", "auth", fields{"online": true}, nil}, "auths=4 chargebacks=1 failed=199 least_bet=199 small=2")
		expectOutput(t, c, "recompute", 0)
	}
	expectOutput(t, c, "audit", 0)
	for query, value := range map[string]string{"small": "2", "failed": "199", "least_bet": "199", "chargebacks online=true": "1"} {
		expectOutput(t, c, "explain --json "+query+" card=Go", 0, `"value": `+value+",", `"matches": true`)
	}
	expectOutput(t, c, "export events", 0, `"type":"quote"`, `"mcc":"7995","online":"false"`)
	metrics, err := http.Get("http://" + c.Nodes[1].Addr + "/metrics")
	must.Succeed(t, err)
	defer metrics.Body.Close()
	if text := string(must.Get(io.ReadAll(metrics.Body))); !regexp.MustCompile(`uncounted_events_total\{cause="missing_field"} [23]\n`).MatchString(text) {
		t.Error("the metrics don't count the events without a card")
	}
}

func TestStatisticsAndExcludeCurrentOnACluster(t *testing.T) {
	t.Parallel()
	const before = `
fields: {card: key, shop: key, amount: integer}
features:
  - {name: usual, events: auth, by: card, window: 1h, bucket: 1s, avg: amount, exclude_current: true}`
	const after = before + `
  - {name: spread, events: auth, by: card, window: 1h, stddev: amount}
  - {name: shops, events: auth, by: card, window: 1h, distinct: shop, exclude_current: true}`
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Features: featureFile(t, before), CloseAfter: time.Second})
	pay := func(id, shop string, amount int, want string) {
		t.Helper()
		expectEveryWay(t, c, sentEvent{id, "auth", map[string]any{"shop": shop, "amount": amount}, nil}, want)
	}
	pay("1", "a", 100, "usual=null")
	pay("1", "a", 100, "usual=null")
	pay("2", "b", 201, "usual=100")
	expectOutput(t, c, "features apply "+featureFile(t, after), 0)
	pay("3", "a", 900, "shops=2 spread=356 usual=151")
	expectOutput(t, c, "audit", 0)
	expectOutput(t, c, "export buckets", 0, `"feature":"usual"`)
	expectOutput(t, c, "explain --json usual card=Go", 0, `"value": 400,`, `"matches": true`)
	expectOutput(t, c, "explain --json spread card=Go", 0, `"value": 356,`, `"matches": true`)
	pay("2", "c", 5000, "!id shops=1 spread=356 usual=500") // a later copy that differs is outranked
	for card := range ways {
		expectOutput(t, c, "erase --yes card="+card, 0)
	}
	expectOutput(t, c, "erase --wait", 0)
	pay("4", "a", 7, "shops=0 spread=0 usual=null")
}

func TestResetsOnACluster(t *testing.T) {
	t.Parallel()
	const before = `
fields: {card: key, amount: integer, outcome: label}
features:
  - {name: tries, events: auth, by: card, window: 1h, bucket: 1s, reset_on: {events: [auth, clear], where: {outcome: [ok]}}}`
	const after = before + `
  - {name: spend, events: auth, by: card, window: week, sum: amount, exclude_current: true, reset_on: {events: clear}, reply_to: clear}`
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: featureFile(t, before), CloseAfter: time.Second})
	send := func(id, kind string, outcome any, amount int, want string) {
		t.Helper()
		time.Sleep(2 * time.Millisecond) // so that it is dated later than the last
		expectEveryWay(t, c, sentEvent{id, kind, map[string]any{"outcome": outcome, "amount": amount}, nil}, want)
	}
	send("1", "auth", "bad", 1, "tries=1")
	send("2", "clear", "ok", 0, "")
	send("3", "auth", "bad", 20, "tries=1")
	send("4", "auth", "ok", 300, "tries=0")
	send("5", "auth", "bad", 4000, "tries=1")
	send("3", "auth", "bad", 20, "tries=1")
	send("4", "auth", "ok", 300, "tries=1")
	expectOutput(t, c, "features apply "+featureFile(t, after), 0, "reset_on: {events: [clear]}")
	send("6", "auth", strings.Repeat("x", 2000), 50_000, "!outcome spend=4320 tries is flagged")
	expectOutput(t, c, "explain tries card=Go", 0, "tries is 2 ", `reset by the id "Go4"`)
	expectOutput(t, c, "explain --json spend card=Go", 0, `"value": 54320,`, `"matches": true`)
	past := time.Now().UTC().Format(time.RFC3339Nano)
	send("7", "clear", "no", 0, "spend=54320")
	send("8", "auth", "bad", 7, "spend=0 tries=3")
	time.Sleep(2 * time.Second) // the buckets of tries close
	expectOutput(t, c, "explain --json spend card=Go --at "+past, 0, `"value": 54320,`)
	expectOutput(t, c, "audit", 0)
	if buckets := expectOutput(t, c, "export buckets", 0, `"feature":"tries"`); strings.Contains(buckets, "resets") {
		t.Errorf("the resets were exported:\n%s", buckets)
	}
	for card := range ways {
		expectOutput(t, c, "erase --yes card="+card, 0)
	}
	expectOutput(t, c, "erase --wait", 0)
	send("9", "auth", "bad", 7, "spend=0 tries=1")
}

func TestARegroupedKeyStillKnowsTheIDsThatItDidNotCount(t *testing.T) {
	t.Parallel()
	const before = `
fields: {card: key, outcome: label}
features:
  - {name: declines, events: auth, by: card, window: 1h, where: {outcome: declined}, reply_to: quote}`
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile(t, before)})
	expect := func(duplicate bool) {
		t.Helper()
		for _, kind := range []string{"auth", "quote"} {
			body := fmt.Sprintf(`{"id": %q, "type": %[1]q, "fields": {"card": "a"}}`, kind)
			response, err := http.Post("http://"+c.Nodes[0].Addr+"/v1/events?timeout_ms=30000", "", strings.NewReader(body))
			must.Succeed(t, err)
			if reply := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(reply, fmt.Sprintf(`"duplicate":%v`, duplicate)) {
				t.Errorf("got %s", reply)
			}
			_ = response.Body.Close()
		}
	}
	expect(false)
	expectOutput(t, c, "features apply "+featureFile(t, before+"\n  - {name: blocks, events: auth, by: card, window: 1h, where: {outcome: blocked}}"), 0)
	expect(true)
}

func TestACalendarsWindowOnACluster(t *testing.T) {
	t.Parallel()
	name := fmt.Sprintf("Etc/GMT%+d", (time.Now().UTC().Hour()-12)|1) // where it is about noon, and buckets are short
	year, month, day := time.Now().In(must.Get(time.LoadLocation(name))).Date()
	midnight := time.Date(year, month, day, 0, 0, 0, 0, must.Get(time.LoadLocation(name))).UnixMilli()
	before := "fields: {card: key, amount: integer}\nfeatures:\n  - {name: auths, events: auth, by: card, window: day, timezone: " + name + "}\n"
	after := before + "  - {name: spend, events: auth, by: card, sum: amount, window: day, timezone: " + name + "}\n"
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Features: featureFile(t, before)})
	history := "id,type,time,card,amount\n"
	for card := range ways {
		history += fmt.Sprintf("y%s,auth,%d,%[1]s,100\nt%[1]s,auth,%[3]d,%[1]s,20\n", card, midnight-1, midnight)
	}
	expectOutput(t, c, "import "+featureFile(t, history), 0)
	expectOutput(t, c, "features apply "+featureFile(t, after), 0, "window: day, timezone: "+name)
	expectEveryWay(t, c, sentEvent{"1", "auth", map[string]any{"amount": 3}, nil}, "auths=2 spend=23")
	expectOutput(t, c, "audit", 0)
	expectOutput(t, c, "explain --json spend card=Go", 0, `"value": 23,`, `"matches": true`)
	if buckets := expectOutput(t, c, "export buckets", 0, `"value":20}`); strings.Contains(buckets, `"value":100}`) {
		t.Error("yesterday's buckets were exported")
	}
}

func TestFeaturesCheckNeedsNoCluster(t *testing.T) {
	t.Parallel()
	if result := devtest.Run(t, "features", "check", editedFeatures(t)); result.Code != 0 || !strings.Contains(result.Stdout, "18 features") {
		t.Errorf("the reference file gave %+v", result)
	}
	if result := devtest.Run(t, "features", "check", editedFeatures(t, "sum: amount", "sum: card")); result.Code != 1 || !strings.Contains(result.Stderr, "line ") {
		t.Errorf("a mistake gave %+v", result)
	}
}
