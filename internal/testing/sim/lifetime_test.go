package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// lifetimesOnly has the largest amount of a card, and the least of a device. Its logs keep about two days.
func lifetimesOnly(lean bool) *feature.Set {
	all := []*feature.Feature{{Name: "largest", By: []string{"card"}, Kind: feature.Max}, {Name: "least", By: []string{"device"}, Kind: feature.Min}}
	for _, f := range all {
		f.Events, f.Of = []string{"auth"}, "amount"
		f.UseLifetime()
	}
	defs := must.Get(feature.New(usualFeatures().Fields, all, feature.DefaultIDMemory))
	defs.Lean = lean
	return defs
}

// expectExtremes wants those amounts from a cluster whose logs have few rows from before some time, and then from replicas that had only those.
func (g *guestHouse) expectExtremes(when string, before int64, mostRows int, want ...answer.Value) {
	g.t.Helper()
	if homes, guests := g.rowsBefore(before); homes+guests > mostRows {
		g.t.Errorf("%s, the logs have %d old homes and %d old guests", when, homes, guests)
	}
	for _, then := range []func(){g.replaceAll, func() {}} {
		if got := g.traffic.exchange(g.payment(0), event.Head{}); !slices.Equal(got[:len(want)], want) {
			g.t.Errorf("%s, got %+v, want %+v", when, got, want)
		}
		must.Succeed(g.t, g.examiner.audit())
		then()
	}
}

func TestALifetimeOutlastsTheLogsAndFollowsItsKeys(t *testing.T) {
	t.Parallel()
	for _, lean := range []bool{false, true} {
		t.Run(fmt.Sprint("lean ", lean), func(t *testing.T) {
			t.Parallel()
			guestHouseOf(t, 1, lifetimesOnly(lean)).outlastTheLogs(t)
		})
	}
}

func (g *guestHouse) outlastTheLogs(t *testing.T) {
	for n := range int64(payments) {
		g.pay(fmt.Sprint("payment ", n), 100+n, 0)
	}
	g.pay("payment 99", 150, feature.Minute) // an earlier copy, so the runner-up counts
	paid, ok := g.Wall()+1, func(value int64) answer.Value { return answer.Value{Status: answer.OK, Value: value} }
	age := func() {
		for range 4 {
			g.wait(30 * time.Hour)
		}
	}
	g.wait(5 * 24 * time.Hour)
	if homes, _ := g.rowsBefore(paid); homes < payments {
		t.Errorf("only %d payments are left, although what was carried of them has yet to settle", homes)
	}
	g.expectExtremes("after five days", paid, math.MaxInt, ok(198), ok(100))
	age()
	// The logs also keep both copies of payment 99, since the one that lost was the largest.
	g.expectExtremes("after ten days", paid, 8, ok(198), ok(100))
	g.operator.fixShards(5)
	g.mustAwait("a resharding", func() bool { return len(g.newestMap().Shards) == 5 && g.resharded() })
	g.awaitHealth("after a resharding")
	g.layout = g.newestMap() // which new callers start from
	age()
	g.expectExtremes("after a resharding", paid, 16, ok(198), ok(100))
	device := g.device
	g.eraseTheDevice()
	g.operator.awaitErasures()
	g.device = device
	age()
	g.expectExtremes("after an erasure", paid, 12, ok(198), answer.Value{Status: answer.OK, Empty: true})
}

func TestALongWindowBecomesALifetimeWithAllItsEvents(t *testing.T) {
	t.Parallel()
	windowed := unlinked(lifetimesOnly(false).Features)
	for _, f := range windowed {
		f.Lifetime, f.Window, f.Bucket = feature.Lifetime{}, 20*feature.Day, feature.Day
	}
	g := guestHouseOf(t, 1, must.Get(feature.New(usualFeatures().Fields, windowed, feature.DefaultIDMemory)))
	began := g.Wall()
	for n := range int64(payments) {
		g.pay(fmt.Sprint("payment ", n), 100+n, 0)
	}
	paid := g.Wall() + 1
	g.wait(10 * 24 * time.Hour)
	g.apply(lifetimesOnly(false))
	g.layout = g.newestMap()
	for range 4 {
		g.wait(30 * time.Hour)
	}
	g.expectExtremes("five days later", paid, 6, answer.Value{Status: answer.OK, Value: 199}, answer.Value{Status: answer.OK, Value: 100})
	if since := g.newestMap().Features.Features[0].Since(); since > began {
		t.Errorf("it covers from %d ms after the first payment", since-began)
	}
}

