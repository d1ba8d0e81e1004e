package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

const (
	aDay        = 24 * time.Hour
	loginType   = 1
	logins      = keyFields * featuresPerKey // the feature after those of longCards
	addedToLean = logins + 1
)

// withLogins is longCards, and a count of a device's logins in two days.
// A lean log has payments whole for 12 days and with only their cards for 22, and logins for just over 4.
func withLogins(lean bool, more ...*feature.Feature) *feature.Set {
	usual := longCards()
	all := append(unlinked(usual.Features), countOf("logins", "login", "device", 2*feature.Day))
	defs := must.Get(feature.New(usual.Fields, append(all, more...), feature.DefaultIDMemory))
	defs.Lean = lean
	return defs
}

func countOf(name, eventType, by string, window int64) *feature.Feature {
	return &feature.Feature{Name: name, Events: []string{eventType}, By: []string{by}, Window: window, Bucket: feature.Hour}
}

func (g *guestHouse) logInAll() {
	for n := range payments {
		g.traffic.exchange(g.payment(0), event.Head{ID: fmt.Sprint("login", n), Time: g.Wall(), Type: loginType})
		g.Run(30 * time.Millisecond)
	}
}

// wait is pass with other keys, after ending the segment that has the latest events.
func (g *guestHouse) wait(d time.Duration) {
	card, device := g.card, g.device
	g.card, g.device = g.hash("passing card"), g.hash("passing device")
	g.pass(2 * time.Hour)
	g.pass(d - 2*time.Hour)
	g.card, g.device = card, device
}

func (g *guestHouse) apply(wanted *feature.Set) {
	g.operator.applyFeatures(wanted)
	g.mustAwait("a change of features", func() bool { return g.newestMap().Features.Matches(wanted) && g.resharded() })
}

func (g *guestHouse) importPayment(id string, time int64) {
	encoded := g.payment(1).Append(nil, g.hasher, event.Head{ID: id, Time: time, Version: g.newestMap().Features.Version})
	var outcome []error
	m := g.machines[0]
	m.host.After(0, func() { m.node.StartImport([][]byte{encoded}, func(err error) { outcome = append(outcome, err) }) })
	g.mustAwait("an import", func() bool { return outcome != nil })
	must.Succeed(g.t, outcome[0])
}

func (g *guestHouse) value(index int) answer.Value {
	return g.traffic.exchange(g.payment(0), event.Head{})[index]
}

// oldEvents counts one node's homes.
type oldEvents struct{ whole, stripped, logins int }

func (g *guestHouse) expectBefore(time int64, want oldEvents) {
	g.t.Helper()
	var got oldEvents
	for _, s := range g.newestMap().Shards {
		g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error {
				switch e := &row.Event; {
				case e.Time >= time || row.Flags&event.Home == 0:
				case e.Type == loginType:
					got.logins++
				case e.Identifiers.Has(1):
					got.whole++
				case e.Identifiers == 1 && e.Integers.Has(amountField) && len(e.ID()) > 0:
					got.stripped++
				}
				return nil
			})
		})
	}
	if got != want {
		g.t.Errorf("the logs have %+v, want %+v", got, want)
	}
}

func TestALeanLogKeepsWhatHidesAReplayAndNoMore(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, withLogins(true))
	began := g.Wall()
	g.payAll()
	g.logInAll()
	sentBy := g.Wall()
	g.wait(47 * time.Hour)
	g.logInAll()
	g.wait(47 * time.Hour)
	g.expectBefore(sentBy, oldEvents{whole: payments, logins: payments})
	if got := g.value(logins); got != (answer.Value{Status: answer.OK}) {
		t.Errorf("replayed logins count as %+v", got)
	}
	g.pass(aDay)
	g.expectBefore(sentBy, oldEvents{whole: payments})

	g.pass(5 * aDay)
	for n := range payments / 2 {
		g.pay(fmt.Sprint(n), 1, 0)
	}
	g.wait(4 * aDay)
	g.expectBefore(sentBy, oldEvents{stripped: payments})
	g.replaceAll()
	g.expectSpend("with replays of pruned events in the window", 0)
	g.importPayment(fmt.Sprint(payments-1), began+10*feature.Day)
	g.expectSpend("after an import of another replay", 0)

	g.operator.fixShards(1)
	g.mustAwait("the resharding", func() bool { return len(g.newestMap().Shards) == 1 && g.resharded() })
	g.awaitHealth("after the resharding")
	g.importPayment(fmt.Sprint(payments-2), began+10*feature.Day)
	g.importPayment("new", began+10*feature.Day)
	g.expectSpend("on one shard", 1)
}

