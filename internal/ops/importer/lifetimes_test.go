package importer

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

const sourcesLifetimes = `
fields: {card: key, device: key, amount: integer}
features:
  - {name: month, events: [auth], by: [card], window: 30d}
  - {name: old, events: [auth], by: [card], window: lifetime, first_seen: true}
  - {name: added, events: [auth], by: [device], window: lifetime, max: amount}
`

// startLasting returns a cluster that is 1,000 days old, with a row of 900 days. Its feature "added" covers 200 days.
func startLasting(t *testing.T) *historytest.Cluster {
	c := startWith(t, sourcesLifetimes)
	must.Get(Run(t.Context(), optionsFor(t, c, fmt.Sprintf("id,type,time,card,amount\na,auth,%d,41,5\n", daysAgo(900)))))
	c.Map.Features = c.Map.Features.WithNewLifetimes(daysAgo(1000))
	added := c.Map.Features.Feature("added")
	added.CoversFrom, added.FilledAt = daysAgo(200), daysAgo(170)
	c.Expired, c.CarriedUntil = func() bool { return true }, daysAgo(32)
	return c
}

func daysAgo(days int64) int64 { return time.Now().UnixMilli() - days*feature.Day - feature.Hour }

func expectDaysCovered(t *testing.T, when string, c *historytest.Cluster, want map[string]int64) {
	t.Helper()
	got := c.Map.Features.Lifetimes(func(f *feature.Feature) int64 { return (time.Now().UnixMilli() - f.Since()) / feature.Day })
	if !maps.Equal(got, want) {
		t.Errorf("%s, the lifetimes cover %v days, not %v", when, got, want)
	}
}

func TestARestoredLifetimeCoversNoMoreThanItsExport(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change          func(*historytest.Cluster)
		ignore          []string
		old, added, new int64 // the log has all events for the month and its bucket, which is 31 days
	}{
		"once all is carried":   {func(*historytest.Cluster) {}, nil, 900, 200, 31},
		"before any expiry":     {func(c *historytest.Cluster) { c.Expired, c.CarriedUntil = func() bool { return false }, 0 }, nil, 900, 200, 900},
		"soon after a backfill": {func(c *historytest.Cluster) { c.Map.Features.Feature("added").FilledAt = daysAgo(10) }, nil, 900, 31, 31},
		"soon after a promotion under release 0.6": {func(c *historytest.Cluster) {
			c.Map.Active, c.Map.Coverage.PromotedAt = version.Third, daysAgo(10)
		}, nil, 31, 31, 31},
		"if carrying is late": {func(c *historytest.Cluster) { c.CarriedUntil = daysAgo(70) }, nil, 31, 31, 31},
		"without a field":     {func(*historytest.Cluster) {}, []string{"device"}, 900, 0, 31},
	} {
		source := startLasting(t)
		test.change(source)
		restored := startWith(t, sourcesLifetimes+"  - {name: new, events: [auth], by: [card], window: lifetime, min: amount}\n")
		restored.Map.Features = restored.Map.Features.WithNewLifetimes(daysAgo(0))
		o := optionsFor(t, restored, exported(t, source, export.Options{}))
		o.Complete, o.Reading.Source.Ignore = true, test.ignore
		must.Get(Run(t.Context(), o))
		expectDaysCovered(t, name, restored, map[string]int64{"old": test.old, "added": test.added, "new": test.new})
	}
}

func TestAClustersOwnExportLengthensNoLifetime(t *testing.T) {
	t.Parallel()
	c := startLasting(t)
	o := optionsFor(t, c, exported(t, c, export.Options{}))
	o.Complete = true
	must.Get(Run(t.Context(), o))
	expectDaysCovered(t, "after the import", c, map[string]int64{"old": 1000, "added": 200})
}

func TestACompleteImportDatesEachLifetimeByItsOwnTypes(t *testing.T) {
	t.Parallel()
	c := startWith(t, `
fields: {card: key}
features:
  - {name: paid, events: [auth], by: [card], window: lifetime, first_seen: true}
  - {name: entered, events: [login], by: [card], window: lifetime, last_seen: true}
  - {name: either, events: [auth, login], by: [card], window: lifetime, last_seen: true}
  - {name: refunded, events: [refund], by: [card], window: lifetime, last_seen: true}
`)
	c.Map.Features = c.Map.Features.WithNewLifetimes(daysAgo(0)).AwaitingHistory(daysAgo(0))
	for _, f := range c.Map.Features.Features {
		if f.Whole(c.Now()) {
			t.Errorf("%s is whole while the cluster awaits its history", f.Name)
		}
	}
	o := optionsFor(t, c, fmt.Sprintf("id,type,time,card\na,auth,%d,41\nb,login,%d,41\nc,login,%d,41\n", daysAgo(1800), daysAgo(3), daysAgo(30)))
	o.Complete = true
	must.Get(Run(t.Context(), o))
	expectDaysCovered(t, "after the import", c, map[string]int64{"paid": 1800, "entered": 30, "either": 30, "refunded": 0})
	if f := c.Map.Features.Feature("paid"); !f.Whole(c.Now()) {
		t.Errorf("its gap is still open: %+v", f)
	}
}

