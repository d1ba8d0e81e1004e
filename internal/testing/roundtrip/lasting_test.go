package roundtrip

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// everyWay starts a cluster and a proxy.
func everyWay(t *testing.T, features string) (*devcluster.Node, map[string]sender) {
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: features})
	node, proxy := c.Nodes[0], devtest.StartProxy(t, c, "")
	return node, map[string]sender{
		"http": overHTTP(node.Addr), "grpc": overGRPC(t, node.Addr), "go": overGoClient(t, node.Addr),
		"proxy-http": overHTTP(proxy.Addr), "proxy-grpc": overGRPC(t, proxy.Addr),
	}
}

type (
	given  = map[string]any
	wanted = map[string]int64
)

// An example is an event, and what its reply must have. Null is 0, and a time is in whole hours.
type example struct {
	id, eventType string
	hoursAgo      int
	fields        given
	values, hours wanted
}

// follow sends the examples by every way in, each with the way's name in one more field.
func follow(t *testing.T, features, keyField string, examples []example) {
	_, ways := everyWay(t, "../../../examples/features/"+features)
	now := time.Now()
	for way, send := range ways {
		for _, e := range examples {
			b := body{way + e.id, e.eventType, now.Add(-time.Duration(e.hoursAgo)*time.Hour - time.Minute).UnixMilli(), given{keyField: way}}
			maps.Copy(b.Fields, e.fields)
			values, _, err := send(b)
			for unit, all := range map[int64]wanted{1: e.values, time.Hour.Milliseconds(): e.hours} {
				for name, want := range all {
					if got, present := values[name]; err != nil || !present || got/unit != want || want == 0 && got != 0 {
						t.Errorf("%s: %s of %s is %d, not %d, with the error %v", way, name, e.id, got, want*unit, err)
					}
				}
			}
		}
	}
}

func TestImpossibleTravelThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	london, sydney := given{"lat": 51507400, "lon": -127800}, given{"lat": -33868800, "lon": 151209300}
	from := func(place given) wanted {
		return wanted{"card_previous_lat": int64(place["lat"].(int)), "card_previous_lon": int64(place["lon"].(int))}
	}
	follow(t, "last-events.yaml", "card", []example{
		{"london", "auth", 5, london, wanted{"card_previous_lat": 0, "card_previous_ago": 0}, nil},
		{"online", "auth", 4, nil, from(london), wanted{"card_previous_ago": 5}},
		{"sydney", "auth", 3, sydney, from(london), wanted{"card_previous_ago": 5}},
		{"sydney", "auth", 3, sydney, from(london), wanted{"card_previous_ago": 5}},
		{"late", "auth", 9, given{"lat": 1, "lon": 1}, from(sydney), wanted{"card_previous_ago": 3}},
		{"next", "auth", 0, london, from(sydney), wanted{"card_previous_ago": 3}},
	})
}

func TestUnfamiliarLoginsThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	login := func(id int, device, country, outcome string, devices, countries int64) example {
		return example{
			fmt.Sprint(id), "login", 20 - id, given{"device": device, "ip": "192.0.2.1", "country": country, "outcome": outcome, "lat": id, "lon": -id},
			wanted{"account_device_of_last_20": devices, "account_country_of_last_10": countries}, nil,
		}
	}
	examples := []example{login(1, "phone", "GB", "ok", 0, 0), login(2, "thief", "GB", "wrong_password", 0, 1), login(3, "thief", "GB", "wrong_password", 0, 1)}
	for n := range int64(10) {
		examples = append(examples, login(4+int(n), "phone", "FR", "ok", 1+n, n))
	}
	home := login(14, "phone", "GB", "ok", 11, 0)
	maps.Copy(home.values, wanted{"account_ip_of_last_50": 11, "account_previous_lat": 13, "account_previous_lon": -13})
	follow(t, "last-events.yaml", "account", append(examples, home, home))
}

func TestFirstTimesThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	payment := func(customer, merchant, country, mcc string, amount int) given {
		return given{"customer": customer, "merchant": merchant, "country": country, "mcc": mcc, "amount": amount}
	}
	seen := func(customer, merchant, country, mcc int64) wanted {
		return wanted{"customer_card_first_seen": customer, "card_merchant_first_seen": merchant, "card_country_first_seen": country, "card_mcc_first_seen": mcc}
	}
	follow(t, "first-time.yaml", "card", []example{
		{"1", "auth", 9, payment("ann", "m-1", "GB", "5411", 500), wanted{"card_largest_before": 0}, seen(0, 0, 0, 0)},
		{"1", "auth", 9, payment("ann", "m-1", "GB", "5411", 500), wanted{"card_largest_before": 0}, seen(0, 0, 0, 0)},
		{"1:outcome", "auth_outcome", 9, given{"merchant": "m-1", "outcome": "approved"}, nil, wanted{"card_last_approval": 9}},
		{"2", "auth", 7, payment("ann", "m-2", "FR", "5411", 900), wanted{"card_largest_before": 500}, seen(9, 0, 0, 9)},
		{"2:outcome", "auth_outcome", 7, given{"merchant": "m-2", "outcome": "declined", "advice": "03"}, nil, nil},
		{"3", "auth", 5, payment("bob", "m-2", "GB", "7995", 100), wanted{"card_largest_before": 900}, seen(0, 7, 9, 0)},
		{"4", "auth", 0, given{"merchant": "m-2"}, nil, wanted{"card_merchant_told_to_stop": 7, "card_last_approval": 9, "card_first_seen": 9}},
		{"5", "auth", 0, given{"merchant": "m-1"}, wanted{"card_merchant_told_to_stop": 0}, nil},
	})
}

