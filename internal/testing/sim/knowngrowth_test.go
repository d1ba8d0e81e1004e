package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugALifetimesEventIsLoggedAgainWhenItIsLoadedAgain(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	paid := g.Wall()
	g.importPayment("once", paid)
	g.wait(3 * time.Hour)
	g.importPayment("once", paid)
	g.Run(time.Second)
	var broken error
	if homes, _ := g.rowsBefore(paid + 1); homes > 1 {
		broken = fmt.Errorf("one event has %d homes", homes)
	}
	knownbug.Shows(t, "with lifetime features, each recovery adds a copy of the events", broken, "has 2 homes")
}

func TestKnownBugAShardGoesOnCarryingTheKeysThatItGaveAway(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	g.onEachCard(func(n int) { g.pay(fmt.Sprint(n), 100, 0) })
	paid := g.Wall()
	carriedRows := func() int {
		for range 10 {
			g.wait(30 * time.Hour)
		}
		homes, guests := g.rowsBefore(paid)
		return homes + guests
	}
	before := carriedRows()
	g.reshard(5)
	var broken error
	if after := carriedRows(); after > before*5/4 { // on more shards, a few events have their keys apart
		broken = fmt.Errorf("the same keys have %d rows, and had %d before they moved", after, before)
	}
	knownbug.Shows(t, "with lifetime features, a shard goes on carrying the keys that it gave away", broken, "before they moved")
}

func TestKnownBugRotationsKeepTheEventsOfALifetime(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false)) // which keeps its log for about two days
	for n := range int64(payments) {
		g.pay(fmt.Sprint(n), 100+n, 0)
	}
	paid := g.Wall()
	for range 3 {
		g.wait(aDay + 6*time.Hour)
		g.rotate()
	}
	var broken error
	if rows, _ := g.rowsBefore(paid); rows >= payments {
		broken = fmt.Errorf("%d events are left on the fourth day", rows)
	}
	knownbug.Shows(t, "with lifetime features, retiring a shard restarts its events' retention", broken, "events are left")
}

func TestKnownBugALeanLogKeepsAnOldEventWholeOnceItIsLoaded(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, withLogins(true)) // which needs payments whole for 12 days
	paid := g.Wall() - 14*feature.Day
	g.importPayment("old", paid)
	g.wait(5 * aDay)
	var broken error
	for _, s := range g.layout.Shards {
		g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error {
				if e := &row.Event; e.Time == paid && e.Identifiers.Has(1) && row.Flags&event.Home != 0 {
					broken = fmt.Errorf("a payment of %d days still has its device", (g.Wall()-paid)/feature.Day)
				}
				return nil
			})
		})
	}
	knownbug.Shows(t, "loaded events need the room of a full log", broken, "still has its device")
}
