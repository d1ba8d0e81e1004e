package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAFreshRowArrivesWithItsImport(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	in, out := filepath.Join(t.TempDir(), "in.csv"), filepath.Join(t.TempDir(), "out.jsonl")
	began := time.Now().UnixMilli()
	must.Succeed(t, os.WriteFile(in, fmt.Appendf(nil, "id,type,time,card\na,auth,%d,c\n", began-100), 0o600))
	expectOutput(t, c, "import "+in, 0)

	if r := explanation(t, c, fmt.Sprint("card_auths_1h card=c --at ", began-1)); *r.Value != 0 {
		t.Errorf("%d events had arrived before their import", *r.Value)
	}
	expectOutput(t, c, "export events --arrived -o "+out, 0)
	var row struct{ Arrived time.Time }
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(out)), &row))
	if arrived := row.Arrived.UnixMilli(); arrived < began || row.Arrived.After(time.Now()) {
		t.Errorf("the row arrived %d ms after its import began", arrived-began)
	}
}

func TestEachReplyIsExplainedAtItsAsOf(t *testing.T) {
	t.Parallel()
	const features = `
fields: {card: key, shop: key, amount: integer, outcome: label}
features:
  - {name: tries, events: auth, by: card, window: 1h}
  - {name: failures, events: auth, by: card, window: 1h, where: {outcome: [bad]}}
  - {name: usual, events: auth, by: card, window: 1h, avg: amount, where: {outcome: [bad]}, exclude_current: true}
  - {name: since, events: auth, by: card, window: 1h, last_seen: true, exclude_current: true}
  - {name: first, events: auth, by: card, window: 1h, first_seen: true}
  - {name: shops, events: auth, by: card, window: 1h, distinct: shop}
  - {name: spend, events: auth, by: card, window: 1h, sum: amount, reset_on: {events: auth, where: {outcome: [ok]}}}
  - {name: before, events: auth, by: card, window: 1h, exclude_current: true, reset_on: {events: auth, where: {outcome: [ok]}}}`
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 2, Features: featureFile(t, features)})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 36 {
		card, outcome := fmt.Sprint("c", i/6), []string{"ok", "bad", "open"}[random.IntN(3)]
		id, dated := fmt.Sprint(card, "-", random.IntN(3)), time.Now().Add(-time.Duration(random.IntN(2))*2*time.Hour)
		body := fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{"card":%q,"shop":"s%d","amount":%d,"outcome":%q}}`,
			id, dated.UnixMilli(), card, random.IntN(3), random.IntN(1000), outcome)
		var reply struct {
			AsOf     time.Time `json:"as_of"`
			Features map[string]struct {
				Status string
				Value  *int64
			}
		}
		sent := time.Now()
		must.Succeed(t, json.Unmarshal([]byte(call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)), &reply))
		for name, served := range reply.Features {
			if renewed := reply.AsOf.Sub(sent) > 2*time.Second; renewed || served.Status != "ok" {
				continue
			}
			r := must.Get(c.Admin.Explain(t.Context(), admin.ExplainRequest{
				Feature: name, Fields: admin.Fields{"card": card}, At: fmt.Sprint(reply.AsOf.UnixMilli()), Page: explain.Page{Limit: 1},
			}))
			if r.Scored == nil {
				t.Fatalf("%s has no scored event for %s", name, body)
			} else if r.Scored.ID != id || figureText(r.Scored.Recounted) != figureText(served.Value) {
				t.Errorf("%s was %s for %s, and is explained as %s for %s", name, figureText(served.Value), body, figureText(r.Scored.Recounted), r.Scored.ID)
			}
			if isFirst := i%6 == 0; isFirst && (r.Reply == nil || figureText(r.Reply.Value) != figureText(served.Value)) {
				t.Errorf("%s was %s for a card's only event, and is explained as %+v", name, figureText(served.Value), r.Reply)
			}
		}
		time.Sleep(2 * time.Millisecond) // so that no two share an as_of
	}
}

func TestAReplyIsStatedOnlyIfTheLogShowsIt(t *testing.T) {
	t.Parallel()
	const features = `
fields: {card: key, device: key, amount: integer}
features:
  - {name: tries, events: auth, by: card, window: 1h%s}
  - {name: devices, events: auth, by: card, window: 1h, distinct: device}`
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 2, Features: featureFile(t, fmt.Sprintf(features, ""))})
	send := func(id, card string) (asOf int64) {
		time.Sleep(2 * time.Millisecond) // so that no two share an as_of
		var reply struct {
			AsOf time.Time `json:"as_of"`
		}
		body := fmt.Sprintf(`{"id":%q,"type":"auth","fields":{"card":%q,"device":"d1","amount":1}}`, id, card)
		must.Succeed(t, json.Unmarshal([]byte(call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)), &reply))
		return reply.AsOf.UnixMilli()
	}
	expect := func(figure string, at int64, doubt explain.Doubt, text string) {
		t.Helper()
		arguments := fmt.Sprint(figure, " --at ", at)
		r := explanation(t, c, arguments)
		if r.Scored == nil || r.Scored.Doubt != doubt || (r.Reply == nil) == (doubt == "") {
			t.Errorf("%s has %+v and %+v, want the doubt %q", figure, r.Scored, r.Reply, doubt)
		}
		expectOutput(t, c, "explain "+arguments, 0, text)
	}

	alone, first, second := send("a", "quiet"), send("b", "busy"), send("c", "busy")
	expect("tries card=quiet", alone, "", "no other value than 1")
	expect("devices card=quiet", alone, "", "no other value than 1")
	expect("tries card=busy", first, explain.Overlap, "on their way")
	expect("tries card=busy", second, explain.Overlap, "comes to 2")

	expectOutput(t, c, "features apply "+featureFile(t, fmt.Sprintf(features, ", where: {amount: {ge: 500}}")), 0)
	expect("tries card=quiet", alone, explain.Redefined, "changed")

	again := send("d", "another")
	expectOutput(t, c, "erase device=d1 --yes", 0)
	expect("devices card=another", again, explain.Erased, "erasure")
}
