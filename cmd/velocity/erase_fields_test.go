package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// sendEvent stores an event, given the members of its fields.
func sendEvent(t *testing.T, c *devcluster.Cluster, id, eventType string, at time.Time, fields string) {
	t.Helper()
	call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", eventBody(id, eventType, at, fields))
}

func eventBody(id, eventType string, at time.Time, fields string) string {
	return fmt.Sprintf(`{"id": %q, "type": %q, "time": %d, "fields": {%s}}`, id, eventType, at.UnixMilli(), fields)
}

// expectFigures takes each figure as explain's arguments.
func expectFigures(t *testing.T, c *devcluster.Cluster, figures map[string]int64) {
	t.Helper()
	for figure, want := range figures {
		if got := *explanation(t, c, figure).Value; got != want {
			t.Errorf("%s is %d, want %d", figure, got, want)
		}
	}
}

func TestAnErasureTakesOnlyTheNamedField(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 4})
	sendEvent(t, c, "login", "login", time.Now(), `"account": 1001, "device": "1001"`)
	sendEvent(t, c, "auth", "auth", time.Now(), `"card": "1001", "device": "1001", "merchant": "1001"`)
	before, after := filepath.Join(t.TempDir(), "before.jsonl"), filepath.Join(t.TempDir(), "after.jsonl")
	expectOutput(t, c, "export events -o "+before, 0)

	expectOutput(t, c, "erase account=1001 --yes --wait", 0)
	figures := map[string]int64{
		"account_logins_1h account=1001": 0, "device_accounts_10m device=1001": 0,
		"device_events_24h device=1001": 2, "device_cards_10m device=1001": 1, "card_auths_1h card=1001": 1,
		"device_merchant_auths_7d device=1001 merchant=1001": 1,
	}
	expectFigures(t, c, figures)
	expectOutput(t, c, "audit", 0)

	// A later backup takes the erasure to a cluster that numbers its fields otherwise, and declares this one only afterwards.
	expectOutput(t, c, "export events -o "+after, 0)
	features := filepath.Join(t.TempDir(), "features.yaml")
	define := func(fields, more string) {
		must.Succeed(t, os.WriteFile(features, []byte("fields: {merchant: key, device: key, card: key"+fields+"}\nfeatures:\n"+
			"  - {name: events, events: [auth, login], by: [device], window: 1h}\n"+more), 0o600))
	}
	define("", "")
	dir := t.TempDir()
	must.Succeed(t, os.CopyFS(filepath.Join(dir, "credentials"), os.DirFS(c.CredentialsFile(""))))
	restored := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 4, Features: features, Dir: dir})
	expectOutput(t, restored, "import "+after, 0)
	define(", account: key", "  - {name: logins, events: [login], by: [account], window: 1h}\n")
	expectOutput(t, restored, "features apply "+features, 0)
	expectOutput(t, restored, "import "+before, 0)
	rows := expectOutput(t, restored, "export events", 0, `"merchant"`)
	if strings.Count(rows, "\n") != 2 || regexp.MustCompile(`"account":"[0-9a-f]{24}"`).MatchString(rows) {
		t.Errorf("an older backup brought the account back:\n%s", rows)
	}
}

func TestAnUnconfirmedErasureSaysWhatWouldGo(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 4})
	at := time.Now().Add(-time.Minute).UTC()
	events := filepath.Join(t.TempDir(), "events.jsonl") // a request is logged again whenever its answer is slow
	must.Succeed(t, os.WriteFile(events, []byte(eventBody("login", "login", at, `"account": "1001", "device": "1001"`)+"\n"+
		eventBody("auth", "auth", at.Add(time.Second), `"card": "c1", "device": "1001", "merchant": "1001"`)), 0o600))
	expectOutput(t, c, "import "+events, 0)
	if said := expectOutput(t, c, "erase account=1001", 1, "account would go from 1 logged event,", "--yes"); strings.Contains(said, "device") {
		t.Errorf("other fields would go too: %s", said)
	}
	expectOutput(t, c, "erase account=1001 --every-field", 1,
		"account would go from 1 ", "merchant would go from 1 ", "device would go from 2 logged events, dated "+timeText(at))
	expectOutput(t, c, "erase card=1001", 1, "No stored event")
	expectOutput(t, c, "erase", 0, "0 stored")
}

