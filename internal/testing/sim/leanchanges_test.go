package sim

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A featureFile is what an operator has made of withLogins so far. Each edit is applied at once.
type featureFile struct {
	*guestHouse
	lean, shortened bool
	added           []*feature.Feature
}

func (f *featureFile) applyEdit() {
	wanted := withLogins(f.lean, unlinked(f.added)...)
	if f.shortened {
		wanted.IDRule = feature.IDRule{IDMemory: feature.Day, SetsIDMemory: true}
	}
	if !f.newestMap().Features.Matches(wanted) {
		f.apply(wanted)
	}
	f.layout = f.newestMap() // which new callers start from
}

func (f *featureFile) addFeature() {
	name, days := fmt.Sprint("added", f.newestMap().Features.Version), pick[int64](f, 2, 6, 10, 14, 14)
	f.added = append(f.added, countOf(name, "auth", pick(f, "card", "device", "device"), days*feature.Day))
	f.applyEdit()
}

// dropFeatures leaves the first, which counts logins.
func (f *featureFile) dropFeatures() {
	f.added = f.added[:1]
	f.applyEdit()
}

func (f *featureFile) toggleLean() {
	f.lean = !f.lean
	f.applyEdit()
}

func (f *featureFile) shortenIDMemory() {
	f.shortened = true
	f.applyEdit()
}

// checkPayments holds each long feature of payments to the rule, unless it is backfilling. It returns how many weren't.
func (f *featureFile) checkPayments(copies map[string][]int64) (checked int) {
	f.t.Helper()
	values := f.traffic.exchange(f.payment(0), event.Head{})
	for i, each := range f.newestMap().Features.Features {
		if i != spend && i <= addedToLean || i != spend && values[i].Reason == answer.Backfilling {
			continue
		}
		checked++
		if want := eventsInWindow(each, copies, f.Wall()); values[i] != (answer.Value{Status: answer.OK, Value: want}) {
			f.t.Errorf("%s is %+v, want %d", each.Name, values[i], want)
		}
	}
	return checked
}

// With the longer window on logins, payments are pruned whole. With the shorter, they only lose identifiers.
func TestNoChangeOfALeanLogsFeaturesGivesAWrongValue(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+max(*seeds/15, 2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const rounds, calmRounds = 12, 6 // in which the log is pruned of what the later features need
			moreLogins := []*feature.Feature{countOf("more_logins", "login", "card", []int64{feature.Day, 40 * feature.Day}[seed%2])}
			f := &featureFile{guestHouse: guestHouseOf(t, seed, withLogins(true, unlinked(moreLogins)...)), lean: true, added: moreLogins}
			copies, checked := map[string][]int64{}, 0
			for round := range rounds {
				f.replaySome(copies)
				if round >= calmRounds {
					pick(f, f.addFeature, f.dropFeatures, f.toggleLean, f.shortenIDMemory, f.replaceAll, f.reshardAtRandom)()
					f.addFeature()
				}
				checked += f.checkPayments(copies)
				f.wait(pick(f, aDay, 3*aDay, 5*aDay))
				checked += f.checkPayments(copies)
			}
			if checked == 2*rounds {
				t.Error("no added feature was ever whole")
			}
		})
	}
}
