package roundtrip

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const ownPeriods = "own-periods.yaml"

func TestRepeatedPaymentsThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	follow(t, ownPeriods, "card", []example{
		{"1", "auth", 0, given{"amount": 500, "mcc": "3058"}, wanted{"card_same_amount_30d": 1, "card_travel_spend_7d": 500}, nil},
		{"2", "auth", 0, given{"amount": 501, "mcc": "5411"}, wanted{"card_same_amount_30d": 1, "card_travel_spend_7d": 500}, nil},
		{"3", "auth", 0, given{"amount": 500, "mcc": "7011"}, wanted{"card_same_amount_30d": 2, "card_travel_spend_7d": 1000, "card_spend_32d": 1501}, nil},
	})
}

func TestOwnPeriodsFromANodeAndAProxy(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: "../../../examples/features/" + ownPeriods})
	node, now := c.Nodes[0], time.Now()
	var history []body
	for i, age := range []time.Duration{5 * time.Minute, 3 * time.Hour, 168*time.Hour + 30*time.Minute, 20 * 24 * time.Hour} {
		history = append(history, body{fmt.Sprint(i), "auth", now.Add(-age).UnixMilli(), given{"card": "c", "email": "a@example.com", "amount": 1 << i}})
	}
	velocity(t, node, "import", writeLines(t, history))
	spend := func(from, to any) given { return given{"feature": "card_spend_32d", "from": from, "to": to} }
	query := given{"fields": history[0].Fields, "windows": given{
		"today":          spend(now.Add(-4*time.Hour).In(time.FixedZone("", 20700)), nil),
		"billing_month":  spend(now.Add(-25*24*time.Hour).UnixMilli(), nil),
		"hour_last_week": spend("169h", "168h"),
		"email_lately":   given{"feature": "email_uses_24h", "from": "17m"},
	}}
	for _, addr := range []string{node.Addr, devtest.StartProxy(t, c, "").Addr} {
		var reply struct {
			Windows map[string]struct{ Value int64 }
		}
		must.Succeed(t, post(&devcluster.Node{Addr: addr}, "/v1/counts?timeout_ms=30000", query, &reply))
		if got := fmt.Sprint(reply.Windows); got != "map[billing_month:{15} email_lately:{1} hour_last_week:{4} today:{3}]" {
			t.Errorf("%s gave %s", addr, got)
		}
	}
	test := devtest.Run(t, "backtest", "--features", "../../../examples/features/"+ownPeriods, "--window", "week_before=card_spend_32d,14d,7d", "-o", "-", writeLines(t, history))
	if first, _, _ := strings.Cut(test.Stdout, "\n"); !strings.HasSuffix(first, `"week_before":4}`) {
		t.Errorf("the backtest gave %+v", test)
	}
}