func TestAnErasureFromEveryFieldFindsEachSpelling(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 4})
	for i, spelling := range []string{"Bob@example.com", "bob@example.com", "Ann@example.com", "ann@example.com"} {
		sendEvent(t, c, fmt.Sprint(i), "login", time.Now(), fmt.Sprintf(`"account": %q, "email": %[1]q, "device": "d1"`, spelling))
	}
	expectOutput(t, c, "erase email=Bob@example.com account=Ann@example.com --every-field --yes --wait", 0)
	expectFigures(t, c, map[string]int64{
		"email_events_24h email=bob@example.com": 0, "email_events_24h email=ann@example.com": 0,
		"account_logins_1h account=Bob@example.com": 0, "account_logins_1h account=bob@example.com": 0,
		"account_logins_1h account=Ann@example.com": 0,
		"account_logins_1h account=ann@example.com": 1, // keys are taken as sent, so this is another
		"device_events_24h device=d1":               4, "device_accounts_10m device=d1": 1,
	})
}

func TestAnErasureTakesEventsThatAreDatedAhead(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 4})
	ahead := time.Now().Add(5 * time.Second)
	further := ahead.Add(50 * time.Second)
	sendEvent(t, c, "further", "auth", further, `"card": "bystander", "device": "d2"`)
	sendEvent(t, c, "ahead", "auth", ahead, `"card": "erased", "device": "d1"`)
	hash := explanation(t, c, "device_cards_10m device=d1").Events[0].Member

	var erasure admin.Erasure
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, "erase card=erased --yes --wait --json", 0)), &erasure))
	if erasure.At.UnixMilli() >= further.UnixMilli() {
		t.Errorf("the erasure reaches to %v, for another card's event", erasure.At)
	}
	sendEvent(t, c, "ahead", "auth", ahead, `"card": "erased", "device": "d1"`)
	if paths := filesWith(t, c, hash); paths != nil {
		t.Errorf("the hash is in %v", paths)
	}
	pay(t, c, "new", "erased", 7)
	expectFigures(t, c, map[string]int64{"card_auths_1h card=erased": 1, "device_events_24h device=d1": 2})
}

func TestAnErasureFromEveryFieldSparesPrefixesAndDomains(t *testing.T) {
	t.Parallel()
	const features = `
fields: {card: key, email: email, account: key, merchant: key, bin: {prefix: card, length: 6}, domain: {domain: email}}
features:
  - {name: of_bin, events: auth, by: bin, window: 1h}
  - {name: of_domain, events: auth, by: domain, window: 1h}
  - {name: of_merchant, events: auth, by: merchant, window: 1h}
`
	file := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(file, []byte(features), 0o600))
	for name, founder := range map[string]string{"after the upgrade": devtest.Binary(t), "before it is finished": devtest.LastRelease.Binary(t)} {
		t.Run(name, func(t *testing.T) {
			c := devtest.Start(t, devcluster.Options{Binary: founder, Nodes: 1, Features: file})
			c.Nodes[0].Argv[0] = devtest.Binary(t)
			devtest.Restart(t, c.Nodes[0])
			sendEvent(t, c, "a", "auth", time.Now(), `"card": "4111110001", "email": "ann@example.com", "merchant": "411111"`)
			expectOutput(t, c, "erase account=411111 merchant=example.com --every-field --yes --wait", 0)
			expectFigures(t, c, map[string]int64{"of_bin card=4111119999": 1, "of_domain email=bob@example.com": 1, "of_merchant merchant=411111": 0})
		})
	}
}
