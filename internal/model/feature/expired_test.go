package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

// A payment of 15 days ago has expired, and its replay of 9 days ago would count in the longer window.
func TestALongerFeatureWaitsUntilNoExpiredCopyCanHideOneInItsWindow(t *testing.T) {
	const (
		week    = "name: week, events: [auth], by: [card], window: 7d"
		longer  = "name: longer, events: [auth], by: [card], window: 10d"
		shorter = "name: shorter, events: [auth], by: [card], window: 6d"
		twin    = "name: twin, events: [auth], by: [ip], window: 10d"
	)
	old, wanted := file(t, fields, week), file(t, fields, week, longer, shorter)
	var leftOut missing.Gaps
	leftOut.AddExpired(old.IDMemory, "auth", now-old.Retention()-1)
	for how, defs := range map[string]*feature.Set{
		"in the log":   evolve(t, old, wanted).Backfilled(now-old.Reach(), now),
		"in an import": evolve(t, old.WithGaps(leftOut, now), wanted).Backfilled(0, now),
		"in an export": wanted.WithGaps(old.Gaps(now, true), now),
	} {
		defs = evolve(t, defs, file(t, fields, week, longer, shorter, twin)).Backfilled(0, now)
		for _, f := range defs.Features {
			if waits := f.Window > 7*feature.Day; f.Whole(now) == waits || f.Whole(now+5*feature.Day) == waits || !f.Whole(now+7*feature.Day) {
				t.Errorf("after an expiry %s, %s is whole from hour %d", how, f.Name, (f.WholeFrom-now)/feature.Hour)
			}
		}
		if closed := defs.WithoutGaps(now).WithGaps(missing.Gaps{}, now); !closed.Feature("longer").Whole(now) {
			t.Errorf("after an expiry %s, the gap can't be closed", how)
		}
	}
}

func TestAnExportTellsOfWhatExpiredBeforeAWindowWasLengthened(t *testing.T) {
	const hour = "name: hour, events: [auth], by: [card], window: 1h"
	old, wanted := file(t, fields, hour), file(t, fields, hour, "name: longer, events: [auth], by: [card], window: 20h") // one id memory
	source := evolve(t, old, wanted).Backfilled(now-old.Reach(), now)
	restored := wanted.WithGaps(source.Gaps(now, true), now)
	if got := restored.ExpiredBefore(restored.Feature("hour")); got != now-old.Retention() {
		t.Errorf("it claims the last %d hours", (now-got)/feature.Hour)
	}
}

func TestNothingOfANewEventTypeHasExpired(t *testing.T) {
	const month = "name: month, events: [auth], by: [card], window: 30d"
	wanted := file(t, fields, month, "name: week, events: [refund], by: [card], window: 7d")
	declared := evolve(t, file(t, fields, month), wanted).Backfilled(0, now)
	for how, defs := range map[string]*feature.Set{"declared": declared, "restored": wanted.WithGaps(declared.SettledGaps(now), now)} {
		if got := defs.ExpiredBefore(defs.Feature("week")); got > now-100*feature.Day {
			t.Errorf("once it is %s, copies seem to have expired until %d hours ago", how, (now-got)/feature.Hour)
		}
	}
	undated := missing.Gaps{Types: missing.Times{"refund": now + 100*feature.Day}} // as release 0.4 notes an expiry
	if defs := declared.WithGaps(undated, now); defs.ExpiredBefore(defs.Feature("week")) < now {
		t.Error("a later gap passes for the declaration")
	}
}

func TestARetiredLogTellsOfWhatExpiredBeforeAWindowWasLengthened(t *testing.T) {
	const hour = "name: hour, events: [auth], by: [card], window: 1h"
	old, wanted := file(t, fields, hour), file(t, fields, hour, "name: longer, events: [auth], by: [card], window: 20h") // one id memory
	lengthened := evolve(t, old, wanted).Backfilled(now-old.Reach(), now)
	if got := lengthened.WithLogFrom(now-old.Reach(), now).Expired["auth"]; got != now-old.Retention() {
		t.Errorf("it claims the last %d hours", (now-got)/feature.Hour)
	}
	closed := lengthened.WithoutGaps(now).WithLogFrom(now-old.Reach(), now)
	if !closed.WithGaps(missing.Gaps{}, now).Feature("longer").Whole(now) {
		t.Error("a closed gap opens again")
	}
}