func TestAnExportClosesALifetimesGapOnlyIfItReachesTheGapsStart(t *testing.T) {
	t.Parallel()
	for gapDays, closes := range map[int64]bool{10: true, 100: false} {
		source, promoted := startLasting(t), startWith(t, sourcesLifetimes)
		source.CarriedUntil = 0 // so its export has only the last 31 days for certain
		promoted.Map.Features = promoted.Map.Features.WithNewLifetimes(daysAgo(1000))
		promoted.Map.Coverage.Gaps = []region.Gap{{Cluster: source.Map.ID, AsOf: daysAgo(gapDays), Until: daysAgo(gapDays - 1)}}
		o := optionsFor(t, promoted, exported(t, source, export.Options{}))
		o.Complete = true
		must.Get(Run(t.Context(), o))
		if f := promoted.Map.Features.Feature("old"); f.Whole(promoted.Now()) != closes {
			t.Errorf("after a gap of %d days ago, the feature is %+v", gapDays, f)
		}
		expectDaysCovered(t, "after the import", promoted, map[string]int64{"old": 1000, "added": 1000})
	}
}

func TestAResumedImportStartsOverForANewLifetime(t *testing.T) {
	t.Parallel()
	const month = "fields: {card: key}\nfeatures:\n  - {name: month, events: [auth], by: [card], window: 30d}\n"
	c := startWith(t, month)
	rows := fmt.Sprintf("id,type,time,card\nold,auth,%d,41\n", daysAgo(300)) + strings.Repeat(fmt.Sprintf("new,auth,%d,41\n", daysAgo(1)), 16382)
	o := optionsFor(t, c, rows+fmt.Sprintf("txn,kind,at,12\nlast,auth,%d,41\n", daysAgo(2))) // which stops it after one batch
	if first, err := Run(t.Context(), o); err == nil || !first.Resumable || first.Expired != 1 {
		t.Fatalf("got %+v, %v", first, err)
	}
	lasting := startWith(t, month+"  - {name: first, events: [auth], by: [card], window: lifetime, first_seen: true}\n").Map.Features
	c.Map.Features = must.Get(c.Map.Features.Evolve(lasting)).Backfilled(0, c.Now())
	o.Reading.OneHeader, o.Resume = true, true
	if second := must.Get(Run(t.Context(), o)); second.Resumed != 0 || second.Expired != 0 {
		t.Errorf("got %+v", second)
	}
}

func TestAnExportOfTheLastReleaseVouchesOnlyForTheTimeThatItHasWhole(t *testing.T) {
	t.Parallel()
	restored := startWith(t, sourcesLifetimes)
	restored.Map.Features = restored.Map.Features.WithNewLifetimes(daysAgo(0))
	o := optionsFor(t, restored, strings.Replace(exported(t, startLasting(t), export.Options{}), "sound_lifetimes", "unknown", 1))
	o.Complete = true
	must.Get(Run(t.Context(), o))
	expectDaysCovered(t, "after the import", restored, map[string]int64{"old": 31, "added": 31})
}

func TestACaptureThatRelease06CarriedIsImportedOnlyAsABound(t *testing.T) {
	t.Parallel()
	const features = `
fields: {card: key, shop: key, amount: integer, status: label, rev: revision}
features:
  - {name: largest, events: auth, by: card, window: lifetime, max: amount}
  - {name: captured, events: auth, by: [card, shop], window: lifetime, max: amount, where: {status: [captured]}}
`
	source, target := startWith(t, features), startWith(t, features)
	id := event.CarriedPrefix + strings.Repeat("ab", event.HashSize)
	must.Get(Run(t.Context(), optionsFor(t, source, fmt.Sprintf("id,type,time,card,shop,amount,status,rev\n%s,auth,%d,41,7,120,captured,1\n", id, daysAgo(90)))))
	source.Map.Active, target.Map.Active = version.Third, version.Third
	rows := exported(t, source, export.Options{})
	if _, err := Run(t.Context(), optionsFor(t, target, rows)); !errors.Is(err, transfer.ErrUpgradeUnfinished) || len(target.Log()) > 0 {
		t.Errorf("a cluster whose upgrade is unfinished got %v, and %d events", err, len(target.Log()))
	}
	target.Map.Active = version.Fourth
	must.Get(Run(t.Context(), optionsFor(t, target, rows)))
	var e event.Event
	must.Succeed(t, e.Decode(target.Entries()[0].Event))
	largest, captured := target.Map.Features.Feature("largest"), target.Map.Features.Feature("captured")
	if got := [2]uint8{largest.Group.Fact(&e).Counts, captured.Group.Fact(&e).Counts}; got != [2]uint8{1 << largest.Carried.Bit, captured.Bits()} {
		t.Errorf("%s counts in the features %b", e.ID(), got)
	}
}

// Release 0.6 reads notes up to version 2, and would take a carried copy with tags for another event.
func TestAClusterWhoseUpgradeIsUnfinishedRefusesTaggedCopies(t *testing.T) {
	t.Parallel()
	source, target := startLasting(t), startWith(t, sourcesLifetimes)
	target.Map.Active = version.Third
	tagged := fmt.Sprintf("id,type,time,card\n%s%s-0000beef,auth,%d,41\n", event.CarriedPrefix, strings.Repeat("ab", event.HashSize), daysAgo(90))
	for name, rows := range map[string]string{"an export": exported(t, source, export.Options{}), "a row without a note": tagged} {
		if _, err := Run(t.Context(), optionsFor(t, target, rows)); !strings.Contains(fmt.Sprint(err), "upgrade finish") || len(target.Log()) > 0 {
			t.Errorf("%s gave %v, and %d events", name, err, len(target.Log()))
		}
	}
	source.Map.Active = version.Third
	must.Get(Run(t.Context(), optionsFor(t, target, exported(t, source, export.Options{}))))
}
