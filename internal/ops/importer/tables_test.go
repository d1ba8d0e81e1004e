package importer

import (
	"fmt"
	"slices"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

const twoTables = `
fields: {card: key}
features:
  - {name: auths, events: auth, by: card, window: 30d}
  - {name: logins, events: login, by: card, window: 30d}
  - {name: both, events: [auth, login], by: card, window: 7d}
  - {name: seen, events: [auth, login], by: card, window: lifetime, first_seen: true}
`

// completeTable imports one table with --complete, and checks which features still wait.
func completeTable(t *testing.T, c *historytest.Cluster, eventType string, want ...string) {
	t.Helper()
	o := optionsFor(t, c, fmt.Sprintf("id,type,time,card\n%s-1,%[1]s,%d,41\n", eventType, daysAgo(2)))
	o.Complete = true
	must.Get(Run(t.Context(), o))
	var waiting []string
	for _, f := range c.Map.LatestFeatures().Features {
		if !f.Whole(c.Now()) {
			waiting = append(waiting, f.Name)
		}
	}
	if !slices.Equal(waiting, want) {
		t.Errorf("after the table of %s, %v wait, and not %v", eventType, waiting, want)
	}
}

func TestAnAwaitedHistoryIsCompletedOneTableAtATime(t *testing.T) {
	t.Parallel()
	c := startWith(t, twoTables)
	control.Founding{AwaitsHistory: true}.Begin(c.Map, c.Map.ID, c.Now())
	completeTable(t, c, "auth", "logins", "both")
	completeTable(t, c, "auth", "logins", "both")
	completeTable(t, c, "login")
	completeTable(t, c, "auth")
}

func TestTheHistoryOfNewTypesIsCompletedOneTableAtATime(t *testing.T) {
	t.Parallel()
	const first = "fields: {card: key}\nfeatures:\n  - {name: auths, events: auth, by: card, window: 30d}\n"
	c := startWith(t, first)
	wanted := must.Get(featurefile.Parse("test", []byte(first+`
  - {name: logins, events: login, by: card, window: 30d}
  - {name: refunds, events: refund, by: card, window: 30d}
`)))
	for c.Map.Features = must.Get(c.Map.Features.Evolve(wanted)); c.Map.Features.Backfilling; {
		c.Map.Features = c.Map.Features.Backfilled(0, daysAgo(0))
	}
	completeTable(t, c, "auth", "logins", "refunds")
	completeTable(t, c, "login", "refunds")
	completeTable(t, c, "refund")
}
