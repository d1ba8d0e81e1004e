package roundtrip

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

// This follows "Outcomes that come late" in docs/counting.md, in both forms.
func TestALateOutcomeDoesNotCountItsAttemptAgain(t *testing.T) {
	t.Parallel()
	underTheAttemptsID := writeFile(t, filepath.Join(t.TempDir(), "features.yaml"), []byte(`
fields: {card: key, amount: integer, outcome: label}
features:
  - {name: card_attempts_30d, events: [auth], by: [card], window: 30d}
  - {name: card_declines_30d, events: [auth], by: [card], window: 30d, where: {outcome: [declined]}}
  - {name: card_chargebacks_90d, events: [chargeback], by: [card], window: 90d}
`))
	t.Run("as an event of its own", func(t *testing.T) {
		sendLateOutcome(t, "../../../examples/features/outcomes.yaml", "auth-1:outcome", "auth_outcome")
	})
	t.Run("under the attempt's id", func(t *testing.T) { sendLateOutcome(t, underTheAttemptsID, "auth-1", "auth") })
}

func sendLateOutcome(t *testing.T, featureFile, id, eventType string) {
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile}).Nodes[0]
	expect := func(when, want string) {
		t.Helper()
		velocity(t, node, "recompute")
		got := ""
		for _, name := range []string{"attempts_30d", "declines_30d", "chargebacks_90d"} {
			got += read(t, node, "card_"+name, "card", "tok_1")
		}
		if got != want {
			t.Errorf("%s, the attempts, declines and chargebacks are %s, not %s", when, got, want)
		}
	}
	auth := body{"auth-1", "auth", time.Now().Add(-20 * 24 * time.Hour).UnixMilli(), map[string]any{"card": "tok_1", "amount": 500}}
	velocity(t, node, "import", writeLines(t, []body{auth}))

	chargeback := []body{{"chargeback-1", "chargeback", time.Now().UnixMilli(), auth.Fields}}
	record(t, node, chargeback)
	record(t, node, chargeback)
	velocity(t, node, "import", writeLines(t, chargeback))
	expect("after a chargeback and its repeats", "101")

	auth.Fields = map[string]any{"card": "tok_1", "amount": 500, "outcome": "declined"}
	outcome := body{id, eventType, auth.Time, auth.Fields}
	for _, old := range []body{auth, outcome} {
		if err := post(node, "/v1/events", old, new(any)); err == nil {
			t.Errorf("a live %s from over a day ago was stored", old.Type)
		}
	}
	velocity(t, node, "import", writeLines(t, []body{auth, outcome}))
	expect("after an outcome and a copy with the attempt's time", "111")

	auth.Time, outcome.Time = time.Now().UnixMilli(), time.Now().UnixMilli()
	record(t, node, []body{auth, outcome})
	expect("after copies with a new time", "111")
}
