package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// leastCapture is more than any payment.
const leastCapture = 1000

// capturedAndLater has a device's largest capture for each card, and its largest payment. The card's largest payment may come before those.
func capturedAndLater(later bool) *feature.Set {
	captures := []feature.Filter{{Field: "amount", Within: &feature.Range{Least: leastCapture, Most: 2 * leastCapture}}}
	all := []*feature.Feature{
		{Name: "largest", By: []string{"card"}}, {Name: "largest_capture", By: []string{"card", "device"}, Where: captures}, {Name: "on_device", By: []string{"device"}},
	}
	for _, f := range all {
		f.Events, f.Kind, f.Of = []string{"auth"}, feature.Max, "amount"
		f.UseLifetime()
	}
	if !later {
		all = all[1:]
	}
	fields := append(slices.Clone(usualFeatures().Fields), feature.Field{Name: "revision", Type: feature.Integer, Revision: true})
	return must.Get(feature.New(fields, all, feature.DefaultIDMemory))
}

// prunedAndLater has a lean log, which loses its cards after six days of ten. The card's largest payment may come first.
func prunedAndLater(later bool) *feature.Set {
	all := []*feature.Feature{
		{Name: "largest", Events: []string{"auth"}, By: []string{"card"}, Kind: feature.Max, Of: "amount"},
		countOf("on_card", "auth", "card", feature.Day), countOf("on_device", "auth", "device", 5*feature.Day),
	}
	if all[0].UseLifetime(); !later {
		all = all[1:]
	}
	defs := must.Get(feature.New(capturedAndLater(false).Fields, all, feature.DefaultIDMemory))
	defs.Lean = true
	return defs
}

// A capturedHistory has payments that are each captured hours later.
type capturedHistory struct {
	features    func(later bool) *feature.Set
	firstChance int  // the first round in which a feature may be added
	imported    bool // its captures are, as a consumer's late ones are
}

// The log has captures that are carried, and others whose payments have just expired or been pruned.
func TestALifetimeThatIsAddedLaterCountsNoCopyThatHadLost(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for name, history := range map[string]capturedHistory{
		"live":     {features: capturedAndLater, firstChance: 6},
		"imported": {features: capturedAndLater, firstChance: 6, imported: true},
		"lean":     {features: prunedAndLater, firstChance: 11},
	} {
		for seed := *first; seed < *first+max(*seeds/10, 2); seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				history.play(guestHouseOf(t, seed, history.features(false)))
			})
		}
	}
}

func (h capturedHistory) play(g *guestHouse) {
	revision, _ := g.layout.Features.FieldNumber("revision")
	largest := map[int]map[int64]int64{} // of each card, by time
	addedIn, movedIn := h.firstChance+g.rng.IntN(4), g.rng.IntN(16)
	for round := range h.firstChance + 8 {
		paid := g.Wall()
		send := func(n int, amount, number int64) {
			b, head := g.payment(amount), event.Head{ID: fmt.Sprint(round, "-", n), Time: paid}
			if b.SetInteger(revision, number); h.imported && number > 0 {
				g.importEvent(b, head)
			} else {
				g.traffic.exchange(b, head)
			}
		}
		g.onEachCard(func(n int) {
			if largest[n] == nil {
				largest[n] = map[int64]int64{}
			}
			largest[n][paid] = 1 + g.rng.Int64N(leastCapture-1)
			send(n, largest[n][paid], 0)
		})
		g.wait(time.Duration(10+g.rng.IntN(10)) * time.Hour)
		g.onEachCard(func(n int) { send(n, leastCapture+g.rng.Int64N(leastCapture), 1) })
		if round == movedIn {
			g.reshard(3)
		}
		if round == addedIn {
			g.apply(h.features(true))
			g.layout = g.newestMap()
		}
		if round >= addedIn {
			g.expectAPayment(largest)
		}
	}
	g.awaitQuiet() // the last captures may have yet to be logged
	must.Succeed(g.t, g.examiner.audit())
}