// onEachCard acts on some cards, of which any move takes a few.
func (g *guestHouse) onEachCard(act func(n int)) {
	for n := range 8 {
		g.card = g.hash("one of several", n)
		act(n)
	}
}

func (g *guestHouse) reshard(count int) {
	g.tour(count)
	g.awaitHealth("after a resharding")
	g.layout = g.newestMap() // which new callers start from
}

func (g *guestHouse) expectLargest(want int64) {
	g.t.Helper()
	for _, then := range []func(){g.replaceAll, func() {}} {
		g.onEachCard(func(n int) {
			if got := g.value(0); got != (answer.Value{Status: answer.OK, Value: want}) {
				g.t.Errorf("card %d has %+v, want %d", n, got, want)
			}
		})
		must.Succeed(g.t, g.examiner.audit())
		then()
	}
}

// The giver never hears of the correction, and goes on carrying the copy that it has displaced.
func TestALifetimesCorrectionHoldsWhenItsKeyReturns(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	g.reshard(1)
	g.onEachCard(func(n int) {
		g.pay(fmt.Sprint("usual ", n), 50, 0)
		g.pay(fmt.Sprint("mistaken ", n), 900, 0)
		g.pay(fmt.Sprint("mistaken too ", n), 800, 0)
	})
	g.reshard(2)
	g.onEachCard(func(n int) {
		g.pay(fmt.Sprint("mistaken ", n), 9, feature.Hour)
		g.pay(fmt.Sprint("mistaken too ", n), 8, feature.Hour)
	})
	for range 8 {
		g.wait(30 * time.Hour)
	}
	g.reshard(1)
	g.expectLargest(50)
}

// The first shard has let the copy that counts expire, since it knew of no other.
func TestALifetimesReplayStaysHiddenWhenItsKeyReturns(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	g.reshard(1)
	g.onEachCard(func(n int) {
		g.pay(fmt.Sprint("usual ", n), 50, 0)
		g.pay(fmt.Sprint("small ", n), 9, 0)
	})
	g.wait(23 * time.Hour)
	g.wait(22 * time.Hour)
	g.reshard(2)
	g.onEachCard(func(n int) { g.pay(fmt.Sprint("small ", n), 900, 23*feature.Hour) })
	g.wait(11 * time.Hour)
	g.wait(11 * time.Hour)
	g.reshard(1)
	for range 24 {
		g.wait(10 * time.Hour)
	}
	g.expectLargest(50)
}

func (g *guestHouse) importAmount(id string, amount, time int64) {
	g.importEvent(g.payment(amount), event.Head{ID: id, Time: time})
}

func (g *guestHouse) importEvent(b *event.Builder, head event.Head) {
	head.Version = g.newestMap().Features.Version
	encoded, imported := b.Append(nil, g.hasher, head), false
	if g.layout.Features.RevisionField() != nil { // as the admin API does, since a backfill treats imported revisions otherwise
		encoded = event.Stamp{Arrived: event.WhenLogged, Imported: true}.Append(encoded, head.Time)
	}
	g.traffic.importThen(g.machines[0], [][]byte{encoded}, func(err error) { imported = err == nil })
	g.mustAwait("an import", func() bool { return imported })
}

// Both imports come when the shards have carried the largest payment, and still have the others.
func TestALateCopyLeavesALifetimeRightOrFlaggedForGood(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	paid := g.Wall()
	g.onEachCard(func(n int) {
		g.importAmount(fmt.Sprint("hotel ", n), 110, paid)
		g.importAmount(fmt.Sprint("meal ", n), 100, paid)
	})
	g.wait(30 * time.Hour)
	g.onEachCard(func(n int) { g.importAmount(fmt.Sprint("meal ", n), 120, paid) })
	g.importAmount("hotel 7", 11, paid)
	g.Run(time.Minute)
	for range 8 {
		g.wait(20 * time.Hour)
	}
	for _, then := range []func(){g.replaceAll, func() {}} {
		g.onEachCard(func(n int) {
			if got := g.value(0); n < 7 && got != (answer.Value{Status: answer.OK, Value: 110}) || n == 7 && got.Reason != answer.Correcting {
				t.Errorf("card %d has %+v", n, got)
			}
		})
		must.Succeed(t, g.examiner.audit())
		then()
	}
	g.pay("as large as the mistake", 110, 0)
	if got := g.value(0); got != (answer.Value{Status: answer.OK, Value: 110}) {
		t.Errorf("the corrected card then has %+v", got)
	}
}
