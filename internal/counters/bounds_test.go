package counters_test

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// withCarriedTip has forgotten a payment, and carried its tip for a feature whose filter leaves out the payment. Its upgrade isn't finished.
func withCarriedTip(t *testing.T) *life { return carryTip(t, overlappingFeatures, version.Third) }

func carryTip(t *testing.T, features string, active version.Cluster) *life {
	l := newLifeOf(t, 0, features)
	l.active = active
	l.record(auth{id: 1, device: 1, card: 1, time: start, amount: 100})
	l.record(auth{id: 1, device: 1, card: 1, time: start, amount: 120, revision: 1, declined: true})
	for id, amount := range []int64{110, 1, 2} {
		l.record(auth{id: 2 + id, device: 1, card: 1, time: start + 1 + int64(id), amount: amount})
	}
	for range 2 { // the payment leaves RAM by the host's clock
		l.age()
		l.sim.RunUntil(func() bool { return false }, 20*time.Second)
	}
	return l
}

func TestATipThatIsCarriedForOneGroupCountsInNoOther(t *testing.T) {
	for _, slim := range []bool{false, true} {
		l := withCarriedTip(t)
		l.active = version.Fourth
		l.age()
		l.restoreLog(slim)
		l.examine()
	}
}

// The tip may also have been the only copy, and then it would be the maximum.
func TestATipThatWasCarriedBeforeTheUpgradeOnlyFlagsAMaximumThatItWouldRaise(t *testing.T) {
	for _, slim := range []bool{false, true} {
		l := withCarriedTip(t)
		l.active, l.corrected = version.Fourth, []auth{l.copies[1].auth}
		l.restoreLog(slim)
		for range 2 {
			l.examine()
			f := l.defs().Feature("largest")
			if v := l.readDevice(1).got[place{0, f.Slot}]; v.Unsure>>f.Bit&1 == 0 {
				t.Errorf("the maximum is %+v", v)
			}
			l.age()
		}
		l.record(auth{id: 9, device: 1, time: l.now, amount: 120})
		l.want(l.readDevice(1), l.defs().Feature("largest").Slot, 0, 120)
	}
}

func TestAFeatureThatIsAddedLaterCountsNoCarriedCopyThatHadLost(t *testing.T) {
	withoutLargest := strings.Replace(overlappingFeatures, "by: device, window: lifetime, max: amount", "by: device, window: lifetime, first_seen: true", 1)
	l := carryTip(t, overlappingFeatures, version.Fourth)
	l.loadLogOf(carryTip(t, withoutLargest, version.Fourth), false)
	l.examine()
}

// The pair's shard has only the tip, since the payment has no card.
func TestABoundThatIsCarriedForOneGroupFlagsNoOther(t *testing.T) {
	l := newLifeOf(t, 0, overlappingFeatures)
	tip := auth{id: 1, device: 1, card: 1, time: start, amount: 120, revision: 1, declined: true}
	l.record(auth{id: 1, device: 1, time: start, amount: 100}, tip)
	l.age()
	var row event.Row
	must.Get(row.Decode(l.frameOf([]auth{tip}).Rows))
	pair := event.GroupMask(1) << l.defs().Feature("pair_largest").Slot
	l.apply(&frame{Rows: event.AppendRow(nil, event.Home, pair, l.defs().AppendCarried(nil, &row.Event, pair, event.BoundPrefix))})
	l.restoreLog(false)
	l.examine()
}

// twoRegions returns one region that has carried a mistaken maximum and forgotten its runner-up, and one that has only the right copy.
func twoRegions(t *testing.T, active version.Cluster) (mistaken, other *life) {
	mistaken, other = newLife(t, 0), newLife(t, 0)
	mistaken.active, other.active = active, active
	other.record(auth{id: 1, device: 1, time: start - 1, amount: 446})
	other.age()
	mistaken.record(auth{id: 1, device: 1, time: start, amount: 906, version: 1}, auth{id: 2, device: 1, time: start - 2, amount: 690})
	for id, after := range []int64{-4, -3, 1, 2} { // the first and the last, which other features keep
		mistaken.record(auth{id: 3 + id, device: 1, time: start + after})
	}
	mistaken.age()
	mistaken.corrected = []auth{mistaken.copies[0].auth}
	return mistaken, other
}

