package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const (
	pairFeature  = "card_merchant_auths_24h"
	addPair      = "  - { name: " + pairFeature + ", events: [auth], by: [card, merchant], window: 24h }\n"
	spendFeature = "  - { name: card_spend_24h, events: [auth], by: [card], window: 24h, sum: amount }\n"
)

// editedFeatures writes the reference file with some text replaced, and returns its path.
func editedFeatures(t *testing.T, oldAndNew ...string) string {
	t.Helper()
	text, err := os.ReadFile("../../internal/model/feature/featurefile/tallowmere.yaml")
	must.Succeed(t, err)
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))), 0o600))
	return path
}

// expectOutput runs a command against a cluster, and requires an exit code and some phrases.
func expectOutput(t *testing.T, c *devcluster.Cluster, command string, code int, phrases ...string) string {
	t.Helper()
	result := devtest.Run(t, append(strings.Fields(command), "--addr", c.Nodes[0].Addr)...)
	for _, phrase := range append(phrases, "") {
		if result.Code != code || !strings.Contains(result.Stdout+result.Stderr, phrase) {
			t.Fatalf("%s: want exit %d and %q, got %+v", command, code, phrase, result)
		}
	}
	return result.Stdout
}

// A forgetfulPool encodes every request under the first definitions, as a client does that hasn't heard of a change.
type forgetfulPool struct {
	*pool.Pool
	first *cluster.Map
}

func (p forgetfulPool) Map() *cluster.Map { return p.first }

// A shopper pays one merchant again and again, and knows what every count must be.
type shopper struct {
	*client.Client
	card     string
	payments int64
}

func newShopper(t *testing.T, c *devcluster.Cluster, card string, forgetful bool) *shopper {
	t.Helper()
	connections, err := pool.Dial(devtest.Context(t), pool.Options{Addrs: c.Addrs(), Lanes: 1})
	must.Succeed(t, err)
	t.Cleanup(connections.Close)
	if forgetful {
		return &shopper{Client: client.Over(forgetfulPool{connections, connections.Map()}, nil), card: card}
	}
	return &shopper{Client: client.Over(connections, nil), card: card}
}

// pay returns the status of the new feature, which is empty if the reply lacks it.
func (s *shopper) pay(t *testing.T, at time.Time) client.Status {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	s.payments++
	reply, err := s.Record(ctx, client.Event{ID: fmt.Sprint(s.card, s.payments), Type: "auth", Time: at, Fields: []client.Field{
		client.Text("card", s.card), client.Text("merchant", "shop"), client.Int("amount", 1),
	}})
	old, _ := reply.Feature("card_auths_30d")
	pair, found := reply.Feature(pairFeature)
	if err != nil || old.Status != client.OK || old.Value != s.payments ||
		found && pair.Reason != client.Backfilling && (pair.Status != client.OK || pair.Value != s.payments) {
		t.Errorf("payment %d of %s got %+v, %v", s.payments, s.card, reply, err)
	}
	return pair.Status
}

func TestANewKeyIsBackfilledUnderLoadWhileANodeRestarts(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, CloseAfter: time.Second})
	shoppers := []*shopper{newShopper(t, c, "current", false), newShopper(t, c, "old", true)}
	var running sync.WaitGroup
	defer running.Wait()
	applying, applied := context.WithCancel(t.Context())
	defer applied()
	for _, s := range shoppers {
		for hour := range 20 {
			s.pay(t, time.Now().Add(-time.Duration(hour)*time.Hour))
		}
		running.Go(func() {
			for ; applying.Err() == nil && !t.Failed(); time.Sleep(5 * time.Millisecond) {
				s.pay(t, time.Time{})
			}
		})
	}
	var load devtest.Result
	running.Go(func() {
		load = devtest.Run(t, "load", "--addr", c.Nodes[0].Addr, "--rate=300", "--duration=5s", "--timeout=30s")
	})

	file := editedFeatures(t, "features:\n", "features:\n"+addPair)
	said := expectOutput(t, c, "features apply --no-wait "+file, 0, "+ feature "+pairFeature)
	if strings.Contains(said, "Applied.") { // which is true only if the backfill ended before a stalled node replied
		expectOutput(t, c, "features apply --no-wait --json "+file, 0, `"under_way": false`, `"changes": []`)
	} else if !strings.Contains(said, "% done: "+pairFeature) {
		t.Errorf("apply didn't say how far the change has come: %s", said)
	}
	devtest.Restart(t, c.Nodes[1])
	expectOutput(t, c, "features apply --json "+file, 0, `"under_way": false`, `"changes": []`)
	applied()
	running.Wait()
	if load.Code != 0 {
		t.Errorf("the load found wrong answers: %+v", load)
	}

	devtest.Restart(t, c.Nodes...)
	for _, s := range shoppers {
		if status := s.pay(t, time.Time{}); status != client.OK {
			t.Errorf("after the backfill, %s has the new feature as %q", s.card, status)
		}
	}
	exported := expectOutput(t, c, "export events", 0)
	if got := int64(strings.Count(exported, `"id":"old`)); got != shoppers[1].payments {
		t.Errorf("export has %d of the old client's events, want %d", got, shoppers[1].payments)
	}
	expectOutput(t, c, "audit --json", 0, pairFeature)
}

