package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

func TestAnExplanationCountsAllThatWasLoggedLaterOrNone(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.pay("in time", 1, 0)
	query := g.cardsSpendNow()
	for _, id := range []string{"late", "later"} {
		g.Run(5 * time.Second)
		g.pay(id, 1, g.Wall()-query.At)
		g.pass(time.Hour)
	}
	for _, want := range []int{0, 2} {
		query.HomesHaveMoved = want > 0
		if report := must.Get(g.explainAt(query)); *report.Value != 1 || report.LoggedLater != want {
			t.Errorf("got the value %d and %d logged later, want 1 and %d", *report.Value, report.LoggedLater, want)
		}
	}
}
