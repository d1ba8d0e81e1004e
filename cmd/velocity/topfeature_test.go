package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const rankedFeatures = `
fields: {device: key, card: key, shop: label, amount: integer}
features:
  - {name: tries, events: auth, by: device, window: 24h}
  - {name: tries_lately, events: auth, by: device, window: 10m}
  - {name: cards, events: auth, by: device, distinct: card, window: 24h}
  - {name: unverified, events: auth, by: device, window: 24h, reset_on: {events: [verified]}}
  - {name: spend, events: auth, by: [card, shop], sum: amount, window: 24h}
  - {name: largest, events: auth, by: shop, max: amount, window: 24h}
  - {name: largest_ever, events: auth, by: shop, max: amount, window: lifetime}
  - {name: latest, events: auth, by: card, last: amount, window: 24h}
  - {name: familiar, events: auth, by: card, same: device, of_last: 5, window: 24h}`

type rankedEvent struct {
	ID, Type string
	Time     time.Time
	Fields   struct {
		Device, Card, Shop string
		Amount             int64
	}
}

// recountRanked works out each feature for every key, from an export. No event is near the edge of a window.
func recountRanked(t *testing.T, c *devcluster.Cluster) map[string]map[string]int64 {
	t.Helper()
	var events []rankedEvent
	for line := range strings.Lines(expectOutput(t, c, "export events", 0)) {
		events = append(events, rankedEvent{})
		must.Succeed(t, json.Unmarshal([]byte(line), &events[len(events)-1]))
	}
	slices.SortFunc(events, func(a, b rankedEvent) int { return a.Time.Compare(b.Time) })
	values, seen := map[string]map[string]int64{}, map[string]bool{}
	for name := range strings.FieldsSeq("tries tries_lately cards unverified spend largest latest") {
		values[name] = map[string]int64{}
	}
	firstOf := func(what string) (first bool) {
		first, seen[what] = !seen[what], true
		return first
	}
	for _, e := range events {
		f := e.Fields
		if e.Type == "verified" {
			delete(values["unverified"], f.Device)
		}
		if e.Type == "verified" || !firstOf(e.ID) {
			continue
		}
		if firstOf(f.Shop) || f.Amount > values["largest"][f.Shop] {
			values["largest"][f.Shop] = f.Amount
		}
		if f.Card != "" {
			values["spend"][f.Card+" "+f.Shop] += f.Amount
			values["latest"][f.Card] = f.Amount
		}
		if f.Device == "" {
			continue
		}
		values["tries"][f.Device]++
		values["unverified"][f.Device]++
		if time.Since(e.Time) < 15*time.Minute {
			values["tries_lately"][f.Device]++
		}
		if f.Card != "" && firstOf(f.Device+f.Card) {
			values["cards"][f.Device]++
		}
	}
	values["largest_ever"] = values["largest"]
	maps.DeleteFunc(values["spend"], func(_ string, sum int64) bool { return sum == 0 })
	return values
}

func expectTopToMatchARecount(t *testing.T, c *devcluster.Cluster, when string) {
	t.Helper()
	for name, want := range recountRanked(t, c) {
		descending := slices.SortedFunc(maps.Values(want), func(a, b int64) int { return cmp.Compare(b, a) })
		over := descending[len(descending)/2]
		for request, count := range map[admin.HighestRequest]int{
			{Feature: name, Limit: 1000}:             len(want),
			{Feature: name, Limit: 3, Buckets: true}: 3,
			{Feature: name, Limit: 500, Over: &over}: slices.Index(descending, over),
		} {
			list := must.Get(c.Admin.Highest(devtest.Context(t), request))
			if err := doubtAbout(list); err != nil || len(list.Keys) != count || list.More != request.Buckets {
				t.Fatalf("%s, %+v gave %+v, want %d keys; %v", when, request, list, count, err)
			}
			listed := map[string]bool{}
			for i, k := range list.Keys {
				key, total := strings.Join(k.Key, " "), k.Value
				if value, exists := want[key]; !exists || listed[key] || k.Value != value || value != descending[i] {
					t.Fatalf("%s, place %d of %s is %+v; the recount has %d for that key, and %d in that place", when, i, name, k, value, descending[i])
				}
				listed[key] = true
				for _, b := range k.Buckets {
					total -= b.Value
				}
				if request.Buckets && (len(k.Buckets) == 0 || total != 0 && !strings.HasPrefix(name, "largest") && name != "latest") {
					t.Errorf("%s, the buckets of %s don't add up: %+v", when, name, k)
				}
			}
		}
	}
}

func TestTopByFeatureMatchesARecountThroughErasuresAndAResharding(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, Features: featureFile(t, rankedFeatures)})
	expectOutput(t, c, "top --feature tries", 0, "No key has a value")
	random, began := rand.New(rand.NewPCG(1, 2)), time.Now()
	var sent []string
	send := func(count int, mayBeLate bool) {
		for range count {
			kind, dated := "auth", ""
			if random.IntN(12) == 0 {
				kind = "verified"
			}
			if mayBeLate && random.IntN(2) == 0 { // such an event lies far from its time in the log
				dated = fmt.Sprintf(`"time":%d,`, began.Add(-30*time.Minute-time.Duration(len(sent))*time.Minute).UnixMilli())
			}
			sent = append(sent, fmt.Sprintf(`{"id":"e%d","type":%q,%s"fields":{"device":"d%d","card":"c%d","shop":"s%d","amount":%d}}`,
				len(sent), kind, dated, random.IntN(1+random.IntN(25)), random.IntN(1+random.IntN(40)), random.IntN(6), random.IntN(1000)-300))
			call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", sent[len(sent)-1])
			if again := sent[random.IntN(len(sent))]; strings.Contains(again, "time") {
				call(t, c, c.Nodes[1], http.MethodPost, "/v1/events?timeout_ms=20000", again)
			}
			time.Sleep(time.Millisecond) // so that the recount knows their order
		}
	}
	send(150, true)
	expectOutput(t, c, "recompute", 0)
	send(80, true)
	expectTopToMatchARecount(t, c, "at first")

	busiest := strings.Fields(strings.Split(expectOutput(t, c, "top --feature tries --limit 1", 0, "VALUE", "DEVICE", "More keys follow"), "\n")[3])
	expectOutput(t, c, "explain tries --hash device="+busiest[1], 0, "is "+busiest[0]+" as of")
	expectOutput(t, c, "erase --yes --wait card=c0 --hash device="+busiest[1], 0)
	if text := expectOutput(t, c, "top --feature tries --limit 1000", 0); strings.Contains(text, busiest[1]) {
		t.Errorf("the erased device is in\n%s", text)
	}
	expectTopToMatchARecount(t, c, "after an erasure")

	expectOutput(t, c, "shards 4", 0)
	sent = slices.Repeat([]string{""}, len(sent))
	send(80, false) // which also brings the erased identifiers back, and outdates the records that the givers keep
	expectTopToMatchARecount(t, c, "after a resharding")

	for arguments, complaint := range map[string]string{
		"--feature trys":               "not declared",
		"--feature familiar":           "no value by itself",
		"--feature tries --limit 1001": "from 1 to 1000",
		"--over 3":                     "needs --feature",
		"device --feature tries":       "not both",
	} {
		expectOutput(t, c, "top "+arguments, exitFailed, complaint)
	}
	c.Nodes[2].Kill()
	expectTopToMatchARecount(t, c, "without a node")
}
