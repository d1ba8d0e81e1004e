package backup

import (
	"encoding/json"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

// lifetimeRegions has a source whose one feature covers 1,000 days.
func lifetimeRegions(t *testing.T) (r *regions, source *site) {
	t.Parallel()
	r = newRegions(t, 3)
	defs := definitionsOf("", "{name: first, events: auth, by: card, window: lifetime, first_seen: true}")
	r.sites[0].Map.Features = defs.WithNewLifetimes(r.now() - 1000*feature.Day)
	return r, r.sites[0]
}

func (r *regions) daysCovered(s *site) int64 {
	return (r.now() - s.Map.Features.Feature("first").Since()) / feature.Day
}

func TestABackupKeepsALifetimesEventsUntilItHasTheirCarriedCopies(t *testing.T) {
	r, source := lifetimeRegions(t)
	original := r.send("auth", 900*day)
	source.backUp()
	r.wait(30 * day)
	source.backUp()
	if r.restore(r.sites[1], source); !idsOf(r.sites[1])[original] || r.daysCovered(r.sites[1]) != 1030 {
		t.Errorf("before anything is carried, a standby covers %d days with %v", r.daysCovered(r.sites[1]), idsOf(r.sites[1]))
	}
	carried := r.send("auth", 930*day)
	source.CarriedUntil = r.now() - 2*feature.Day
	source.backUp()
	r.wait(30 * day)
	source.backUp()
	if r.restore(r.sites[2], source); idsOf(r.sites[2])[original] || !idsOf(r.sites[2])[carried] || r.daysCovered(r.sites[2]) != 1060 {
		t.Errorf("after that, a standby covers %d days with %v", r.daysCovered(r.sites[2]), idsOf(r.sites[2]))
	}
}

func TestABackupThatHasMissedEventsVouchesForALifetimeOnlyOnceTheyAreCarried(t *testing.T) {
	r, source := lifetimeRegions(t)
	r.send("auth", 900*day)
	source.backUp()
	r.send("auth", 800*day)
	r.wait(30 * day)
	source.Expire()
	source.CarriedUntil = r.now() - 20*feature.Day // some shard lags, and the homes of its rows have expired on others
	source.backUp()
	if r.restore(r.sites[1], source); r.daysCovered(r.sites[1]) > 2 {
		t.Errorf("a standby covers %d days", r.daysCovered(r.sites[1]))
	}
	r.wait(3 * day)
	source.CarriedUntil = r.now() - 2*feature.Day
	source.backUp()
	if r.restore(r.sites[1], source); r.daysCovered(r.sites[1]) != 1033 {
		t.Errorf("once all has been carried, it covers %d days", r.daysCovered(r.sites[1]))
	}
}

const (
	authsOfAWeek = "{name: auths, events: auth, by: card, window: 7d}"
	largest      = "{name: largest, events: auth, by: card, window: lifetime, max: amount}"
	dayOfIDs     = "id_memory: 24h\n"
)

// expectLargest requires that a cluster vouches for a payment, as its card's largest.
func (l *lasting) expectLargest(s *site, paid *sentCopy) {
	l.t.Helper()
	l.runShards(s)
	f := s.Map.Features.Feature("largest")
	if got := s.values(f, math.MaxInt64)[l.identifier(cardField, paid)]; !f.Whole(l.now()) || f.Since() > paid.time || got.score != paid.amount {
		l.t.Errorf("%s has %d for a payment at %d, in %+v", s.Map.ID, got.score, paid.time, f)
	}
}

func TestABackupKeepsANewLifetimesEventsThroughAMoveOfKeys(t *testing.T) {
	l := startLasting(t, "", authsOfAMonth)
	paid := l.pay("auth", 0, 900, 0)
	l.backUpActive()
	l.passDays(50, 10, l.backUpActive)
	l.apply(l.active, l.definitions(authsOfAMonth, largest))
	l.passDays(14, 7, l.backUpActive)
	l.moveKeys(l.active)
	l.passDays(70, 5, l.backUpActive, func() { l.expectLargest(l.try(l.active), paid) })
}

func TestABackupKeepsWhatItsClusterCarriedAsAStandby(t *testing.T) {
	l := startLasting(t, dayOfIDs, authsOfAWeek, largest)
	london, paid := l.active, l.pay("auth", 0, 900, 0)
	l.passDays(6, 3, l.backUpActive)
	l.exchange()
	l.switchOver()
	l.passDays(3, 1, l.allCommands()...)
	l.switchOver()
	l.passDays(10, 1, l.backUpActive, func() { l.expectLargest(l.try(london), paid) })
}

func TestABackupKeepsTheLifetimesThatItsClusterLostWithASnapshot(t *testing.T) {
	l := startLasting(t, "", authsOfAWeek)
	l.backUpActive()
	l.goBackAndRestore(func() {
		l.apply(l.active, l.definitions(authsOfAWeek, largest))
		l.importHistory(300 * day)
	})
	if values := l.active.values(l.active.Map.Features.Feature("largest"), math.MaxInt64); len(values) != 1 {
		t.Errorf("the values are %v", values)
	}
}

func TestANewLifetimeHasCopiesTakeTheOldEventsThatTheLogStillHas(t *testing.T) {
	l := startLasting(t, "", authsOfAMonth)
	paid := l.pay("auth", 0, 900, 55*day)
	l.active.Map.Features.BeganAt = paid.time
	l.backUpActive()
	l.passDays(10, 10, l.backUpActive, l.restoreStandby)
	l.apply(l.active, l.definitions(authsOfAMonth, largest))
	l.switchOver()
	l.expectLargest(l.active, paid)
	l.expectLargest(l.try(l.standby()), paid)
}

func TestAStandbyThatWasAwayLoadsANewLifetimesEventsAgain(t *testing.T) {
	l := startLasting(t, dayOfIDs, authsOfAWeek)
	paid := l.pay("auth", 0, 900, 0)
	l.exchange()
	l.passDays(6, 3, l.allCommands()...)
	l.apply(l.active, l.definitions(authsOfAWeek, largest))
	l.backUpActive()
	l.passDays(3, 1, l.backUpActive)
	l.switchOver()
	l.expectLargest(l.active, paid)
}

func TestAFinalBackupWithoutTheLostEventsLeavesALifetimeFlagged(t *testing.T) {
	l := startLasting(t, dayOfIDs, "{name: auths, events: auth, by: card, window: 1d}")
	l.exchange()
	l.pay("auth", 0, 900, 0)
	l.promote(l.standby(), true)
	l.apply(l.active, l.definitions("{name: auths, events: auth, by: card, window: 1d}", largest))
	since := l.active.Map.Features.Feature("largest").Since()
	l.passDays(5, 1)
	l.exchange()
	l.exchange()
	for _, s := range l.sites {
		if f := s.Map.Features.Feature("largest"); f.Whole(l.now()) && f.Since() <= since || s == l.active && f.Since() != since {
			t.Errorf("%s has %+v", s.Map.ID, f)
		}
	}
	if l.acceptLoss(); !l.isOK(l.active, "largest") {
		t.Error("it is still flagged once the loss is accepted")
	}
}

func TestARegionThatStepsDownWithAnOpenGapGivesUpTheTimeThatItsSourceLacks(t *testing.T) {
	const authsOfADay = "{name: auths, events: auth, by: card, window: 1d}"
	l := startLasting(t, dayOfIDs, authsOfADay)
	l.exchange()
	paid := l.pay("auth", 0, 900, 0)
	l.promote(l.standby(), true)
	l.apply(l.active, l.definitions(authsOfADay, largest))
	l.passDays(5, 1) // in which the lost region's log lets the payment go
	l.backUpStandby()
	l.backUpActive()
	l.restoreStandby()
	l.switchOver()
	l.exchange()
	for _, s := range l.sites {
		if f := s.Map.Features.Feature("largest"); !f.Whole(l.now()) || f.Since() <= paid.time {
			t.Errorf("%s lacks a payment at %d, and has %+v", s.Map.ID, paid.time, f)
		}
	}
}

func TestARoundThatBeganBeforeAFirstLifetimeDropsNoneOfItsEvents(t *testing.T) {
	l := startLasting(t, "", authsOfAWeek)
	l.backUpActive()
	l.wait(2 * time.Hour)
	meanwhile := sync.OnceFunc(func() {
		l.apply(l.active, l.definitions(authsOfAWeek, largest))
		l.store(&sentCopy{id: "old", eventType: "auth", time: l.now() - 300*feature.Day})
	})
	l.active.IsDown = func(cluster.ShardID) bool { meanwhile(); return false }
	l.backUpActive()
	if len(l.active.files()) == 0 {
		t.Error("the round has dropped an event that was imported during it")
	}
}

func TestAnImportAfterANewLifetimeDoesNotComeBackFromTheStandby(t *testing.T) {
	l := startLasting(t, "", authsOfAWeek)
	l.exchange()
	l.apply(l.active, l.definitions(authsOfAWeek, largest))
	l.wait(time.Minute)
	l.exchange()
	l.pay("auth", 0, 900, 300*day)
	if loaded := l.exchange() + l.exchange() + l.exchange(); loaded != 1 {
		t.Errorf("one event was loaded %d times", loaded)
	}
}

func TestABackupOfTheLastReleaseLoadsWholeAndVouchesForNothingThatItHasLetGo(t *testing.T) {
	l := startLasting(t, dayOfIDs, authsOfAWeek, largest)
	paid := l.pay("auth", 0, 900, 0)
	l.passDays(30, 1, l.backUpActive)
	m, _, err := readManifest(t.Context(), l.active.store)
	m.Whole.Lifetimes = nil
	must.Succeed(t, errors.Join(err, l.active.store.Put(t.Context(), manifestName, m.encode())))
	l.active.dropFromManifest("evidence")
	restored := l.try(l.active)
	f := restored.Map.Features.Feature("largest")
	if f.Since() <= paid.time || !f.Whole(l.now()) || restored.values(f, math.MaxInt64)[l.identifier(cardField, paid)].score != 900 {
		t.Errorf("got %+v, with %v", f, restored.values(f, math.MaxInt64))
	}
	l.backUpActive()
	l.expectLargest(l.try(l.active), paid)
}

func TestABackupDoesNotTakeTheWholeLogsOfNewShardsForAWholeHistory(t *testing.T) {
	r, source := lifetimeRegions(t)
	source.EditMap(func(m *cluster.Map) { m.LastShard, m.Features.LogFrom = 2, r.now()-10*feature.Day }) // as a retiring shard found
	source.backUp()
	if r.restore(r.sites[1], source); r.daysCovered(r.sites[1]) >= 10 {
		t.Errorf("a standby covers %d days", r.daysCovered(r.sites[1]))
	}
}

func TestAStandbyThatWasAwayGetsNoLoserWithoutItsWinner(t *testing.T) {
	l := startLasting(t, dayOfIDs, authsOfAWeek, largest)
	paid := l.pay("auth", 0, 50, 0)
	retried := *l.pay("auth", 0, 5, 0)
	l.exchange()
	retried.time, retried.amount = retried.time+feature.Second, 900
	l.acknowledge(&retried)
	l.passDays(6, 3, l.backUpActive)
	l.moveKeys(l.active) // so it has yet to carry the winner, which the standby forgets
	l.passDays(4, 1, l.backUpActive)
	l.restoreStandby()
	l.expectLargest(l.standby(), paid)
}

// Release 0.6 reads formats up to 3, and would take a carried copy with tags for another event.
func TestABackupWithTaggedCopiesIsRefusedUntilItsReaderHasFinishedItsUpgrade(t *testing.T) {
	l := startLasting(t, dayOfIDs, onCard)
	l.active.Map.Active, l.standby().Map.Active = version.Third, version.Third
	format := func() int {
		var stored envelope
		l.backUpActive()
		data, _, err := l.active.store.Get(t.Context(), manifestName)
		must.Succeed(t, errors.Join(err, json.Unmarshal(data, &stored)))
		return stored.Version
	}
	paid := l.pay("auth", 1, 100, 0)
	before := format()
	l.restoreStandby()
	l.finishUpgradeOf(l.active)
	l.passDays(3, 1)
	if after := format(); before != 3 || after != 4 {
		t.Errorf("the format is %d before the upgrade is finished, and %d afterwards", before, after)
	}
	if _, err := l.active.restore(l.standby().Cluster); !errors.Is(err, transfer.ErrUpgradeUnfinished) {
		t.Errorf("the restore gave %v", err)
	}
	l.finishUpgradeOf(l.standby())
	l.restoreStandby()
	l.expectLargest(l.standby(), paid)
}