const (
	beforeLasting = `
fields: {card: key, device: key, amount: integer}
features:
  - {name: auths, events: [auth], by: [card], window: 1d}
  - {name: largest, events: [auth], by: [card], window: lifetime, max: amount}
`
	lasting = beforeLasting + `
  - {name: second, events: [auth], by: [card], window: 1d, last: amount, nth: 2}
  - {name: same, events: [auth], by: [card], window: 1d, same: device, of_last: 3}
  - {name: least, events: [auth], by: [device], window: lifetime, min: amount}
`
	lastingCards = 30
)

// lastingOf reads the features of one card with its usual device. It returns their values, and for how many days largest vouches.
func lastingOf(t *testing.T, node *devcluster.Node, card int) string {
	var reply struct {
		Features map[string]struct {
			Value  json.RawMessage
			Reason string
			Since  time.Time
		}
	}
	must.Succeed(t, post(node, "/v1/counts?timeout_ms=30000", given{"fields": given{"card": fmt.Sprint("c", card), "device": fmt.Sprint("d", card)}}, &reply))
	var text strings.Builder
	for _, name := range []string{"second", "same", "largest", "least"} {
		fmt.Fprintf(&text, "%s%s ", reply.Features[name].Value, reply.Features[name].Reason)
	}
	return fmt.Sprint(text.String(), int(time.Since(reply.Features["largest"].Since).Hours()/24))
}

func expectLasting(t *testing.T, when string, node *devcluster.Node) {
	t.Helper()
	velocity(t, node, "recompute")
	for card := range lastingCards {
		if got, want := lastingOf(t, node, card), fmt.Sprint(100+card, " 2 ", 9000+card, " ", -card, " 900"); got != want {
			t.Fatalf("%s, card %d has %q, not %q", when, card, got, want)
		}
	}
	velocity(t, node, "audit")
}

func TestLastValuesAndLifetimesCountAlikeWhereverTheLogGoes(t *testing.T) {
	t.Parallel()
	dir, now := t.TempDir(), time.Now()
	all := writeFile(t, filepath.Join(dir, "all.yaml"), []byte(lasting))
	source := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: writeFile(t, filepath.Join(dir, "first.yaml"), []byte(beforeLasting))})
	node := source.Nodes[0]
	var old, live []body
	for card := range lastingCards {
		event := func(id string, age time.Duration, device string, amount int) body {
			return body{fmt.Sprint(id, card), "auth", now.Add(-age).UnixMilli(), given{"card": fmt.Sprint("c", card), "device": fmt.Sprint(device, card), "amount": amount}}
		}
		old = append(old, event("large", 900*24*time.Hour, "d", 9000+card), event("small", 500*24*time.Hour, "d", -card))
		live = append(live, event("last", time.Minute, "d", 7), event("fourth", 4*time.Minute, "d", 1), event("third", 3*time.Minute, "other", 2),
			event("second", 0, "d", 100+card), event("second", 2*time.Minute, "d", 100+card))
	}
	record(t, node, live)
	if got := lastingOf(t, node, 1); got != "  101  0" {
		t.Errorf("before the import, a card has %q", got)
	}
	velocity(t, node, "import", "--complete", writeLines(t, old))
	live[0].Time++
	record(t, node, live[:1]) // a copy that changes nothing, so that the backtest has a reply after the import
	velocity(t, node, "features", "apply", all)
	expectLasting(t, "after a backfill", node)
	velocity(t, node, "shards", "5")
	expectLasting(t, "after a move of keys", node)
	for want, args := range map[int64][]string{101: {"second", "card=c1"}, 2: {"same", "card=c1", "device=d1"}, 9001: {"largest", "card=c1"}} {
		var report explain.Report
		must.Succeed(t, json.Unmarshal([]byte(velocity(t, node, append([]string{"explain", "--json"}, args...)...).Stdout), &report))
		if days := time.Since(report.WindowStart).Hours() / 24; !report.Matches || *report.Value != want || args[0] == "largest" && int(days) != 900 {
			t.Errorf("explain %q has %+v", args, report)
		}
	}

	newCluster := func(name string, o devcluster.Options) *devcluster.Node {
		o.Dir, o.Nodes, o.Shards = filepath.Join(dir, name), 1, 2
		writeFile(t, filepath.Join(o.Dir, "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
		return devtest.Start(t, o).Nodes[0]
	}
	export, backup := filepath.Join(dir, "events.parquet"), filepath.Join(dir, "backup")
	velocity(t, node, "export", "events", "--arrived", "-o", export)
	velocity(t, node, "backup", backup)
	imported, standby := newCluster("imported", devcluster.Options{Features: all}), newCluster("standby", devcluster.Options{Standby: true})
	velocity(t, imported, "import", "--complete", export)
	expectLasting(t, "after an import", imported)
	velocity(t, standby, "restore", backup)
	velocity(t, standby, "promote", "--yes")
	velocity(t, standby, "accept-loss", "--yes")
	expectLasting(t, "on a promoted standby", standby)
	if result := devtest.Run(t, "backtest", "--features", all, "-o", "-", export); result.Code != 0 || !strings.Contains(result.Stdout, `"largest":9000,"second":100,"same":2,"least":0`) {
		t.Errorf("the backtest gave %.2000s%s", result.Stdout, result.Stderr)
	}

	velocity(t, node, "erase", "card=c1", "device=d2", "--yes", "--wait")
	for card, want := range map[int]string{1: "null 0 null -1 900", 2: "102 0 9002 null 900"} {
		if got := lastingOf(t, node, card); got != want {
			t.Errorf("after the erasure, card %d has %q, not %q", card, got, want)
		}
	}
	velocity(t, node, "audit")
}