// The server here stands still at one stage of the change, so a command that waited would never end.
func TestApplyWithoutWaitingSaysHowFarTheChangeHasCome(t *testing.T) {
	t.Parallel()
	file := editedFeatures(t, "features:\n", "features:\n"+addPair)
	text, err := os.ReadFile(file)
	must.Succeed(t, err)
	wanted, err := featurefile.Parse(file, text)
	must.Succeed(t, err)
	before := &cluster.Map{Features: featurefile.Reference(), Active: version.Third}
	announced, err := control.ChangeFeatures(before, wanted)
	must.Succeed(t, err)
	view := current.View{Map: before, Clock: current.NewClock(time.Now().UnixMilli())}
	ended := &cluster.Map{Features: announced.Upcoming.Backfilled(0, 0)}

	for want, after := range map[string]*cluster.Map{"Backfilling, 0% done: " + pairFeature: announced, "Applied.": ended} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{http.MethodGet: view, http.MethodPost: after}[r.Method])
		}))
		t.Cleanup(server.Close)
		result := devtest.Run(t, "features", "apply", "--no-wait", file, "--addr", server.Listener.Addr().String())
		if result.Code != 0 || !strings.HasSuffix(result.Stdout, "24h\n\n"+want+"\n") {
			t.Errorf("want the change and then only %q, got %+v", want, result)
		}
	}
}

func TestDiffsRefusalsAndWindowsThatTheLogLacks(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{CloseAfter: time.Second})
	s := newShopper(t, c, "card", false)
	s.pay(t, time.Now().Add(-3*time.Hour))
	expectOutput(t, c, "export buckets", 0, "card_spend_24h")
	expectOutput(t, c, "features diff "+editedFeatures(t), 0, "has these features already")
	expectOutput(t, c, "features diff "+editedFeatures(t, "sum: amount", "sum: card"), 1, "features.yaml: line 17")
	expectOutput(t, c, "features apply "+editedFeatures(t, "email: email", "email: key"), 1,
		"field email can't change from email to key")
	expectOutput(t, c, "features apply "+editedFeatures(t, "fields:", "id_memory: 2d\nfields:"), 1, "id_memory can't change")

	network := editedFeatures(t, "fields:\n", "fields:\n  net: { network: ip }\n",
		spendFeature, "  - { name: net_auths_1h, events: [auth], by: [net], window: 1h }\n")
	expectOutput(t, c, "features diff "+network, 0, "+ field net", "- feature card_spend_24h", "unavailable for its first 1h")
	expectOutput(t, c, "features apply --yes "+network, 0, "Applied.", "net_auths_1h is unavailable until")
	expectOutput(t, c, "status", 0, "net_auths_1h is unavailable until")
	s.pay(t, time.Time{})
	if buckets := expectOutput(t, c, "export buckets", 0); strings.Contains(buckets, "card_spend_24h") {
		t.Errorf("a dropped feature was exported:\n%s", buckets)
	}

	expectOutput(t, c, "features apply --yes "+editedFeatures(t, "sum: amount", "max: amount"), 0,
		"+ feature card_spend_24h", "- feature net_auths_1h")
	devtest.Eventually(t, func() error {
		reply, err := s.Counts(t.Context(), client.Query{
			Fields: []client.Field{client.Text("card", s.card)}, Features: []string{"card_spend_24h"},
		})
		if f, _ := reply.Feature("card_spend_24h"); f.Status != client.OK {
			return fmt.Errorf("got %+v, %w", reply, err)
		} else if f.Value != 1 {
			t.Errorf("the name's new meaning has the value %d", f.Value)
		}
		return nil
	})
}

func TestAChangeThatLosesHistoryNeedsConsent(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	post := func(file, query string) int {
		text, err := os.Open(file)
		must.Succeed(t, err)
		response, err := c.Admin.Call(devtest.Context(t), c.Nodes[0].Addr, http.MethodPost, "/v1/admin/features"+query, text)
		must.Succeed(t, err)
		must.Succeed(t, response.Body.Close())
		return response.StatusCode
	}
	dropped, shortened := editedFeatures(t, spendFeature, ""), editedFeatures(t, "30d", "7d")
	for file, loss := range map[string]string{
		dropped:   "drops card_spend_24h",
		shortened: "shortens the longest window from 30d to 7d",
		editedFeatures(t, "card_spend_24h", "renamed"): "drops card_spend_24h",
	} {
		expectOutput(t, c, "features diff "+file, 0, loss)
		expectOutput(t, c, "features apply "+file, 1, loss, "--yes")
		expectOutput(t, c, "features apply --json --no-wait "+file, 1, loss, "--yes")
		for _, query := range []string{"", "?yes=false"} {
			if status := post(file, query); status != http.StatusConflict {
				t.Errorf("a file that %s got %d with %q", loss, status, query)
			}
		}
	}
	expectOutput(t, c, "features diff "+editedFeatures(t), 0, "has these features already")

	expectOutput(t, c, "features apply "+editedFeatures(t, "window: 24h", "window: 12h"), 0, "Applied.") // the log keeps as much
	expectOutput(t, c, "features apply --yes "+dropped, 0, "Applied.")
	if status := post(shortened, "?yes=true"); status != http.StatusOK {
		t.Errorf("with consent, got %d", status)
	}
	expectOutput(t, c, "features apply "+shortened, 0, "has these features already")
}