// restoreFirst loads the carried copy of another region's first event.
func (l *life) restoreFirst(other *life) {
	restored := l.frameOf([]auth{other.copies[0].auth})
	restored.Rows = other.everCarried[0]
	l.apply(restored)
	l.recompute()
}

func TestAnotherRegionsCarriedCopyLeavesACorrectedMaximumFlagged(t *testing.T) {
	l, other := twoRegions(t, version.Fourth)
	l.restoreFirst(other)
	l.examine()
	l.age()
	l.examine()
}

// Each region has the payment, which the filter leaves out, and one of its two revisions.
func TestATipThatAFilterMakesTheWinnerStaysABound(t *testing.T) {
	const features = `
fields: {card: key, device: key, amount: integer, outcome: label, revision: revision}
features: [{name: largest_declined, events: auth, by: device, window: lifetime, max: amount, where: {outcome: [declined]}}]`
	l, other := newLifeOf(t, 0, features), newLifeOf(t, 0, features)
	mistake := auth{id: 1, device: 1, time: start, amount: 906, revision: 2, declined: true, version: 1}
	other.record(auth{id: 1, device: 1, time: start, amount: 100})
	other.record(auth{id: 1, device: 1, time: start, amount: 446, revision: 1, declined: true})
	other.age()
	other.copies = other.copies[1:]
	l.record(auth{id: 1, device: 1, time: start, amount: 100}, mistake, auth{id: 2, device: 1, time: start, amount: 690, declined: true})
	l.age()
	l.corrected = []auth{mistake}
	l.restoreFirst(other)
	l.examine()
}

func TestABoundFromBeforeTheUpgradeIsFirmOnceItIsCarriedAgain(t *testing.T) {
	l, other := twoRegions(t, version.Third)
	l.active = version.Fourth
	l.age()
	l.restoreFirst(other)
	l.examine()
}

func TestABoundFromBeforeTheUpgradeOutlastsACopyThatWasCarriedWithoutIt(t *testing.T) {
	for _, correctionCarriedIn := range []version.Cluster{version.Third, version.Fourth} {
		l, _ := twoRegions(t, version.Third)
		_, other := twoRegions(t, correctionCarriedIn)
		l.active = version.Fourth
		l.restoreFirst(other)
		l.examine()
		l.age()
		l.examine()
	}
}

// The correction comes by an import while the bound is loose, and much later as another region has carried it.
func TestABoundThatFlagsAMaximumIsFirmOnceItIsCarriedAgain(t *testing.T) {
	l, _ := twoRegions(t, version.Third)
	_, other := twoRegions(t, version.Fourth)
	l.apply(l.frameOf([]auth{other.copies[0].auth}))
	l.recompute()
	l.active = version.Fourth
	l.age()
	l.restoreFirst(other)
	l.examine()
}

// The two rows are just like those of the test above, but they come together.
func TestATipThatIsRestoredBeforeItsPaymentFlagsNothing(t *testing.T) {
	l, source := newLife(t, 0), newLife(t, 0)
	paid, tip := auth{id: 1, device: 1, time: start, amount: 446}, auth{id: 1, device: 1, time: start, amount: 906, revision: 1}
	l.age()
	for _, a := range []auth{tip, paid} {
		restored := source.frameOf([]auth{a})
		var row event.Row
		must.Get(row.Decode(restored.Rows))
		restored.Rows = event.AppendRow(nil, event.Home, row.Groups, row.Event.AppendCarried(nil, row.Event.Present(), event.CarriedPrefix, nil))
		l.now += 10 * feature.Minute
		l.apply(restored)
		l.recompute()
	}
	l.examine()
	l.age()
	l.examine()
}