func TestALogIsLeanOnlyOnceTheOperatorSaysSoAndIsThenPrunedAgain(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, withLogins(false))
	g.logInAll()
	sentBy := g.Wall()
	g.wait(6 * aDay) // by when its guests have been pruned for the last time
	g.expectBefore(sentBy, oldEvents{logins: payments})
	g.apply(withLogins(true))
	g.pass(time.Hour)
	g.expectBefore(sentBy, oldEvents{})
}

func TestAFeatureThatIsAddedToALeanLogWaitsOnlyForWhatWasPruned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		added *feature.Feature
		whole bool
	}{
		"a kept identifier":                {countOf("added", "auth", "card", 10*feature.Day), true},
		"a window that whole events cover": {countOf("added", "auth", "device", 5*feature.Day), true},
		"a pruned identifier":              {countOf("added", "auth", "device", 10*feature.Day), false},
		"a pruned type":                    {countOf("added", "login", "device", 7*feature.Day), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := guestHouseOf(t, 1, withLogins(true))
			g.payAll()
			g.wait(4 * aDay)
			g.payAll()
			g.wait(3 * aDay)
			g.logInAll()
			g.wait(6 * aDay)
			g.apply(withLogins(true, c.added))
			if got := g.value(addedToLean); c.whole && got != (answer.Value{Status: answer.OK}) || !c.whole && got.Reason != answer.Backfilling {
				t.Errorf("it is %+v", got)
			}
			g.wait(11 * aDay)
			g.apply(withLogins(true, c.added, countOf("later", "auth", "card", feature.Hour)))
			if got := g.value(addedToLean); got.Status != answer.OK {
				t.Errorf("once its window has passed the gap, it is %+v", got)
			}
		})
	}
}

func TestAFeatureThatIsAddedToAYoungLeanClusterIsWholeAtOnce(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, withLogins(true))
	g.logInAll()
	g.wait(3 * aDay)
	g.apply(withLogins(true, countOf("added", "login", "device", 7*feature.Day)))
	if got := g.value(addedToLean); got != (answer.Value{Status: answer.OK, Value: payments}) {
		t.Errorf("it is %+v", got)
	}
}

// Ids are replayed and imported for five weeks, while nodes lose power and disks, keys move, and devices are erased.
func TestALeanLogChangesNoValue(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+max(*seeds/10, 2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := guestHouseOf(t, seed, withLogins(true))
			copies := map[string][]int64{}
			for round := range 12 {
				g.replaySome(copies)
				pick(g, g.replaceAll, g.cutPowerOfOne, g.reshardAtRandom, g.eraseTheDevice)()
				g.wait(pick(g, aDay, 3*aDay, 5*aDay))
				g.expectSpend(fmt.Sprint("in round ", round), eventsInWindow(g.newestMap().Features.Features[spend], copies, g.Wall()))
			}
		})
	}
}

// replaySome sends or imports copies of a few ids, and adds their times to the earlier ones.
func (g *guestHouse) replaySome(copies map[string][]int64) {
	for range 15 {
		id, age := fmt.Sprint(g.rng.IntN(60)), pick(g, 0, g.rng.Int64N(23*feature.Hour), g.rng.Int64N(25*feature.Day))
		if copies[id] = append(copies[id], g.Wall()-age); age < feature.Day {
			g.pay(id, 1, age)
		} else {
			g.importPayment(id, g.Wall()-age)
		}
	}
}

func (g *guestHouse) cutPowerOfOne() {
	cutPower(pick(g, g.machines...))()
	g.awaitHealth("after a power cut")
}

func (g *guestHouse) reshardAtRandom() {
	count := 1 + g.rng.IntN(3)
	if count == len(g.newestMap().Shards) { // nothing would wait for that map, and the next proposal would lose to it
		return
	}
	g.operator.fixShards(count)
	g.mustAwait("a resharding", func() bool { return len(g.newestMap().Shards) == count && g.resharded() })
	g.awaitHealth("after a resharding")
	g.layout = g.newestMap() // which new callers start from
}

// eraseTheDevice has later payments use another.
func (g *guestHouse) eraseTheDevice() {
	erased := event.Tombstone{Mark: g.hasher.Marker().Mark(g.device), At: g.Wall()}
	g.operator.changeMap(func(next *cluster.Map) { next.SetTombstones(next.Tombstones.With(event.TombstoneList{}.With(erased))) })
	g.device = g.hash("device", g.Wall())
	g.Run(5 * time.Second)
}

// eventsInWindow counts ids' copies by the rule, from all that were ever sent.
func eventsInWindow(f *feature.Feature, copies map[string][]int64, asOf int64) (events int64) {
	for _, times := range copies {
		slices.Sort(times)
		for i, at := range times {
			if at >= f.WindowStart(asOf) && (i == 0 || at-times[i-1] > f.IDMemory) {
				events++
			}
		}
	}
	return events
}
