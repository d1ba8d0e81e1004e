package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// payAll sends the same ids each time, with the present time.
func (g *guestHouse) payAll() {
	for n := range payments {
		g.pay(fmt.Sprint(n), 1, 0)
	}
}

func (g *guestHouse) cardsSpend() answer.Value {
	return g.traffic.exchange(g.payment(0), event.Head{})[spend]
}

func (g *guestHouse) expectSpend(when string, want int64) {
	g.t.Helper()
	if got := g.cardsSpend(); got != (answer.Value{Status: answer.OK, Value: want}) {
		g.t.Errorf("%s, the card's spend is %+v, want %d", when, got, want)
	}
	g.Run(time.Second)
	must.Succeed(g.t, g.examiner.audit())
}

func (op *operator) withIDMemory(memory int64) *feature.Set {
	wanted := op.edited(func(*feature.Feature) {})
	wanted.IDRule = feature.IDRule{IDMemory: memory, SetsIDMemory: true}
	return wanted
}

func TestAShorterIDMemoryChangesAValueInOneStepAndThenShortensTheLog(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	g := newGuestHouse(t, 1)
	g.payAll()
	sentBy := g.Wall()
	g.pass(time.Hour)
	g.pass(3 * day)
	g.payAll()
	g.expectSpend("after replays within the id memory", payments)

	g.operator.applyFeatures(g.operator.withIDMemory(feature.Day))
	g.mustAwait("the regrouping", func() bool { return feature.MisfitsOf(g.newestMap().Features).Moving() != nil })
	restart := kill(g.machines[1])
	for range 1000 {
		if g.newestMap().Features.LongestIDMemory() == feature.Day {
			break
		}
		if v := g.cardsSpend(); v.Status != answer.OK || v.Value != payments && v.Value != 2*payments {
			t.Fatalf("during the regrouping, the card's spend is %+v", v)
		}
		g.Run(20 * time.Millisecond)
	}
	restart()
	g.awaitHealth("after a kill")
	g.mustAwait("the end of the regrouping", g.resharded)
	g.payAll()
	g.expectSpend("once those replays are new events, and have been retried", 2*payments)

	g.pass(9*day + 12*time.Hour)
	g.replaceAll()
	g.expectSpend("after the first copies have left the window", payments)
	g.pass(2 * day)
	if homes, _ := g.rowsBefore(sentBy); homes != 0 {
		t.Errorf("%d events are left after 14 days", homes)
	}
}

// A group from before an accepted risk is never replaced. Here the map only says that there has been one.
func TestAGroupThatCannotBeReplacedKeepsItsIDMemory(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.payAll()
	g.operator.changeMap(func(next *cluster.Map) { next.Upcoming = next.Features.Renewed(0, nil) })
	g.pass(3 * 24 * time.Hour)
	g.operator.applyFeatures(g.operator.withIDMemory(feature.Day))
	g.mustAwait("the change", func() bool { return g.newestMap().Features.Shortened && g.resharded() })
	g.payAll()
	g.expectSpend("after replays within its id memory", payments)
}
