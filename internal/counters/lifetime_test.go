package counters_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/counters/carry"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestALifetimeOutlastsTheLogAndIsCountedAfreshFromWhatIsCarried(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLife(t, seed)
		l.live(seed)
		l.checkIdleLog()
	})
}

func TestALateCopyGivesALifetimeItsRightValueOrAFlag(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLife(t, seed)
		l.late = true
		l.live(seed)
		l.checkIdleLog()
	})
}

func TestABoundOutlastsAnUpgradeAndTheCopiesOfOtherRegions(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLife(t, seed)
		if l.late, l.foreign = true, seed%7 >= 2; !l.foreign {
			l.active = version.Third
		}
		l.live(seed)
		l.checkIdleLog()
	})
}

func TestRestoredCarriedCopiesChangeNoLifetime(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLifeOf(t, seed, overlappingFeatures)
		l.live(seed)
		for round := range uint64(2) {
			l.restoreLog((seed+round)%2 == 0)
			l.examine()
			l.age()
			l.examine()
		}
	})
}

// Each tip would be the maximum, if it counted.
func TestACardThatAlwaysTipsKeepsFewRows(t *testing.T) {
	l := newLife(t, 0)
	for id := range 60 {
		paid := auth{id: id, device: 1, card: 1, time: l.now, amount: 300}
		l.record(paid)
		paid.amount, paid.revision = 350, 1
		l.record(paid)
		l.pass()
	}
	l.age()
	if l.examine(); l.rowsInLog() > 8 {
		t.Errorf("an idle log keeps %d rows", l.rowsInLog())
	}
}

func TestTheLogMayExpireBetweenAPaymentAndItsTip(t *testing.T) {
	l := newLife(t, 0)
	l.record(auth{id: 1, device: 1, time: start - feature.Hour, amount: 110}, auth{id: 2, device: 1, time: start + 1}, auth{id: 3, device: 1, time: start + 2})
	l.record(auth{id: 4, device: 1, time: start - 1, amount: 100})
	paid := l.applied()
	l.record(auth{id: 4, device: 1, time: start - 1, amount: 120, revision: 1})
	l.now += 2 * feature.Day
	l.recompute()
	l.carryUpTo(l.applied())
	l.recompute()
	l.expired = l.log.expire(paid, l.now)
	l.examine()
}

// The first payment has left the log when the second, which has yet to be carried, is corrected.
func TestAMaximumIsNotLetGoForOneThatHasYetToBeCarried(t *testing.T) {
	l := newLife(t, 4)
	l.record(auth{id: 1, device: 1, time: start - 2*feature.Day}, auth{id: 2, device: 1, time: start - feature.Day, amount: 100})
	l.passUntil(start + 58*feature.Hour)
	mistake := auth{id: 3, device: 1, time: l.now, amount: 200}
	l.record(mistake)
	l.passUntil(start + 110*feature.Hour)
	mistake.amount = 5
	l.apply(l.frameOf([]auth{mistake}))
	l.recompute()
	l.examine()
}

// A restore brings the loser again, as a row that wasn't carried. It may do so once more, long afterwards.
func TestACarriedLoserIsKeptThoughItIsLoadedAgain(t *testing.T) {
	l := newLife(t, 0)
	at := func(id int, ago, amount int64) auth {
		return auth{id: id, device: 1, time: start - ago*feature.Minute, amount: amount}
	}
	carryLater := func(through uint64) {
		l.now += 2 * feature.Day
		l.recompute()
		l.carryUpTo(through)
		l.recompute()
	}
	loser := at(1, 1, 5)
	l.record(loser)
	l.record(at(1, 10, 5), at(2, 2, 9), at(3, 3, 8), at(4, 60, 20))
	carryLater(l.applied())
	carried := l.applied()
	l.apply(l.frameOf([]auth{loser}))
	loaded := l.applied()
	carryLater(carried)
	carryLater(loaded)
	l.age()
	l.apply(l.frameOf([]auth{loser}))
	l.recompute()
	l.examine()
}

// withNewKeys has so many old events, each on a key of its own, and returns their rows that must be carried.
func withNewKeys(t *testing.T, events int) (*life, []carry.Row) {
	l := newLife(t, 0)
	l.unchecked = true
	copies := make([]auth, events)
	for id := range copies {
		copies[id] = auth{id: id, device: 1 + id, time: start}
	}
	l.load(copies)
	l.now += 2 * feature.Day
	l.recompute()
	l.restart() // so that their ids have left RAM
	needed, _ := l.neededUpTo(l.applied())
	return l, needed
}

func TestKnownBugACarriedRowIsLookedUpOnDiskLikeAnyOldCopy(t *testing.T) {
	l, needed := withNewKeys(t, 2000)
	before := l.Stats().IDLookups
	l.logAgain(needed)
	l.recompute()
	var dear error
	if sought := l.Stats().IDLookups - before; sought >= int64(len(needed)) {
		dear = fmt.Errorf("%d carried rows took %d look-ups", len(needed), sought)
	}
	knownbug.Shows(t, "carrying a row costs more than storing its event did", dear, "look-ups")
}

// Rows are logged again a few at a time, and each id file takes its hashes to be spread evenly.
func TestCarriedRowsTakeAboutOnePageOfIDsForEachLookUp(t *testing.T) {
	const events, inAnOffer = 20_000, 2000
	l, needed := withNewKeys(t, events)
	l.logAgain(needed[:inAnOffer])
	l.recompute()
	snapshot, before := l.Snapshot(), l.Stats().IDReads
	defer snapshot.Release()
	for id := range events {
		must.Succeed(t, snapshot.IDs.List(tiers.QueriesFor([]event.Hash{hasher.ID(fmt.Append(nil, id))}, ids.AllCopies)))
	}
	if pages := l.Stats().IDReads - before; pages > (events+inAnOffer)*21/20 {
		t.Errorf("%d originals and %d carried copies took %d pages", events, inAnOffer, pages)
	}
}

func TestADormantKeyKeepsFewRows(t *testing.T) {
	l := newLife(t, 0)
	for id := range 200 {
		l.record(auth{id: id, device: 1, time: start - int64(id)*feature.Minute, amount: int64(id)})
	}
	if l.age(); l.rowsInLog() > 20 {
		t.Errorf("an idle log keeps %d rows", l.rowsInLog())
	}
}
