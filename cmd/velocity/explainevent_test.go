package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnEventIsExplainedWithItsFieldsLessWhatWasErased(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	dated := time.Now().Add(-time.Second).UnixMilli()
	pay := func(id, card string, amount int64) {
		body := fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{"card":%q,"device":"d","amount":%d,"country":"a\u001b\tb"}}`, id, dated, card, amount)
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
		expectOutput(t, c, "recompute", 0) // so it is logged
	}
	const large = 1<<53 + 1
	pay("first", "c1", large)
	pay("second", "c2", 700)
	pay("second", "c2", 700)
	pay("second", "c2", 500)
	pay("third", "c3", 1)
	exported := exportedRows(t, c, "")

	for _, options := range []string{"", fmt.Sprint(" --at ", time.Now().UnixMilli())} {
		members := explanation(t, c, "device_cards_10m device=d --fields"+options).Events
		for _, e := range members {
			if e.Fields["card"] != exported[*e.ID].Fields["card"] {
				t.Errorf("%s has the fields %v, and in an export %v", *e.ID, e.Fields, exported[*e.ID].Fields)
			}
		}
		if len(members) != 3 {
			t.Errorf("the members are %+v", members)
		}
	}
	expectOutput(t, c, "explain card_spend_24h card=c2 --fields", 0, "is 500 as of", "amount=500 ", `country="a\x1b\tb"`)
	expectOutput(t, c, "explain card_spend_24h card=c1 --fields --json", 0, fmt.Sprint(`"amount": `, large))

	var report admin.EventReport
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, fmt.Sprint("explain --json --event second --hash device=", exported["second"].Fields["device"]), 0)), &report))
	values := map[string]int64{}
	for _, f := range report.Features {
		if f.Value != nil {
			values[f.Name] = *f.Value
		}
	}
	if len(report.Copies) != 2 || report.Copies[1].Fields["amount"] != int64(500) || values["card_spend_24h"] != 700 || values["device_cards_10m"] != 2 {
		t.Errorf("got %+v, with the values %v", report, values)
	}
	t.Log(expectOutput(t, c, "explain --event second card=c2", 0, `2 copies of "second"`))
	expectOutput(t, c, "explain --event second card=c1", exitFailed, "no event with that id and identifier")
	expectOutput(t, c, "explain --event second", exitFailed, "one of its identifiers")
	expectOutput(t, c, "explain --event second card_spend_24h card=c2", exitFailed, "takes no feature")
	expectOutput(t, c, "explain", exitFailed, "name a feature")

	expectOutput(t, c, "erase card=c2 --yes", 0)
	expectOutput(t, c, "explain --event second card=c2", exitFailed, "may have been erased")
	for _, command := range []string{"explain --event second device=d", "explain device_events_24h device=d --fields"} {
		if shown := expectOutput(t, c, command, 0, "amount=700"); strings.Contains(shown, fmt.Sprint(exported["second"].Fields["card"])) {
			t.Errorf("%s shows the erased card:\n%s", command, shown)
		}
	}
}