// The mistake is the least declined amount, and has lost to its payment in the maximum of the same key.
func TestACopyThatLosesInOneFeatureIsAFirmBoundInAnother(t *testing.T) {
	l, other := newLife(t, 0), newLife(t, 0)
	paid, mistake := auth{id: 1, device: 1, time: start, amount: 900}, auth{id: 1, device: 1, time: start, amount: 5, revision: 2, declined: true, version: 1}
	other.record(auth{id: 1, device: 1, time: start, amount: 446, revision: 1, declined: true})
	other.age()
	l.record(paid, mistake, auth{id: 2, device: 1, time: start - 2, amount: 69, declined: true})
	for id, after := range []int64{-4, -3, 1, 2} { // the first and the last, which other features keep
		l.record(auth{id: 3 + id, device: 1, time: start + after})
	}
	l.age()
	l.corrected = []auth{mistake}
	l.restoreFirst(other)
	l.examine()
	l.age()
	l.examine()
}

// In one case the shard can't log a firm bound yet. In the other, the mistaken amount is just like a tip that comes back alone.
func TestKnownBugARegionsCopyLiftsTheFlagOfAMaximumThatWasCarriedBeforeTheUpgrade(t *testing.T) {
	const wrong = "is .number:446 .*want .number:690 "
	l, other := twoRegions(t, version.Third)
	l.restoreFirst(other)
	l.active = version.Fourth
	l.age()
	knownbug.Shows(t, "a carried copy lifts a flag", l.firstComplaint(l.examine), wrong)

	mistaken, l := twoRegions(t, version.Third)
	l.active, l.copies, l.corrected = version.Fourth, append(l.copies, mistaken.copies...), mistaken.corrected
	l.loadLogOf(mistaken, false)
	knownbug.Shows(t, "a region with the right copy takes no flag from another's bound", l.firstComplaint(l.examine), wrong)
}

func TestACorrectionBeforeTheEndOfAnUpgradeKeepsItsFlag(t *testing.T) {
	l, other := twoRegions(t, version.Third)
	l.apply(l.frameOf([]auth{other.copies[0].auth}))
	l.age()
	l.examine()
	l.apply(l.frameOf(l.corrected)) // which has the correction rescued
	l.recompute()
	l.examine()
	l.active = version.Fourth
	l.age()
	if l.examine(); l.rowsInLog() > 20 {
		t.Errorf("an idle log keeps %d rows", l.rowsInLog())
	}
}

func TestOneOfTheAmountsThatEqualACorrectedMaximumIsCarried(t *testing.T) {
	l := newLife(t, 0)
	mistake := auth{id: 1, device: 1, time: start, amount: 900}
	l.record(mistake, auth{id: 2, device: 1, time: start - 1})
	l.age()
	l.corrected, mistake.amount = []auth{mistake}, 9
	l.apply(l.frameOf([]auth{mistake}))
	l.recompute()
	l.record(auth{id: 3, device: 1, time: l.now, amount: 900}, auth{id: 4, device: 1, time: l.now, amount: 900})
	l.record(auth{id: 5, device: 1, time: l.now + 1}, auth{id: 6, device: 1, time: l.now + 2})
	l.examine()
	l.age()
	if l.examine(); l.rowsInLog() > 20 {
		t.Errorf("an idle log keeps %d rows", l.rowsInLog())
	}
}

// The id memory is shorter than the longest window, so two equal amounts expire before the bound that flags them is judged.
func TestKnownBugTheBestAmountsOfAFlaggedMaximumExpireBeforeItsBoundIsJudged(t *testing.T) {
	t.Parallel()
	const seed = 90000089
	l := newLife(t, seed)
	l.late, l.foreign = true, true
	knownbug.Shows(t, "an audit differs on a flagged maximum", l.firstComplaint(func() { l.live(seed) }), "Feature:largest .* Stored:2 Recounted:1 ")
}
