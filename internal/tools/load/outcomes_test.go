package load

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/load/traffic"
)

const outcomeFeatures = `
fields: { card: key, account: key, device: key, amount: integer, outcome: label }
features:
  - { name: auths, events: [auth], by: [card], window: 1h }
  - { name: approved, events: [auth, auth_outcome], by: [card], window: 1h, sum: amount, where: { outcome: [approved] } }
  - { name: declined_cards, events: [auth, auth_outcome], by: [device], window: 1m, distinct: card, where: { outcome: [declined] } }
  - { name: own_outcomes, events: [auth_outcome], reply_to: [auth], by: [card], window: 1h }
  - { name: successes, events: [login, login_outcome], by: [account], window: 1m, where: { outcome: [ok] } }
`

func TestOutcomesAreCheckedInEveryForm(t *testing.T) {
	needs.FullRun(t)
	schema := must.Get(traffic.NewSchema(must.Get(featurefile.Parse("outcomes", []byte(outcomeFeatures)))))
	for _, form := range []traffic.OutcomeForm{traffic.WithEvent, traffic.OwnEvent, traffic.SameID} {
		for _, flaw := range []flaw{"", ignoresOutcomes, recountsOutcomes} {
			t.Run(fmt.Sprint(form, " ", flaw), func(t *testing.T) {
				t.Parallel()
				_, config := setUp(t, 500, "hot-key=300")
				config.Outcomes, config.Duration = form, soonAfter+500*time.Millisecond
				cluster := newModel(schema.Definitions)
				cluster.flaw = flaw
				r := Run(t.Context(), cluster, schema, config)
				if len(r.SkippedFeatures) > 0 || (r.Wrong == 0) != (flaw == "") {
					t.Errorf("the report is:\n%s", r)
				}
			})
		}
	}
}

const revisedFeatures = `
fields: { card: key, account: key, device: key, amount: integer, outcome: label, rev: revision }
features:
  - { name: attempted, events: [auth], by: [device], window: 1h, sum: amount }
  - { name: declined_cards, events: [auth], by: [device], window: 1m, distinct: card, where: { outcome: [declined] } }
  - { name: approved, events: [auth], by: [device], window: 1h, sum: amount, revisions: latest, where: { outcome: [approved] } }
  - { name: successes, events: [login], by: [account], window: 1m, revisions: latest, where: { outcome: [ok] } }
`

func TestRevisionsAreChecked(t *testing.T) {
	needs.FullRun(t)
	schema := must.Get(traffic.NewSchema(must.Get(featurefile.Parse("revisions", []byte(revisedFeatures)))))
	for _, flaw := range []flaw{"", ignoresTips, ignoresReversals, revisesEverything} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			_, config := setUp(t, 500, "bot=100")
			config.Outcomes, config.Duration = traffic.Revised, soonAfter+2*time.Second
			cluster := newModel(schema.Definitions)
			cluster.flaw = flaw
			r := Run(t.Context(), cluster, schema, config)
			if len(r.SkippedFeatures) > 0 || (r.Wrong == 0) != (flaw == "") {
				t.Errorf("the report is:\n%s", r)
			}
		})
	}
}

func TestAClusterWithoutOutcomesRefusesThem(t *testing.T) {
	schema, _ := setUp(t, 1)
	if schema.CheckOutcomes(traffic.WithEvent) != nil || schema.CheckOutcomes(traffic.SameID) == nil {
		t.Error("only an outcome that follows its event needs the field")
	}
}