// The captures' homes are on new shards, whose logs have lost nothing.
func TestALaterLifetimeCountsNoCaptureWhosePaymentHasExpiredOnAnotherShard(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, capturedAndLater(false))
	revision, _ := g.layout.Features.FieldNumber("revision")
	amounts := map[int]map[int64]int64{}
	sendAll := func(paid, amount, number int64) {
		g.onEachCard(func(n int) {
			b := g.payment(amount)
			b.SetInteger(revision, number)
			g.traffic.exchange(b, event.Head{ID: fmt.Sprint(paid, "-", n), Time: paid})
		})
	}
	paid := g.Wall()
	sendAll(paid, 100, 0)
	g.wait(20 * time.Hour)
	g.reshard(4)
	g.layout = g.newestMap()
	sendAll(paid, leastCapture, 1)
	g.wait(20 * time.Hour)
	g.wait(20 * time.Hour)
	g.apply(capturedAndLater(true))
	g.layout = g.newestMap()
	now := g.Wall()
	sendAll(now, 110, 0)
	g.onEachCard(func(n int) { amounts[n] = map[int64]int64{paid: 100, now: 110} })
	g.expectAPayment(amounts)
}

// The history's rows are numbered, and are dated before the log's start.
func TestAWindowThatBecomesALifetimeKeepsItsImportedHistory(t *testing.T) {
	t.Parallel()
	withLargest := func(window int64, isLifetime bool) *feature.Set {
		largest := countOf("largest", "auth", "card", window)
		if largest.Kind, largest.Of = feature.Max, "amount"; isLifetime {
			largest.UseLifetime()
		}
		all := []*feature.Feature{largest, countOf("on_device", "auth", "device", feature.Day)}
		return must.Get(feature.New(capturedAndLater(false).Fields, all, feature.DefaultIDMemory))
	}
	g := guestHouseOf(t, 1, withLargest(feature.Day, false))
	revision, _ := g.layout.Features.FieldNumber("revision")
	for round := range 5 {
		g.onEachCard(func(n int) { g.importAmount(fmt.Sprint(round, "-", n), 1, g.Wall()) })
		g.wait(30 * time.Hour)
	}
	g.apply(withLargest(30*feature.Day, false))
	g.layout = g.newestMap()
	g.onEachCard(func(n int) { // some are from before the founding, and others from after
		b := g.payment(900)
		b.SetInteger(revision, 1)
		g.importEvent(b, event.Head{ID: fmt.Sprint("old-", n), Time: g.Wall() - int64(1+3*n%20)*feature.Day})
	})
	g.awaitQuiet()
	g.apply(withLargest(feature.Day, true))
	g.layout = g.newestMap()
	g.onEachCard(func(n int) {
		if got := g.value(0); got.Status != answer.OK || got.Value != 900 {
			t.Fatalf("card %d has %+v, and has paid 900", n, got)
		}
	})
}

// expectAPayment wants each card's value to be one of its amounts, and no less than any since the feature's Since.
func (g *guestHouse) expectAPayment(amounts map[int]map[int64]int64) {
	g.t.Helper()
	since := g.newestMap().Features.Feature("largest").Since()
	g.onEachCard(func(n int) {
		got, isAPayment, lacksOne := g.value(0), false, false
		for paid, amount := range amounts[n] {
			isAPayment, lacksOne = isAPayment || amount == got.Value, lacksOne || paid >= since && amount > got.Value
		}
		if got.Status != answer.OK || !isAPayment || lacksOne {
			g.t.Fatalf("card %d has %+v since %d, and paid %v", n, got, since, amounts[n])
		}
	})
}

// A key's rows travel slim, and must still bound what it has forgotten.
func TestACorrectedMaximumStaysFlaggedWhenItsKeyMoves(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	g.reshard(1)
	paid := g.Wall()
	g.onEachCard(func(n int) {
		for i, amount := range []int64{900, 690, 1} {
			g.importAmount(fmt.Sprint(n, "-", i), amount, paid)
		}
	})
	for range 5 {
		g.wait(30 * time.Hour)
	}
	g.onEachCard(func(n int) { g.importAmount(fmt.Sprint(n, "-", 0), 9, paid) })
	g.Run(time.Minute)
	g.reshard(3)
	g.onEachCard(func(n int) {
		if got := g.value(0); got.Reason != answer.Correcting {
			t.Errorf("card %d has %+v, and has forgotten 690", n, got)
		}
	})
}
